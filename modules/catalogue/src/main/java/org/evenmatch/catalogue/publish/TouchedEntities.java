package org.evenmatch.catalogue.publish;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.RenamedIds;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.TaskTable;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/**
 * The stage that has sent the members of all touched entities, and the tables that they differ
 * from.
 *
 * @param contents the shards of the changes of content; null for a first publication
 * @param records the published ones, under their new ids
 * @param regrouped the number of regrouped records; see {@link FindRegrouped}
 * @param edited about the number of records whose content may differ
 * @param digests the stage of {@link DigestVersions}, if any content may differ
 */
record TouchedEntities(
    Stage<Long> stage,
    ShardRange members,
    @Nullable ShardRange contents,
    long regrouped,
    long edited,
    LayeredTable records,
    LayeredTable entities,
    @Nullable Stage<ShapeSurvey.Counts> digests,
    RenamedIds renamedIds) {
  /** The look-ups of a stage for each changed record, as its entity has a few members. */
  private static final int KEYS_PER_RECORD = 3;

  static TouchedEntities all(PublishStages stages, EntitySet set) {
    long records = set.records();
    ShardRange members = new ShardRange(0, stages.shards(records));
    Stage<Long> sent =
        stages.scanSpans(
            "members",
            Long.class,
            set.parts(),
            records,
            set.tables().records(),
            (part, rows) -> new SendAllMembers(HashSpan.part(part, set.parts()), rows, members),
            _ -> List.of());
    return all(sent, members, records);
  }

  /** For a first publication, whose records a stage has sent. */
  static TouchedEntities all(Stage<Long> sent, ShardRange members, long records) {
    return new TouchedEntities(
        sent,
        members,
        null,
        records,
        0,
        LayeredTable.EMPTY,
        LayeredTable.EMPTY,
        null,
        RenamedIds.NONE);
  }

  /** Takes what {@link FindRegrouped} does as {@code candidates}. */
  static TouchedEntities since(
      FlowContext flow,
      PublishStages stages,
      EntitySet set,
      @Nullable List<SortedTable> candidates,
      long issue,
      PublishFlow.Previous previous,
      PublishedEntities published,
      ContentChanges versions) {
    LayeredTable table = published.records();
    RenamedRecords renamed = RenamedRecords.of(stages, issue, previous.renamings(), published);

    long compared =
        candidates == null
            ? set.records()
            : renamed.entries().rows() + candidates.stream().mapToLong(SortedTable::rows).sum();
    stages.expect(compared + versions.records());
    ShardRange parts =
        new ShardRange(
            0,
            candidates == null
                ? set.parts()
                : stages.lookUpShards(keys(compared, versions), set.records()));
    ShardRange firsts = FindRegrouped.REGROUPED.then(parts.count());
    Stage<Long> found =
        stages.scanSpans(
            "compare",
            Long.class,
            parts.count(),
            candidates == null
                ? compared
                : PublishStages.lookUpRows(2 * compared, 2 * set.records(), parts.count()),
            table,
            (part, _) -> {
              HashSpan span = parts.span(part);
              return new FindRegrouped(
                  span,
                  TaskTable.of(set.tables().records(), set.shelves(), span),
                  TaskTable.of(table, published.shelves(), span),
                  renamed.entries().within(span),
                  candidates == null
                      ? null
                      : candidates.stream().map(each -> each.within(span)).toList(),
                  firsts);
            },
            _ -> List.of());
    Stage<ShapeSurvey.Counts> digests = versions.digest(flow, parts);
    long regrouped = PublishStages.sum(found);
    Stage<Long> listed =
        stages.receive(
            "touched",
            Long.class,
            List.of(new PublishStages.Sent(found, firsts)),
            PublishStages.lookUpRows(regrouped, set.records(), parts.count()),
            shard ->
                new FindRegrouped.ListMembers(
                    firsts.first() + shard,
                    TaskTable.of(set.tables().entities(), set.shelves(), firsts.span(shard)),
                    parts));
    long touched = regrouped + PublishStages.sum(listed);
    stages.expect(touched);
    ShardRange members = SourceTally.PARTITION.then(stages.shards(touched));
    ShardRange contents = members.then(stages.shards(versions.records() + regrouped));
    String lost = previous.hasRecords() ? null : "lost before " + issue;
    Stage<Long> sent =
        stages.scanSpans(
            "members",
            Long.class,
            parts.count(),
            PublishStages.lookUpRows(
                touched + versions.records(), set.records() + regrouped, parts.count()),
            table,
            (part, _) ->
                new SendTouchedMembers(
                    part,
                    parts.span(part),
                    TaskTable.of(table, published.shelves(), parts.span(part)),
                    renamed.entries().within(parts.span(part)),
                    renamed.heirs().within(parts.span(part)),
                    digests != null,
                    lost,
                    members,
                    contents),
            part ->
                Stream.concat(
                        Stream.of(
                            found.partitions(
                                part,
                                FindRegrouped.REGROUPED.first(),
                                FindRegrouped.REGROUPED.end()),
                            new PublishStages.Sent(listed, parts).input(part)),
                        Stream.ofNullable(digests)
                            .map(each -> new PublishStages.Sent(each, parts).input(part)))
                    .toList());
    return new TouchedEntities(
        sent,
        members,
        contents,
        regrouped,
        versions.records(),
        RenamedRecords.over(table, renamed.entries()),
        published.entities(),
        digests,
        renamed.ids());
  }

  /** About how many keys each stage looks up. */
  static long keys(long candidates, ContentChanges versions) {
    return KEYS_PER_RECORD * Math.max(candidates, versions.records());
  }
}
