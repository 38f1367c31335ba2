package org.evenmatch.catalogue.export;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.TableShape;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Placeholders;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/** Entities of the latest publication: all, those that have changed, those of a source, or one. */
final class PublishedChoice extends EntityChoice {
  static final String CATALOGUE = "catalogue";

  private final Catalogue catalogue;
  private final @Nullable Long since;
  private final @Nullable String source;
  private final @Nullable LastingId only;
  private @Nullable PublishedChanges changes;

  PublishedChoice(
      Catalogue catalogue,
      @Nullable Long since,
      @Nullable String source,
      @Nullable LastingId only) {
    this.only = only;
    this.catalogue = catalogue;
    this.since = since;
    this.source = source;
  }

  @Override
  boolean mayBeFew() {
    return only != null || (since != null && since != 0);
  }

  @Override
  long rows(FileSource files, MergePlan plan, long stored) {
    return switch (wanted(files, plan)) {
      case ONE -> PublishStages.ROWS_PER_LOOK_UP;
      case CHANGED ->
          Math.max(
              changes(files).storedRows(),
              Math.min(stored, PublishStages.ROWS_PER_LOOK_UP * changes(files).storedRows()));
      case ALL, ALL_AND_DELETIONS -> stored;
    };
  }

  private ChooseEntities.Wanted wanted(FileSource files, MergePlan plan) {
    if (only != null) {
      return ChooseEntities.Wanted.ONE;
    }
    if (!mayBeFew()) {
      return ChooseEntities.Wanted.ALL;
    }
    return allDiffer(files, plan)
        ? ChooseEntities.Wanted.ALL_AND_DELETIONS
        : ChooseEntities.Wanted.CHANGED;
  }

  private PublishedChanges changes(FileSource files) {
    if (changes == null) {
      changes =
          PublishedChanges.between(
              files, catalogue, Objects.requireNonNull(since), catalogue.latest().number());
    }
    return changes;
  }

  @Override
  List<String> columns(FileSource files, Set<String> fields) {
    TableShape shape = PublishedEntities.open(files, catalogue.editions().getFirst()).shape();
    // The records of an archived publication lie over those of a later one, with other fields.
    return List.copyOf(shape == null ? fields : shape.lists().keySet());
  }

  /** The fields that are lists in Parquet, or null if the publication has not stored them. */
  @Nullable Set<String> lists(FileSource files) {
    TableShape shape = PublishedEntities.open(files, catalogue.editions().getFirst()).shape();
    return shape == null
        ? null
        : shape.lists().entrySet().stream()
            .filter(field -> field.getValue() > 0)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
  }

  @Override
  Stage<Counts> send(FlowContext flow, MergePlan plan, PublishStages stages, ShardRange ids) {
    flow.decide(CATALOGUE, Catalogue.class, () -> catalogue);
    long records = rows(flow.files(), plan, catalogue.latest().records());
    ShardRange entities = new ShardRange(0, stages.shards(records));
    List<PublishStages.Sent> changed =
        only != null || !mayBeFew()
            ? List.of()
            : List.of(sendChanged(flow, stages, plan.isMarc(), entities));
    ChangeTimes times =
        plan.isMarc() ? catalogue.changeTimes(flow.files()) : ChangeTimes.all(ChosenMember.NO_TIME);
    ChooseEntities.Wanted wanted = wanted(flow.files(), plan);
    return stages.scanSpans(
        "choose",
        Counts.class,
        entities.count(),
        records,
        PublishedEntities.open(flow.files(), catalogue.editions().getFirst()).entities(),
        (shard, rows) ->
            new ChooseEntities(
                rows,
                times.within(entities.span(shard)),
                entities,
                shard,
                wanted,
                only,
                source,
                ids),
        shard -> changed.stream().map(sent -> sent.input(shard)).toList());
  }

  /** Whether even an entity with the same members may have another record than it had. */
  private boolean allDiffer(FileSource files, MergePlan plan) {
    Long earlier = earlier();
    if (earlier == null) {
      return false;
    }
    if (plan.isMarc()) {
      return catalogue.changeTimes(files).floor() > catalogue.history(files).get(earlier).time();
    }
    TableShape shape = catalogue.history(files).shapeOf(earlier);
    return shape == null
        ? mayHaveHadPlaceholders(files)
        : !plan.placeholders().equals(shape.placeholders());
  }

  /** Releases that stored no shapes let no value give way, so only this one's exports can have. */
  private boolean mayHaveHadPlaceholders(FileSource files) {
    return catalogue.editions().stream()
        .map(edition -> PublishedEntities.open(files, edition))
        .anyMatch(
            edition ->
                edition.shape() != null
                    || !Placeholders.rules(JobFile.parse(edition.jobFile())).isEmpty());
  }

  /** Why changes in Parquet with these lists would not fit the reader's table, or null. */
  @Nullable String retyped(FileSource files, Set<String> fields, Set<String> lists) {
    Long earlier = earlier();
    if (earlier == null) {
      return null;
    }
    String advice = "; export all records without --since, or take another format";
    TableShape shape = catalogue.history(files).shapeOf(earlier);
    if (shape == null) {
      return "the Parquet types of publication %d were not stored%s".formatted(earlier, advice);
    }
    return shape.retyped(fields, lists).stream()
        .findFirst()
        .map(
            field ->
                "the field %s %s in Parquet, unlike in publication %d%s"
                    .formatted(
                        field, lists.contains(field) ? "is a list" : "is no list", earlier, advice))
        .orElse(null);
  }

  /** The publication that the reader has, unless that is none or the latest. */
  private @Nullable Long earlier() {
    return since == null || since == 0 || since == catalogue.latest().number() ? null : since;
  }

  @Override
  JobSpec job(FileSource files) {
    return JobFile.parse(
        PublishedEntities.open(files, catalogue.edition(catalogue.latest().number())).jobFile());
  }

  private PublishStages.Sent sendChanged(
      FlowContext flow, PublishStages stages, boolean timed, ShardRange entities) {
    return stages.scanChanges(
        "changed",
        changes(flow.files()),
        entities,
        (some, span) -> new ChooseEntities.SendChanged(some, span, source, timed, entities));
  }

  @Override
  @Nullable String source() {
    return source;
  }

  @Override
  boolean hasHad(String name, FileSource files) {
    return catalogue.history(files).hasHad(name);
  }

  @Override
  Map<String, Long> sourcesFrom(FileSource files) {
    return catalogue.changeTimes(files).sourcesFrom();
  }

  @Override
  boolean hasDeletions() {
    return since != null;
  }
}
