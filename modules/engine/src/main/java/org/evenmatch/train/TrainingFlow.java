package org.evenmatch.train;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.frequency.FrequencyStages;
import org.evenmatch.base.Failure;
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

/**
 * Draws the records that training learns from: whole blocks, by the hashes of their keys, and
 * random records, by the hashes of their ids. The sample depends only on the live records.
 */
public record TrainingFlow(Request request, JobSpec job, Snapshot snapshot) implements Flow {
  private static final String DECISION = "training";
  private static final double DRAWN_KEYS = 2_000_000;
  private static final double RANDOM_RECORDS = 5_000;

  /**
   * What to draw.
   *
   * @param named the sorted {@link SampleDesign#name}s of labelled records that must be drawn
   * @param blocks whether to draw blocks too
   */
  public record Request(String jobFile, int[] named, boolean blocks) {}

  /**
   * What the flow commits.
   *
   * @param records the live records of the snapshot
   * @param keyShare the blocks whose key's {@link SampleDesign#place} is below this were drawn
   */
  public record Drawn(FileRef file, long records, double keyShare, List<String> sources) {}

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
    double keyShare = Math.min(1, DRAWN_KEYS / records / job.blocking().size());
    SampleDesign design =
        flow.decide(
            DECISION,
            SampleDesign.class,
            () ->
                new SampleDesign(
                    request.blocks() ? keyShare : 0, RANDOM_RECORDS / records, request.named()));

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

    List<String> sources = LinkedSources.all(snapshot).names();
    double drawnShare = design.keyShare() * saved.summary() / SampleDesign.SLICES;
    return new Commit(
        new Drawn(saved.files().getFirst(), records, drawnShare, sources), saved.files());
  }

  private static List<Task<Long>> atEach(
      List<SnapshotParts.Placed> parts,
      IntFunction<Work<Long>> work,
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
