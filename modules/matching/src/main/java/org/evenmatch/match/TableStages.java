package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.Checksum;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.RowCode;
import org.evenmatch.analysis.RowDictionaryWork;
import org.evenmatch.analysis.SaveTablesWork;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/** Stores a job's {@link JobTables}: their bases, or one more layer of each. */
final class TableStages {
  private static final int POSTINGS_PER_SHARD = 1 << 18;
  private static final int MOST_SHARDS = 1024;
  private static final int COPIED_ROWS_PER_TASK = 1 << 16;
  private static final double NANOS_PER_ROW = 3000;
  private static final double NANOS_PER_POSTING = 200;

  /** Fewer records do not repay a dictionary or a code. */
  private static final int LEAST_TRAINED_RECORDS = 1 << 14;

  /** Shorter ones get a code. */
  private static final int LEAST_DICTIONARY_BYTES = 200;

  private static final int SAMPLED_SEGMENTS = 16;

  /** A layer of so many rows is never copied again. */
  private static final int SETTLED_ROWS = 1 << 13;

  private final FlowContext flow;
  private final PlanResources resources;
  private final Supplier<JobTables> before;
  private final List<PassInput.Scan> came;
  private final long went;
  private final LayerMerge keys;
  private final int shards;
  private @Nullable Stage<SaveTablesWork.Summary> earlyRows;
  private @Nullable Stage<SaveTablesWork.Summary> earlyKeys;

  /** {@code postings} may be an estimate. */
  private TableStages(
      FlowContext flow,
      PlanResources resources,
      Supplier<JobTables> before,
      List<PassInput.Scan> came,
      long went,
      LayerMerge keys,
      long postings) {
    this.flow = flow;
    this.resources = resources;
    this.before = before;
    this.came = came;
    this.went = went;
    this.keys = keys;
    int needed =
        Math.clamp(Math.ceilDiv(postings + keys.rows(), POSTINGS_PER_SHARD), 1, MOST_SHARDS);
    int threads = resources.threads();
    shards =
        needed < threads && needed < MOST_SHARDS ? needed : Math.ceilDiv(needed, threads) * threads;
  }

  /** For a full job. It starts to train the compression of rows. */
  static TableStages first(
      FlowContext flow,
      JobSpec job,
      Snapshot snapshot,
      List<PassInput.Scan> parts,
      PlanResources resources) {
    boolean large =
        snapshot.rawBytes(job.loadedFields()) >= LEAST_DICTIONARY_BYTES * snapshot.rows();
    LayeredTable noKeys = LayeredTable.empty(JobTables.KEYS);
    long postings = rowsOf(parts) * (1 + job.blocking().size());
    return new TableStages(
        flow,
        resources,
        rowsOf(parts) >= LEAST_TRAINED_RECORDS
            ? train(flow, parts, large)
            : () -> JobTables.empty(JobTables.ROWS),
        parts,
        0,
        LayerMerge.forUpdate(noKeys, postings, Long.MAX_VALUE),
        postings);
  }

  /** For a change round, whose versions have so many postings. */
  static TableStages next(
      FlowContext flow,
      JobTables parent,
      List<PassInput.Scan> came,
      long went,
      long postings,
      long largeRows,
      PlanResources resources) {
    LayerMerge keys = LayerMerge.forUpdate(parent.keys(), postings, largeRows);
    return new TableStages(flow, resources, () -> parent, came, went, keys, postings);
  }

  /** Those into which the keys stage must cut its postings. */
  int shards() {
    return shards;
  }

  /**
   * Starts a full job's tables, to fill the waits of the exchange. Any earlier, their copies would
   * hold up stages for which all workers wait. A further round saves only the keys again. Each task
   * for those costs a request to every worker, so a thread has only one.
   */
  void start(AnalysisRound round) {
    if (!startsEarly(round)) {
      return;
    }
    if (earlyRows == null) {
      earlyRows = flow.submitFiller("rows", SaveTablesWork.Summary.class, rowTasks(rowMerge()));
    }
    List<Task<SaveTablesWork.Summary>> tasks =
        keyTasks(round, Math.min(shards, resources.threads()), null);
    earlyKeys = flow.submitFiller(round.name("tables"), SaveTablesWork.Summary.class, tasks);
  }

  /** Small tables wait to share a file, and those of large records for the disk. */
  private boolean startsEarly(AnalysisRound round) {
    return round.layout().changes() == null
        && !round.layout().keysFirst()
        && (came.size() > 1 || shards > 1);
  }

  /** Starts what is left. The round's partitions must stay until the tables have been taken. */
  Supplier<JobTables> save(AnalysisRound round) {
    JobTables parent = before.get();
    long added = rowsOf(came);
    CoverageCheck.requireEqual(
        "versions that the table of keys gains or loses",
        added + went,
        round.summaries().mapToLong(KeyWork.Summary::versions).sum());
    LayerMerge rows = rowMerge();
    Checksum sent = postingsOf(round);
    List<Stage<SaveTablesWork.Summary>> stages =
        earlyRows != null && earlyKeys != null
            ? List.of(earlyRows, earlyKeys)
            : List.of(startBoth(round, rows));
    return () -> {
      List<SaveTablesWork.Summary> saved =
          stages.stream()
              .flatMap(stage -> stage.await().stream())
              .map(Stage.Accepted::summary)
              .toList();
      CoverageCheck.requireEqual(
          "postings", sent, Checksum.sum(saved.stream().map(SaveTablesWork.Summary::postings)));
      JobTables tables =
          new JobTables(
              joinSettled(
                  apply(rows, parent.rows(), saved.stream().map(SaveTablesWork.Summary::rows))),
              parent.code(),
              apply(keys, parent.keys(), saved.stream().map(SaveTablesWork.Summary::keys)),
              parent.nextNumber() + added,
              round.layout().changes() == null ? round.layout().big() : parent.numbered());
      CoverageCheck.requireEqual("stored rows", tables.nextNumber(), tables.rows().storedRows());
      return tables;
    };
  }

  private Stage<SaveTablesWork.Summary> startBoth(AnalysisRound round, LayerMerge rows) {
    List<Task<SaveTablesWork.Summary>> tasks = rowTasks(rows);
    boolean together = tasks.size() == 1 && shards == 1;
    tasks.addAll(
        keyTasks(
            round, shards, together ? ((SaveTablesWork) tasks.removeFirst().work()).rows() : null));
    return flow.submit(round.name("tables"), SaveTablesWork.Summary.class, tasks);
  }

  private LayerMerge rowMerge() {
    return LayerMerge.forUpdate(before.get().rows(), rowsOf(came), SETTLED_ROWS);
  }

  private static Checksum postingsOf(AnalysisRound round) {
    return Checksum.sum(round.summaries().map(KeyWork.Summary::postings));
  }

  /** New rows follow all older ones, so the first part's task copies the last of those. */
  private List<Task<SaveTablesWork.Summary>> rowTasks(LayerMerge merge) {
    RowCode code = before.get().code();
    List<Task<SaveTablesWork.Summary>> tasks = new ArrayList<>();
    if (came.isEmpty() && merge.layers().isEmpty()) {
      return tasks;
    }
    List<HashSpan> older = merge.spans(1 + (int) (merge.rows() / COPIED_ROWS_PER_TASK));
    for (HashSpan span : older.subList(0, older.size() - (came.isEmpty() ? 0 : 1))) {
      PassInput.Scan none =
          new PassInput.Scan(new SnapshotPart(List.of()), worker(tasks.size()), ChangeKind.CAME, 0);
      tasks.add(rowTask(merge, span, none, code));
    }
    long first = older.getLast().first();
    for (PassInput.Scan scan : came) {
      long end = scan.firstVersion() + scan.part().rows();
      HashSpan span = new HashSpan(first, end - 1);
      tasks.add(rowTask(merge, span, scan, code));
      first = end;
    }
    return tasks;
  }

  private static Task<SaveTablesWork.Summary> rowTask(
      LayerMerge merge, HashSpan span, PassInput.Scan scan, @Nullable RowCode code) {
    SnapshotPart part = scan.part();
    LayerMerge own = merge.within(span);
    SaveTablesWork work =
        new SaveTablesWork(
            new SaveTablesWork.RowSpan(own, span, part, scan.firstVersion(), code), null);
    return new Task<>(work, List.of(), scan.worker(), 0, NANOS_PER_ROW * (part.rows() + own.rows()))
        .withLocalBytes(part.bytes());
  }

  /** So many tasks, which must divide the shards. */
  private List<Task<SaveTablesWork.Summary>> keyTasks(
      AnalysisRound round, int count, SaveTablesWork.@Nullable RowSpan rows) {
    ShardRange range = round.layout().postings();
    Stage<?> senders = round.stage();
    double cost = NANOS_PER_POSTING * (postingsOf(round).count() + keys.rows()) / count;
    List<Task<SaveTablesWork.Summary>> tasks = new ArrayList<>();
    for (int first = 0; first < shards; first += shards / count) {
      int end = first + shards / count;
      HashSpan span = new HashSpan(range.span(first).first(), range.span(end - 1).last());
      tasks.add(
          new Task<>(
              new SaveTablesWork(
                  rows, new SaveTablesWork.KeySpan(keys.within(span), range, first, end)),
              List.of(
                  new Input(
                      senders.name(),
                      0,
                      senders.size(),
                      range.first() + first,
                      range.first() + end)),
              worker((int) ((long) first * resources.workers().size() / shards)),
              0,
              cost));
    }
    return tasks;
  }

  private String worker(int number) {
    return resources.workers().get(number % resources.workers().size()).id();
  }

  private static Supplier<JobTables> train(
      FlowContext flow, List<PassInput.Scan> parts, boolean large) {
    List<SnapshotPart.Piece> pieces =
        parts.stream().flatMap(scan -> scan.part().pieces().stream()).toList();
    int count = Math.min(SAMPLED_SEGMENTS, pieces.size());
    List<Segment> sampled =
        IntStream.range(0, count)
            .mapToObj(at -> pieces.get((int) ((long) at * pieces.size() / count)).segment())
            .toList();
    Task<JobTables> task =
        new Task<>(
            new RowDictionaryWork(sampled, large),
            List.of(),
            parts.getFirst().worker(),
            0,
            NANOS_PER_ROW * LEAST_TRAINED_RECORDS);
    Stage<JobTables> stage = flow.submit("row-dictionary", JobTables.class, List.of(task));
    return () -> stage.await().getFirst().summary();
  }

  /** Each layer of rows follows the one before, so large ones become one without being copied. */
  private static LayeredTable joinSettled(LayeredTable rows) {
    List<SortedTable> layers = new ArrayList<>(rows.overlays());
    if (layers.size() > 1 && layers.getLast().rows() >= SETTLED_ROWS) {
      layers = List.of(SortedTable.concat(layers, rows.format().forLayer()));
    }
    return new LayeredTable(rows.base(), layers);
  }

  private static LayeredTable apply(
      LayerMerge merge, LayeredTable table, Stream<SortedTable> spans) {
    return merge.applyTo(table, SortedTable.concat(spans.toList(), merge.format()));
  }

  private static long rowsOf(List<PassInput.Scan> parts) {
    return parts.stream().mapToLong(scan -> scan.part().rows()).sum();
  }
}
