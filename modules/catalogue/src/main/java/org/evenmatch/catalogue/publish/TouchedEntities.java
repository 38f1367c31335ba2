package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.record.FieldNames;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * The stage that has sent the members of all touched entities, and the tables that they differ
 * from.
 *
 * @param contents the shards of the changes of content; null for a first publication
 * @param regrouped the number of regrouped records; see {@link FindRegrouped}
 */
record TouchedEntities(
    Stage<Long> stage,
    ShardRange members,
    @Nullable ShardRange contents,
    long regrouped,
    LayeredTable records,
    LayeredTable entities) {
  /** A guess at the members that each regrouped record brings along, which sizes the tasks. */
  private static final int MEMBERS_EACH = 20;

  /** The versions of the so many records whose content may differ. */
  private record Versions(
      List<SnapshotParts.Placed> went, List<SnapshotParts.Placed> came, long records) {
    static Versions of(FlowContext flow, PublishFlow.Previous previous, Snapshot snapshot) {
      if (previous.hasRecords()) {
        SnapshotDiff diff = SnapshotDiff.of(flow, "content", previous.snapshot(), snapshot, null);
        return diff.isEmpty()
            ? new Versions(List.of(), List.of(), 0)
            : new Versions(diff.went(), diff.came(), diff.changedRecords());
      }
      List<SnapshotParts.Placed> came =
          SnapshotParts.plan(
              new PrefixedFlowContext(flow, "content"),
              SnapshotDiff.mayDiffer(previous.snapshot(), snapshot),
              snapshot.fields());
      return new Versions(
          List.of(), came, came.stream().mapToLong(each -> each.part().rows()).sum());
    }
  }

  static TouchedEntities all(PublishStages stages, List<EntityPart> parts, long records) {
    ShardRange members = new ShardRange(0, stages.shards(records));
    Stage<Long> sent =
        stages.scan(
            "members",
            parts,
            records,
            LayeredTable.EMPTY,
            (part, _) -> new SendAllMembers(part, members),
            _ -> List.of());
    return new TouchedEntities(
        sent, members, null, records, LayeredTable.EMPTY, LayeredTable.EMPTY);
  }

  static TouchedEntities since(
      FlowContext flow,
      PublishStages stages,
      List<EntityPart> parts,
      long records,
      long issue,
      PublishFlow.Previous previous,
      Snapshot snapshot) {
    PublishedEntities published = PublishedEntities.open(flow.files(), previous.edition());
    LayeredTable table = published.records();
    Stage<Long> compared =
        stages.scan("compare", parts, records, table, FindRegrouped::new, _ -> List.of());
    Versions versions = Versions.of(flow, previous, snapshot);
    Optional<PublishStages.Sent> digests;
    if (versions.records() == 0) {
      digests = Optional.empty();
    } else {
      flow.decide(
          DigestVersions.COLUMNS, String[].class, () -> columns(previous.snapshot(), snapshot));
      digests = Optional.of(digest(flow, versions, new ShardRange(0, parts.size())));
    }
    String lost = previous.hasRecords() ? null : "lost before " + issue;
    long regrouped = PublishStages.sum(compared);
    TouchedFilter filter =
        TouchedFilter.of(
            stages, new PublishStages.Sent(compared, FindRegrouped.TOUCHED), 2 * regrouped);
    flow.decide(SendTouchedMembers.FILTER, TouchedFilter.class, () -> filter);
    ShardRange members =
        SourceTally.PARTITION.then(
            stages.shards(Math.min(records + regrouped, MEMBERS_EACH * regrouped)));
    ShardRange contents = members.then(stages.shards(versions.records() + regrouped));
    Stage<Long> sent =
        stages.scan(
            "members",
            parts,
            records,
            table,
            (part, rows) ->
                new SendTouchedMembers(part, rows, digests.isPresent(), lost, members, contents),
            part ->
                Stream.concat(
                        Stream.of(
                            compared.partitions(
                                part,
                                FindRegrouped.REGROUPED.first(),
                                FindRegrouped.REGROUPED.end())),
                        digests.stream().map(each -> each.input(part)))
                    .toList());
    return new TouchedEntities(sent, members, contents, regrouped, table, published.entities());
  }

  private static String[] columns(Snapshot before, Snapshot after) {
    return Stream.of(before.fields(), after.fields(), Set.of(FieldNames.ORIGINAL))
        .flatMap(Set::stream)
        .distinct()
        .toArray(String[]::new);
  }

  private static PublishStages.Sent digest(FlowContext flow, Versions diff, ShardRange parts) {
    List<Task<Boolean>> tasks = new ArrayList<>();
    for (boolean came : List.of(false, true)) {
      for (SnapshotParts.Placed versions : came ? diff.came() : diff.went()) {
        tasks.add(
            PublishStages.task(
                new DigestVersions(versions.part(), came, parts),
                List.of(),
                versions.worker(),
                versions.part().rows()));
      }
    }
    return new PublishStages.Sent(flow.submit("digests", Boolean.class, tasks), parts);
  }
}
