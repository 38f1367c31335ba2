package org.evenmatch.embedded;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.evenmatch.catalogue.JobRules;
import org.evenmatch.catalogue.export.MarcOptions;
import org.evenmatch.catalogue.export.MergeFlow;
import org.evenmatch.catalogue.export.MergedExport;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.IncrementalEntityFlow;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.LargestEntities;
import org.evenmatch.evaluate.Evaluation;
import org.evenmatch.evaluate.Evaluator;
import org.evenmatch.evaluate.JobOutput;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.ParallelRows;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.io.ResultTables;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.Report;
import org.evenmatch.match.StoredResult;
import org.evenmatch.record.Column;
import org.evenmatch.result.PairBatch;
import org.evenmatch.result.PairScans;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.table.HashSpan;
import org.evenmatch.task.Flow;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.WorkerFigures;
import org.jspecify.annotations.Nullable;

/**
 * A job's pairs and entities, which can be read until its {@link Engine} is closed. Rows come in
 * any order, on the calling thread.
 */
public final class JobResult {
  /** Takes a pair. The left id comes before the right one in UTF-8 byte order. */
  public interface PairConsumer {
    void accept(String left, String right, double score);
  }

  /** So many rows of stored entities repay a read. */
  private static final int ENTITY_ROWS = 8192;

  private final EngineResources workspace;
  private final Snapshot snapshot;
  private final List<Decision> overrides;
  private final StoredResult stored;
  private final Report report;
  private final String id;
  private final @Nullable JobResult parent;
  private final boolean keepsTables;

  /** The directories of its entities, by their lowest score. */
  private final Map<Double, FileRef> entities = new ConcurrentHashMap<>();

  JobResult(
      EngineResources workspace,
      String id,
      MatchFlow flow,
      List<Decision> overrides,
      @Nullable JobResult offered,
      LocalRunner.Finished finished,
      long start) {
    this.workspace = workspace;
    this.overrides = overrides;
    snapshot = flow.snapshot();
    keepsTables = flow.keepsTables();
    stored =
        StoredResult.open(workspace.files(), flow.yaml(), (MatchResult) finished.commit().result());
    this.id = id;
    parent = stored.result().origin().parent() == null ? null : offered;
    report = Report.of(describe(id, flow.job().dataset(), finished, start), stored, 1);
  }

  /** The job file's lowest score of a match. */
  public double threshold() {
    return stored.spec().threshold();
  }

  /** Counts, times and warnings, as the command {@code report} gives them. */
  public Report report() {
    return report;
  }

  /** The number of pairs that score at least {@code minScore}. */
  public long countPairs(double minScore) {
    double lowest = stored.lowestScore(minScore);
    if (!stored.cutsBin(lowest)) {
      return stored.pairs(lowest);
    }
    LongAdder pairs = new LongAdder();
    readPairs(lowest, batch -> pairs.add(batch.size()));
    return pairs.sum();
  }

  /** Visits those pairs. With negative infinity, they are all that share a key. */
  public void forEachPair(double minScore, PairConsumer pairs) {
    readPairs(
        minScore,
        batch -> {
          Column ids = batch.ids();
          for (int i = 0; i < batch.size(); i++) {
            pairs.accept(ids.text(batch.left()[i]), ids.text(batch.right()[i]), batch.scores()[i]);
          }
        });
  }

  /** Writes them as a table of {@code id_l}, {@code id_r} and {@code score}. */
  public void writePairs(double minScore, TableFormat format, OutputStream out) {
    boolean idsRecur = stored.idsRecur(minScore);
    try (ParallelRows rows =
        new ParallelRows(
            format, workspace.streams(), out, to -> ResultTables.openPairs(format, idsRecur, to))) {
      readPairs(minScore, batch -> ResultTables.writePairs(batch, rows));
      rows.finish();
    }
  }

  /**
   * Gives every record's id with that of its entity, if pairs from {@code minScore} on are matches.
   * The first call for a limit computes the entities.
   */
  public void forEachEntity(double minScore, BiConsumer<String, String> records) {
    readEntities(
        entities(minScore),
        (ids, entityIds) -> {
          for (int row = 0; row < ids.rows(); row++) {
            records.accept(ids.text(row), entityIds.text(row));
          }
        });
  }

  /** Writes the same as a table of {@code id} and {@code entity_id}. */
  public void writeEntities(double minScore, TableFormat format, OutputStream out) {
    EntitySet set = entities(minScore);
    try (ParallelRows rows =
        new ParallelRows(
            format, workspace.streams(), out, to -> ResultTables.openEntities(format, to))) {
      int spans = (int) (set.records() / ENTITY_ROWS) + 1;
      for (int span = 0; span < spans; span++) {
        rows.add(ParallelRows.PAGE_ROWS, entityRows(set, HashSpan.part(span, spans)));
      }
      rows.finish();
    }
  }

  /** The largest of those entities that have several records, largest first. At most 100. */
  public List<LargestEntities.Sized> largestEntities(double minScore, int limit) {
    return entities(minScore).largest().first(limit);
  }

  /** The thread that formats these rows also reads them. */
  private Consumer<RowWriter> entityRows(EntitySet set, HashSpan span) {
    return to ->
        set.readSpan(
            workspace.files(),
            span,
            (ids, entityIds) -> ResultTables.writeEntities(ids, entityIds, to));
  }

  /**
   * Measures all pairs, and the entities at the threshold, as the command {@code evaluate} does.
   */
  public Evaluation evaluate(Path labels) throws IOException {
    JobOutput output =
        new JobOutput() {
          @Override
          public void forEachPair(double minScore, PairSink pairs) {
            JobResult.this.forEachPair(minScore, pairs::accept);
          }

          @Override
          public void forEachEntity(double minScore, BiConsumer<String, String> records) {
            JobResult.this.forEachEntity(minScore, records);
          }
        };
    return Evaluator.evaluate(output, new Labels(labels, List.of()), threshold(), true, null);
  }

  /** Whether all records have their MARC originals, so that they can be merged as MARC. */
  public boolean hasOriginals() {
    return snapshot.batches().stream().allMatch(Batch::hasOriginals);
  }

  /**
   * Writes one merged record for each of those entities, under the same ids. The stream stays open.
   *
   * @param prefer the sources whose members become the base of a record, best first
   */
  public void writeMerged(
      double minScore, List<String> prefer, OutputFormat format, OutputStream out)
      throws IOException {
    writeMerged(minScore, prefer, false, format, out);
  }

  /** The same. With {@code adapt}, what MARC cannot hold is adapted instead of refused. */
  public void writeMerged(
      double minScore, List<String> prefer, boolean adapt, OutputFormat format, OutputStream out)
      throws IOException {
    prefer.forEach(NameRules::checkSource);
    Flow flow =
        MergeFlow.ofJob(stored.spec(), entityDirectory(minScore), snapshot, prefer, format)
            .with(new MarcOptions(adapt, null));
    writeMerged(flow, format, out);
  }

  /** Runs a {@link MergeFlow} on this job's records. */
  void writeMerged(Flow flow, OutputFormat format, OutputStream out) throws IOException {
    workspace.runBriefly(
        flow,
        snapshot,
        result -> {
          MergedExport merged =
              new MergedExport(workspace.files(), (MergedExport.Stored) result, format);
          merged.write(0, merged.parts(), workspace.streams(), out);
        });
  }

  private void readPairs(double minScore, Consumer<PairBatch> batches) {
    FileSource files = workspace.files();
    double lowest = stored.lowestScore(minScore);
    PairScans.read(
        PairScans.ofAll(stored.manifest().partsReaching(lowest), lowest),
        PairScans.DENSE_AT_ONCE,
        scan -> scan.run(files, stored::outcomes),
        stored.outcomes(),
        batches);
  }

  private void readEntities(EntitySet set, BiConsumer<Column, Column> rows) {
    for (int part = 0; part < set.parts(); part++) {
      set.readPart(workspace.files(), part, rows);
    }
  }

  boolean belongsTo(EngineResources engine) {
    return workspace.equals(engine);
  }

  String id() {
    return id;
  }

  Snapshot snapshot() {
    return snapshot;
  }

  StoredResult stored() {
    return stored;
  }

  JobRules rules() {
    return new JobRules(stored.yaml(), overrides);
  }

  PublishFlow publishFlow(long issue, PublishFlow.@Nullable Previous previous) {
    FileRef directory =
        keepsTables
            ? entityDirectory(threshold())
            : workspace.inTurn(() -> run(fullFlow(threshold(), true)));
    return new PublishFlow(issue, stored.yaml(), snapshot, directory, previous);
  }

  IncrementalFlow.Parent asParent() {
    return new IncrementalFlow.Parent(id, stored.yaml(), stored.result(), snapshot);
  }

  private EntitySet entities(double minScore) {
    return EntitySet.read(workspace.files(), entityDirectory(minScore));
  }

  private FileRef entityDirectory(double minScore) {
    FileRef known = storedEntities(minScore);
    return known != null ? known : workspace.inTurn(() -> computeEntities(minScore));
  }

  private FileRef computeEntities(double minScore) {
    return entities.computeIfAbsent(stored.lowestScore(minScore), _ -> run(entityFlow(minScore)));
  }

  private FileRef run(Flow entityFlow) {
    return (FileRef) workspace.run(entityFlow, snapshot, (_, _) -> {}).commit().result();
  }

  private EntityFlow fullFlow(double minScore, boolean forLookUps) {
    return new EntityFlow(
        snapshot,
        stored.manifest(),
        stored.yaml(),
        stored.lowestScore(minScore),
        stored.result().commonValues(),
        overrides,
        forLookUps);
  }

  private Flow entityFlow(double minScore) {
    EntityFlow full = fullFlow(minScore, keepsTables);
    List<MatchResult> since = new ArrayList<>(List.of(stored.result()));
    for (JobResult job = parent; job != null; job = job.parent) {
      FileRef earlier = job.storedEntities(minScore);
      if (earlier != null && IncrementalEntityFlow.mayBuild(stored.spec(), job.stored.result())) {

        return new IncrementalEntityFlow(
            full, new IncrementalEntityFlow.Earlier(job.asParent(), job.overrides, earlier, since));
      }
      since.add(job.stored.result());
    }
    return full;
  }

  private @Nullable FileRef storedEntities(double minScore) {
    return entities.get(stored.lowestScore(minScore));
  }

  private static Report.Run describe(
      String id, String dataset, LocalRunner.Finished finished, long start) {
    List<RunEvent> timeline = finished.timeline();
    long end = timeline.getLast().time();
    long comparisons = finished.comparisons().values().stream().mapToLong(Long::longValue).sum();
    return new Report.Run(
        id,
        dataset,
        "committed",
        null,
        RunEvent.lastPhase(timeline),
        null,
        start,
        Report.Seconds.of(RunEvent.seconds(start, end), RunEvent.phaseSeconds(timeline, end)),
        List.of(new WorkerFigures("local", comparisons, finished.busySeconds(), 0, 0)),
        List.of(),
        timeline);
  }
}
