package org.evenmatch.match;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.CountWork;
import org.evenmatch.analysis.Counts;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.Tally;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotParts;
import org.evenmatch.job.JobSpec;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;

/**
 * The first pass of a job, done: every block is counted and waits on the worker that counted it.
 *
 * @param workers those that the plan is made for
 * @param stage the count stage, with one task for each shard
 */
record Analysis(
    JobSpec job,
    List<FlowContext.Worker> workers,
    Sending sending,
    Stage<Counts> stage,
    List<Stage.Accepted<Counts>> shards) {

  static Analysis run(FlowContext flow, String yaml, JobSpec job, Snapshot snapshot) {
    flow.phase("analysis");
    RunJob.share(flow, yaml);

    List<SnapshotParts.Placed> parts = SnapshotParts.plan(flow, snapshot, job.loadedFields());
    Sharding sharding = Sharding.decide(flow);
    Sending sending = Sending.run(flow, job, snapshot, parts, sharding);
    Stage<Counts> stage =
        flow.submit(
            "count",
            Counts.class,
            sharding.tasks(
                flow,
                sending.entries(),
                sending.buckets(),
                sending.bytes(),
                (first, end) -> new CountWork(first, end, sharding.groupBytes())));
    List<Stage.Accepted<Counts>> shards = stage.await();
    Coverage.checkCounts(sending.sent(), shards.stream().map(Stage.Accepted::summary).toList());

    FlowContext.Worker[] workers =
        flow.decide(
            "workers",
            FlowContext.Worker[].class,
            () -> flow.workers().toArray(FlowContext.Worker[]::new));
    return new Analysis(job, List.of(workers), sending, stage, shards);
  }

  static int threads(List<FlowContext.Worker> workers) {
    return workers.stream().mapToInt(FlowContext.Worker::threads).sum();
  }

  /** Frees the entries and counted blocks. Until then a lost shard is cheap to make again. */
  void release(FlowContext flow) {
    sending.stages().forEach(flow::release);
    flow.release(stage);
  }

  long records() {
    return sending.sent().stream().mapToLong(KeyWork.Summary::records).sum();
  }

  long exchangedBytes() {
    return sending.bytes() + sending.probeBytes();
  }

  /** All blocks of two or more records below a size class, which is not one of the small ones. */
  Tally blocksBelow(int endClass) {
    return sending
        .small()
        .orElseGet(() -> all(2, SizeClass.SMALL + 1))
        .plus(all(SizeClass.SMALL + 1, endClass));
  }

  private Tally all(int from, int to) {
    return Tally.sum(classes(from, to).map(Counts.OfClass::all));
  }

  /** The size classes {@code from} up to {@code to}, of all shards. */
  Stream<Counts.OfClass> classes(int from, int to) {
    return shards.stream().flatMap(shard -> shard.summary().between(from, to));
  }

  long pairs() {
    return classes(0, SizeClass.COUNT).mapToLong(counts -> counts.owning().owned()).sum();
  }

  List<Counts.Large> largestBlocks() {
    return shards.stream()
        .flatMap(shard -> shard.summary().largest().stream())
        .sorted(Counts.LARGEST_FIRST)
        .limit(Counts.LARGEST_KEPT)
        .toList();
  }

  List<Findings.Field> fields() {
    List<String> names = job.model().fields();
    return IntStream.range(0, names.size())
        .mapToObj(
            field ->
                new Findings.Field(
                    names.get(field),
                    sending.sent().stream().mapToLong(part -> part.missing()[field]).sum(),
                    sending.sent().stream().mapToLong(part -> part.notNumbers()[field]).sum()))
        .toList();
  }
}
