package org.evenmatch.catalogue.export;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.export.LiveRecordsFlow;
import org.evenmatch.dataset.export.SurveyRecords;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Placeholders;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Merges entities, and commits their records as a {@link MergedExport.Stored}.
 *
 * <p>The ids of the chosen entities' members are joined with the places of the snapshot's records.
 * Each part of the snapshot then reads only its chosen records, and sends them to their entities. A
 * few members are looked up instead. All records are stored before the first is read, so a refusal
 * comes before any output.
 */
public final class MergeFlow implements Flow {
  /** A guess at the bytes of a member with its original, which sizes the tasks. */
  private static final long MARC_BYTES = 2000;

  /** What {@link PublishStages#shards} takes a row to be. */
  private static final long ROW_BYTES = 100;

  /** Up to so many tasks are made only so that each sorts in memory. */
  private static final long CHEAP_TASKS = 256;

  private static final long MOST_SORTED_BYTES = 24 << 20;

  /** Members are looked up if they are so few, or one record in so many, up to the most. */
  private static final int FEW_MEMBERS = 16;

  private static final int RECORDS_PER_FETCHED = 100;
  private static final int MOST_FETCHED = 50_000;

  /** A member costs about as many rows of a scan, for the columns of its segment. */
  private static final int ROWS_PER_FETCHED = 1_000;

  /** The first MARC reader that kept originals. */
  private static final int FIRST_WITH_ORIGINALS = 6;

  private final String dataset;
  private final EntityChoice choice;
  private final Snapshot snapshot;
  private final List<String> prefer;
  private final OutputFormat format;
  private final MarcOptions marc;

  private MergeFlow(
      String dataset,
      EntityChoice choice,
      Snapshot snapshot,
      List<String> prefer,
      OutputFormat format,
      MarcOptions marc) {
    this.dataset = dataset;
    this.choice = choice;
    this.snapshot = snapshot;
    this.prefer = prefer;
    this.format = format;
    this.marc = marc;
  }

  /**
   * Merges entities of the latest publication.
   *
   * @param snapshot that of the published job
   * @param since if not null, only what differs from this publication is written
   * @param source if not null, only the entities that it holds are written
   */
  public static MergeFlow ofPublished(
      Catalogue catalogue,
      Snapshot snapshot,
      @Nullable Long since,
      @Nullable String source,
      List<String> prefer,
      OutputFormat format) {
    return new MergeFlow(
        catalogue.dataset(),
        new PublishedChoice(catalogue, since, source, null),
        snapshot,
        prefer,
        format,
        MarcOptions.PLAIN);
  }

  /** Merges one live entity of the latest publication, if the source holds it or is null. */
  public static MergeFlow ofEntity(
      Catalogue catalogue,
      Snapshot snapshot,
      LastingId entity,
      @Nullable String source,
      List<String> prefer,
      OutputFormat format) {
    return new MergeFlow(
        catalogue.dataset(),
        new PublishedChoice(catalogue, null, source, entity),
        snapshot,
        prefer,
        format,
        MarcOptions.PLAIN);
  }

  /** Merges the entities in the result of a job's {@code EntityFlow}. */
  public static MergeFlow ofJob(
      JobSpec job, FileRef entities, Snapshot snapshot, List<String> prefer, OutputFormat format) {
    return new MergeFlow(
        job.dataset(), new JobChoice(entities, job), snapshot, prefer, format, MarcOptions.PLAIN);
  }

  /** The same flow with other options for MARC. */
  public MergeFlow with(MarcOptions options) {
    return new MergeFlow(dataset, choice, snapshot, prefer, format, options);
  }

  @Override
  public boolean startsSmall() {
    return choice.mayBeFew();
  }

  @Override
  public Commit run(FlowContext flow) {
    MergePlan plan = flow.decide(MergePlan.DECISION, MergePlan.class, () -> plan(flow.files()));
    boolean published = choice instanceof PublishedChoice;
    MergedOutput output = new MergedOutput(plan, TableMerger.ownColumns(published));
    prefer.forEach(source -> requireKnown(source, flow.files(), output));
    if (output.isRefused()) {
      return output.commit(flow, 0);
    }
    flow.phase("choose");
    long rows = choice.rows(flow.files(), plan, snapshot.rows());
    PublishStages stages = new PublishStages(flow, rows);
    ShardRange ids = new ShardRange(0, stages.shards(rows));
    Stage<EntityChoice.Counts> chosen = choice.send(flow, plan, stages, ids);
    chosen.await().forEach(task -> output.refuse(task.summary().refusal()));
    if (output.isRefused()) {
      return output.commit(flow, 0);
    }
    long members = chosen.await().stream().mapToLong(task -> task.summary().members()).sum();
    long alone = chosen.await().stream().mapToLong(task -> task.summary().alone()).sum();
    boolean typed = format == TableFormat.PARQUET && published;
    Set<String> known = typed ? ((PublishedChoice) choice).lists(flow.files()) : Set.of();
    boolean few =
        choice.mayBeFew()
            && members
                <= Math.clamp(snapshot.rows() / RECORDS_PER_FETCHED, FEW_MEMBERS, MOST_FETCHED);
    List<SnapshotParts.Placed> parts = List.of();
    if ((!few && members > 0) || known == null) {
      stages.expect(snapshot.rows());
      parts = SnapshotParts.plan(flow, snapshot, snapshot.fields());
    }
    if (typed) {
      Set<String> lists = known != null ? known : surveyLists(flow, parts);
      output.addLists(lists);
      output.refuse(
          ((PublishedChoice) choice).retyped(flow.files(), Set.copyOf(plan.fields()), lists));
      if (output.isRefused()) {
        return output.commit(flow, 0);
      }
    }
    if (members > 0) {
      PublishStages.Sent sent = new PublishStages.Sent(chosen, ids);
      ShardRange entities = shardsFor(stages, members - alone);
      merge(
          flow,
          stages,
          few
              ? fetch(flow, stages, sent, members, entities)
              : read(flow, locate(flow, stages, sent, members, parts), parts, entities),
          entities,
          output);
    }
    // Deletions come last, so that a system which loads the file has their successors by then.
    if (!output.isRefused()) {
      output.addFiles(
          MergedPages.savePassed(flow, chosen, ids.end(), EntityChoice.Counts::deletions));
    }
    String source = choice.source();
    if (source != null && output.isEmpty()) {
      requireKnown(source, flow.files(), output);
    }
    return output.commit(flow, members);
  }

  MergePlan plan(FileSource files) {
    Set<String> sources =
        snapshot.batches().stream()
            .flatMap(batch -> Stream.ofNullable(batch.source()))
            .collect(Collectors.toSet());
    return new MergePlan(
        dataset,
        format.label(),
        prefer,
        sources,
        format instanceof OutputFormat.Marc ? choice.sourcesFrom(files) : Map.of(),
        format instanceof OutputFormat.Marc
            ? MarcMerger.fields(marc)
            : choice.columns(files, snapshot.fields()),
        choice.hasDeletions(),
        marc,
        marc.adapt() ? mayBeBrief(sources) : Set.of(),
        format instanceof OutputFormat.Marc ? Map.of() : Placeholders.rules(choice.job(files)));
  }

  /** Brief records stand in for tables, but not for originals that a reload gives. */
  private Set<String> mayBeBrief(Set<String> sources) {
    Set<String> brief = new TreeSet<>(sources);
    brief.add("");
    new TreeMap<>(snapshot.marcSources())
        .headMap(FIRST_WITH_ORIGINALS)
        .values()
        .forEach(brief::removeAll);
    return brief;
  }

  /** All exports of a publication have the same types of columns, whichever rows they have. */
  private static Set<String> surveyLists(FlowContext flow, List<SnapshotParts.Placed> parts) {
    return flow
        .submit(
            "survey",
            SurveyRecords.Names.class,
            tasks(
                parts,
                1,
                (records, _) -> new SurveyRecords(records, null, LiveRecordsFlow.Survey.LISTS),
                _ -> List.of()))
        .await()
        .stream()
        .flatMap(task -> task.summary().names().stream())
        .collect(Collectors.toSet());
  }

  private void requireKnown(String source, FileSource files, MergedOutput output) {
    if (!choice.hasHad(source, files) && !SourcePrefixes.has(files, snapshot, source)) {
      output.refuse("the job's records have no source " + source);
    }
  }

  private Stage<?> locate(
      FlowContext flow,
      PublishStages stages,
      PublishStages.Sent chosen,
      long members,
      List<SnapshotParts.Placed> parts) {
    ChosenFilter filter =
        members > snapshot.rows() / 2
            ? ChosenFilter.EVERYTHING
            : ChosenFilter.of(stages, chosen, members);
    flow.decide(LocateChosen.FILTER, ChosenFilter.class, () -> filter);
    ShardRange ids = chosen.shards();
    Stage<Boolean> places =
        flow.submit(
            "places",
            Boolean.class,
            tasks(
                parts,
                1,
                (records, part) -> new LocateChosen.SendPlaces(records, part, ids),
                _ -> List.of()));
    return stages.receive(
        "locate",
        Boolean.class,
        List.of(chosen, new PublishStages.Sent(places, ids)),
        shard -> new LocateChosen(ids, shard, parts.size()));
  }

  private long recordBytes() {
    return format instanceof OutputFormat.Marc
        ? MARC_BYTES
        : ROW_BYTES + snapshot.rawBytes(snapshot.fields()) / snapshot.rows();
  }

  private ShardRange shardsFor(PublishStages stages, long travelling) {
    long bytes = travelling * recordBytes();
    long inMemory = Math.ceilDiv(bytes, Math.min(MOST_SORTED_BYTES, stages.memory() / 10));
    long wished = Math.min(CHEAP_TASKS, Math.max(inMemory, stages.shards(bytes / ROW_BYTES)));
    return new ShardRange(0, (int) Math.max(wished, stages.shards(travelling)));
  }

  private Stage<MergeSummary> fetch(
      FlowContext flow,
      PublishStages stages,
      PublishStages.Sent chosen,
      long members,
      ShardRange entities) {
    flow.phase("merge");
    stages.expect(ROWS_PER_FETCHED * members);
    return stages.receive(
        "members",
        MergeSummary.class,
        List.of(chosen),
        shard -> new FetchMembers(snapshot, chosen.shards().first() + shard, entities));
  }

  private Stage<MergeSummary> read(
      FlowContext flow, Stage<?> located, List<SnapshotParts.Placed> parts, ShardRange entities) {
    flow.phase("merge");
    List<FlowContext.Route> routes =
        flow.exchange(located, 0, 1, parts.stream().map(SnapshotParts.Placed::worker).toList());
    return flow.submit(
        "members",
        MergeSummary.class,
        tasks(
            parts,
            recordBytes() / ROW_BYTES,
            (records, part) -> new ReadMembers(records, part, entities),
            part -> List.of(routes.get(part).input())));
  }

  private static void merge(
      FlowContext flow,
      PublishStages stages,
      Stage<MergeSummary> read,
      ShardRange entities,
      MergedOutput output) {
    output.add(read);
    if (output.isRefused()) {
      return;
    }
    Stage<?> saved = MergedPages.savePassed(flow, read, entities.end(), MergeSummary::members);
    Stage<MergeSummary> merged =
        stages.receive(
            "merge",
            MergeSummary.class,
            List.of(new PublishStages.Sent(read, entities)),
            ReadMembers.Merge::new);
    output.add(merged);
    output.addFiles(saved);
    output.addFiles(merged);
  }

  /** A task for each part, in which a record costs as much as {@code weight} small rows. */
  private static <S> List<Task<S>> tasks(
      List<SnapshotParts.Placed> parts,
      long weight,
      BiFunction<SnapshotPart, Integer, Work<S>> work,
      IntFunction<List<Input>> inputs) {
    return IntStream.range(0, parts.size())
        .mapToObj(
            number -> {
              SnapshotPart part = parts.get(number).part();
              return PublishStages.task(
                  work.apply(part, number),
                  inputs.apply(number),
                  parts.get(number).worker(),
                  weight * part.rows());
            })
        .toList();
  }
}
