package org.evenmatch.train;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.frequency.FrequencyStages;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Draws the records that training learns from: whole blocks, by the hashes of their keys or by
 * their {@link Anchors}, and random records, by the hashes of their ids. The sample depends only on
 * the live records, and not on the names of their sources.
 */
public record TrainingFlow(Request request, JobSpec job, Snapshot snapshot) implements Flow {
  private static final String DECISION = "training";
  private static final double DRAWN_KEYS = 2_000_000;
  private static final double RANDOM_RECORDS = 5_000;

  /** More random records than those are drawn up to this size. */
  private static final double RANDOM_BYTES = 8 << 20;

  /**
   * What to draw.
   *
   * @param named the sorted {@link SampleDesign#name}s of labelled records that must be drawn
   * @param blocks whether to draw blocks too
   * @param random how many random records to draw if they are short, or null for the usual number
   */
  public record Request(String jobFile, int[] named, boolean blocks, @Nullable Integer random) {}

  /**
   * What the flow commits.
   *
   * @param records the live records of the snapshot
   * @param keyShare the blocks whose key's {@link SampleDesign#place} is below this were drawn, or
   *     those of the anchors below it
   * @param sizes null unless the blocks are those of anchors
   */
  public record Drawn(
      FileRef file,
      long records,
      double keyShare,
      List<String> sources,
      @Nullable SourceSizes sizes) {}

  static SampleDesign design(TaskContext context) {
    return context.decision(DECISION, SampleDesign.class);
  }

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("sample");
    RunJob.share(flow, request.jobFile());
    FrequencyStages.run(flow, "sample", request.jobFile(), job, snapshot);
    List<SnapshotParts.Placed> parts = SnapshotParts.plan(flow, snapshot, job.loadedFields());
    long records = parts.stream().mapToLong(placed -> placed.part().rows()).sum();
    if (records < 2) {
      throw Failure.badInput("there are no records to train on");
    }
    List<String> sources = LinkedSources.all(snapshot).names();
    boolean anchored = request.named().length == 0 && Anchors.suit(job, sources);
    SourceSizes sizes = countSources(flow, parts, new LinkedSources(sources));
    double share =
        Math.min(
            1,
            anchored
                ? Anchors.MOST / sizes.owners()
                : DRAWN_KEYS / records / job.blocking().size());
    Stage.Accepted<Integer> anchors = anchored ? drawAnchors(flow, parts, share) : null;
    SampleDesign design =
        flow.decide(
            DECISION,
            SampleDesign.class,
            () ->
                new SampleDesign(
                    request.blocks() ? share : 0,
                    randomRecords() / records,
                    request.named(),
                    anchors == null ? null : anchors.files().getFirst()));

    Stage<Long> keys =
        flow.submit(
            "draw-keys",
            Long.class,
            atEach(parts, n -> new DrawKeys(parts.get(n).part(), n), _ -> List.of()));
    Stage<Integer> chosen =
        flow.submit("draw-blocks", Integer.class, atOne(flow, new DrawBlocks(parts.size()), keys));
    int chosenSlices = chosen.await().getFirst().summary();
    Stage<Long> fetched =
        flow.submit(
            "draw-records",
            Long.class,
            atEach(
                parts,
                n -> new DrawRecords(parts.get(n).part(), n),
                n -> List.of(chosen.partitions(0, n, n + 1))));
    Stage.Accepted<Integer> saved =
        flow.submit(
                "save-sample", Integer.class, atOne(flow, new SaveSample(chosenSlices), fetched))
            .await()
            .getFirst();

    int slices = anchors == null ? saved.summary() : Math.min(saved.summary(), anchors.summary());
    double drawnShare = design.keyShare() * slices / SampleDesign.SLICES;
    return new Commit(
        new Drawn(saved.files().getFirst(), records, drawnShare, sources, anchored ? sizes : null),
        saved.files());
  }

  private double randomRecords() {
    if (request.random() == null) {
      return RANDOM_RECORDS;
    }
    double fitting = RANDOM_BYTES * snapshot.rows() / snapshot.rawBytes(job.loadedFields());
    return Math.min(request.random(), Math.max(RANDOM_RECORDS, fitting));
  }

  private SourceSizes countSources(
      FlowContext flow, List<SnapshotParts.Placed> parts, LinkedSources sources) {
    if (snapshot.batches().stream().map(Batch::source).distinct().count() == 1) {
      return flow.decide(
          SourceSizes.DECISION, SourceSizes.class, () -> SourceSizes.uncounted(sources));
    }
    flow.decide(SourceSizes.NAMES, LinkedSources.class, () -> sources);
    Stage<SourceSizes.OfPart> counted =
        flow.submit(
            "count-sources",
            SourceSizes.OfPart.class,
            atEach(parts, n -> new SourceSizes.Count(parts.get(n).part()), _ -> List.of()));
    List<SourceSizes.OfPart> tallies =
        counted.await().stream().map(Stage.Accepted::summary).toList();
    return flow.decide(
        SourceSizes.DECISION, SourceSizes.class, () -> SourceSizes.of(sources, tallies));
  }

  private static Stage.Accepted<Integer> drawAnchors(
      FlowContext flow, List<SnapshotParts.Placed> parts, double share) {
    Stage<Long> keys =
        flow.submit(
            "draw-anchors",
            Long.class,
            atEach(parts, n -> new Anchors.SendKeys(parts.get(n).part(), share), _ -> List.of()));
    return flow.submit("save-anchors", Integer.class, atOne(flow, new Anchors.SaveKeys(), keys))
        .await()
        .getFirst();
  }

  private static <S> List<Task<S>> atEach(
      List<SnapshotParts.Placed> parts,
      IntFunction<Work<S>> work,
      IntFunction<List<Input>> inputs) {
    return IntStream.range(0, parts.size())
        .mapToObj(
            n ->
                new Task<>(
                    work.apply(n),
                    inputs.apply(n),
                    parts.get(n).worker(),
                    0,
                    1e3 * parts.get(n).part().rows()))
        .toList();
  }

  private static List<Task<Integer>> atOne(FlowContext flow, Work<Integer> work, Stage<?> input) {
    FlowContext.Route route = flow.exchange(input, 1, SampleDesign.PARTITIONS).getFirst();
    return List.of(new Task<>(work, List.of(route.input()), route.worker(), 0, 5e8));
  }
}
