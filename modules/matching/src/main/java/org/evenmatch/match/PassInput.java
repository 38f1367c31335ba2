package org.evenmatch.match;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.evenmatch.analysis.CodeSample;
import org.evenmatch.analysis.EntryCode;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.SampleWork;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.plan.BigKeySelector;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * What a job's first pass starts from.
 *
 * @param bigKeys those of its first round
 * @param bytes about what its entries will take
 * @param sampleRate see {@link KeyLayout}
 * @param tables null for a job that keeps none
 * @param changes null except in a change round
 * @param stored the big blocks whose unchanged members it need not gather
 * @param breakEven null except in a change round
 */
record PassInput(
    List<Source> parts,
    PlanResources resources,
    List<Key> bigKeys,
    EntryCode code,
    long bytes,
    int sampleRate,
    @Nullable TableStages tables,
    @Nullable ChangeScope changes,
    Map<Key, StoredBlock> stored,
    @Nullable BreakEven breakEven) {
  /** A change round's stages and decisions begin with this, so that a full job can follow it. */
  static final String CHANGE_PREFIX = "change-";

  private static final double SAMPLE_NANOS_PER_RECORD = 50;
  private static final double LEAST_NANOS_PER_RECORD = 2000;
  private static final int KEY_BYTES_PER_RECORD = 24;

  /** About this many records are scored to estimate the bytes of the unsplit blocks. */
  private static final int PREVIEW_SAMPLE = 20_000;

  /** What a task of the keys stage reads. */
  sealed interface Source permits Scan, Partners.Share {
    ChangeKind kind();

    /** The task with this number, which writes as a decision's {@link KeyLayout} says. */
    Task<KeyWork.Summary> task(int number, String layout);
  }

  /** A part of the snapshot, or of the changed records. See {@link KeyWork}. */
  record Scan(SnapshotPart part, String worker, ChangeKind kind, long firstVersion)
      implements Source {
    private static final double NANOS_PER_RECORD = 1000;

    static List<Scan> of(List<SnapshotParts.Placed> parts, ChangeKind kind, long firstVersion) {
      List<Scan> scans = new ArrayList<>();
      long version = firstVersion;
      for (SnapshotParts.Placed each : parts) {
        scans.add(new Scan(each.part(), each.worker(), kind, version));
        version += each.part().rows();
      }
      return scans;
    }

    @Override
    public Task<KeyWork.Summary> task(int number, String layout) {
      KeyWork work = new KeyWork(part, kind, firstVersion, number, layout);
      return new Task<>(work, List.of(), worker, 0, part.rows() * NANOS_PER_RECORD)
          .withLocalBytes(part.bytes());
    }
  }

  /** What a pass over a whole snapshot is for. */
  enum Purpose {
    /** It moves only keys and ids. */
    PREVIEW,
    /** No job builds on it, and nobody publishes it. */
    LAST_JOB,
    JOB
  }

  /**
   * Samples a whole snapshot.
   *
   * @param sampled turns the sample's big keys into those of the first round
   */
  static PassInput whole(
      FlowContext flow,
      String yaml,
      JobSpec job,
      Snapshot snapshot,
      UnaryOperator<List<Key>> sampled,
      Purpose purpose) {
    flow.phase("analysis");
    flow.expect(snapshot.rows() * LEAST_NANOS_PER_RECORD);
    RunJob.share(flow, yaml);
    RunJob.shareSources(flow, job, snapshot);
    Stage<SampleWork.Repeats> sample = sample(flow, snapshot);
    List<SnapshotParts.Placed> parts = SnapshotParts.plan(flow, snapshot, job.loadedFields());
    PlanResources resources = PlanResources.decide(flow, "workers");
    List<Scan> scans = Scan.of(parts, ChangeKind.CAME, 0);
    TableStages tables =
        purpose == Purpose.JOB ? TableStages.first(flow, job, snapshot, scans, resources) : null;
    List<SampleWork.Repeats> samples =
        sample.await().stream().map(Stage.Accepted::summary).toList();
    EntryCode code =
        EntryCode.train(
            samples.stream().flatMap(part -> part.code().stream()).toList(),
            job.model().fields().size());
    return new PassInput(
        List.copyOf(scans),
        resources,
        sampled.apply(
            BigKeySelector.select(samples, snapshot.rows(), code.textBytes(), resources.threads())),
        code.share(flow),
        entryBytes(job, snapshot),
        purpose != Purpose.PREVIEW
            ? 0
            : Math.clamp(snapshot.rows() / PREVIEW_SAMPLE, 1, Integer.MAX_VALUE),
        tables,
        null,
        Map.of(),
        null);
  }

  /** About what the entries of a whole snapshot take. */
  private static long entryBytes(JobSpec job, Snapshot snapshot) {
    long bytes = snapshot.rawBytes(job.loadedFields()) + snapshot.rows() * KEY_BYTES_PER_RECORD;
    return bytes * job.blocking().size();
  }

  /** The same for so many records like those on which a code was trained. */
  static long entryBytes(JobSpec job, EntryCode code, long records) {
    return records * ((long) code.textBytes() + KEY_BYTES_PER_RECORD) * job.blocking().size();
  }

  /** The nodes that hold some of a whole snapshot. A change round names none. */
  Set<String> holders() {
    Set<String> holders = new HashSet<>();
    for (Source source : parts) {
      if (!isOfChanges() && source instanceof Scan scan) {
        scan.part().pieces().forEach(piece -> holders.addAll(piece.segment().file().holders()));
      }
    }
    return holders;
  }

  boolean isOfChanges() {
    return changes != null;
  }

  /** Starts sampling. It reads replaced rows too, so that it need not wait until they are known. */
  private static Stage<SampleWork.Repeats> sample(FlowContext flow, Snapshot snapshot) {
    long rows = snapshot.rows();
    int rate = BigKeySelector.rate(rows);
    List<SnapshotParts.Placed> parts = SnapshotParts.unsettled(flow, snapshot);
    List<Task<SampleWork.Repeats>> tasks = new ArrayList<>();
    for (SnapshotParts.Placed placed : parts) {
      int codePieces = CodeSample.pieces(rows, tasks.size(), parts.size());
      tasks.add(
          new Task<>(
                  new SampleWork(placed.part(), rate, codePieces),
                  List.of(),
                  placed.worker(),
                  0,
                  placed.part().rows() * SAMPLE_NANOS_PER_RECORD)
              .withLocalBytes(placed.part().bytes()));
    }
    return flow.submitFiller("sample", SampleWork.Repeats.class, tasks);
  }
}
