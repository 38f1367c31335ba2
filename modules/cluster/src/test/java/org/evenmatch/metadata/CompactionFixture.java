package org.evenmatch.metadata;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.dataset.compact.CompactionFlow;
import org.evenmatch.dataset.compact.CompactionPlanner;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ConfirmBatch;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.legacy.TidyDatasets;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.FinishCompaction;
import org.evenmatch.metadata.run.StartCompaction;
import org.evenmatch.metadata.run.StartRun;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.task.Flow;

/** One data set in a real replicated state, with files in memory that go once they are garbage. */
public final class CompactionFixture {
  public static final String DATASET = "d";

  private static final RunFigures NONE = RunFigures.NONE;

  public final MemoryFiles files;
  public ClusterState state;

  /** That of the next loads. With 0 they are as those of format 4. */
  long fingerprint;

  private final Path scratch;
  private int keys;

  public CompactionFixture(Path scratch) {
    this(scratch, ClusterState.empty(), new MemoryFiles());
  }

  public CompactionFixture(Path scratch, ClusterState state, MemoryFiles files) {
    this.scratch = scratch;
    this.state = state;
    this.files = files;
  }

  /** A row without a value is a deletion. */
  public void load(String source, boolean replaces, List<Row> rows) {
    load(sink -> TestSnapshots.batch(sink, scratch, source, replaces, rows, 7));
  }

  void load(Function<FileSink, Batch> write) {
    String key = "k" + keys++;
    var upload =
        new DatasetTable.Upload(UploadIds.of(state.datasets().sequence(), key), DATASET, key, "a");
    new BeginUpload(upload, null, false).apply(state);
    Batch batch = write.apply(files.sink(upload.id()));
    StagedBatch staged = new StagedBatch(upload, batch, false, 100, 0, fingerprint, List.of());
    new ConfirmBatch(staged, null, new BatchInfo(0, List.of(), null, null), 0, false).apply(state);
  }

  public ClusterState state() {
    return state;
  }

  void undo(String source) {
    state.datasets().undo(DATASET, source, true);
  }

  public String startJob() {
    return new StartRun("k" + keys++, "job", DATASET, false, new byte[0], 0).apply(state).id();
  }

  public void commitJob(String job) {
    new CommitRun(job, 0, Map.of(), List.of(), List.of(), new byte[0], NONE, 0).apply(state);
  }

  /** Commits a job whose result is the file {@code ID.result}, and returns its id. */
  public String commitJobWithFile() {
    String job = startJob();
    FileRef any = state.files().locations().all().iterator().next();
    FileRef result = new FileRef(job + ".result", 1, any.holders());
    new CommitRun(job, 0, Map.of(), List.of(result), List.of(result.name()), new byte[0], NONE, 0)
        .apply(state);
    return job;
  }

  Compaction plan() {
    return CompactionPlanner.plan(Compactions.candidates(state, DATASET), file -> file);
  }

  /** False if there is nothing to do. */
  boolean startCompaction() {
    Compaction plan = plan();
    return plan.hasWork()
        && new StartCompaction(Compactions.finished(state) + 1, DATASET, plan.encode(), 0)
            .apply(state);
  }

  /** Runs and commits the open compaction, unless a file that it reads has gone. */
  public void runCompaction(int maxEntries) {
    RunInfo run = Compactions.open(state).orElseThrow();
    Compaction plan = Compaction.decode(run.input());
    if (run.state().ended() || plan.reads().stream().anyMatch(state.files()::isGarbage)) {
      return;
    }
    Flow.Commit commit =
        new LocalRunner(
                new LocalRunner.Limits(3, 1, 64 << 20),
                files,
                files.sink(run.id()),
                new PartitionStore("local", scratch, Long.MAX_VALUE / 2))
            .run(new CompactionFlow(plan, maxEntries), _ -> {})
            .commit();
    List<String> names = commit.keep().stream().map(FileRef::name).toList();
    byte[] result = Wire.encode(commit.result());
    new CommitRun(run.id(), 0, Map.of(), commit.keep(), names, result, NONE, 0).apply(state);
  }

  boolean finishCompaction() {
    return new FinishCompaction(Compactions.open(state).orElseThrow().id()).apply(state);
  }

  /** Compacts until nothing is left to do. */
  public void compact(int maxEntries) {
    tidy();
    for (int round = 0; startCompaction(); round++) {
      if (round > 8) {
        throw new AssertionError("compaction does not come to rest");
      }
      runCompaction(maxEntries);
      finishCompaction();
      tidy();
    }
  }

  /** Does what the leader and the store do by themselves. */
  public void tidy() {
    if (state.datasets().mayRelease()) {
      new TidyDatasets(List.of()).apply(state);
    }
    files.names().stream().filter(state.files()::isGarbage).forEach(files::lose);
  }

  public void restart() {
    state = Wire.decode(Wire.encode(state), ClusterState.class);
  }

  public Snapshot current() {
    return new CurrentSnapshot(DATASET).read(state);
  }

  public Snapshot of(String job) {
    return new PinnedSnapshot(job).read(state);
  }

  public long storedFiles() {
    return state.files().locations().namesWhere(_ -> true).size();
  }

  public Map<String, String> read(Snapshot snapshot) {
    return TestSnapshots.read(files, snapshot, 2);
  }

  Map<String, String> lookUp(Snapshot snapshot, List<String> ids) {
    Map<String, String> found = new HashMap<>();
    RecordLookup.find(FileWork.Runner.here(files), snapshot, ids)
        .forEach((id, row) -> found.put(id, row.field("v").text(0)));
    return found;
  }
}
