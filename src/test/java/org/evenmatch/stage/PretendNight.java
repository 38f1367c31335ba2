package org.evenmatch.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** A flow with the stages and task counts of the Meridian night, whose tasks only take time. */
record PretendNight() implements Flow {
  static final String WORKERS = "pretend.workers";
  private static final long RELAY_NANOS = 4_500_000_000L;

  /** What one worker's tasks take in all. */
  static final double IDEAL_SECONDS =
      7 * 1.3 + RELAY_NANOS / 1e9 + 4 * 1.5 + 0.3 + 4 * 1.5 + 22 * 0.65;

  /** The padding stands for a real task's arguments. */
  record Sleep(long nanos, long pairs, boolean saves, byte[] padding) implements Work<byte[]> {
    @Override
    public byte[] run(TaskContext context) {
      throw new UnsupportedOperationException("only pretend workers run this");
    }
  }

  /** A relay takes time in proportion to the workers in its row, of which a full one has N^0.5. */
  static Sleep relay(Input input) {
    double width = Math.ceil(Math.sqrt(Integer.getInteger(WORKERS)));
    return new Sleep(
        (long) (RELAY_NANOS * (input.endTask() - input.firstTask()) / 7.0 / width),
        0,
        false,
        new byte[0]);
  }

  @Override
  public Commit run(FlowContext flow) {
    List<String> workers = flow.workers().stream().map(FlowContext.Worker::id).toList();
    int count = workers.size();
    flow.phase("keys");
    Stage<byte[]> keys =
        submit(flow, "keys", 7 * count, i -> task(1.3, 0, false, workers.get(i / 7)));
    keys.await();
    flow.phase("count");
    List<FlowContext.Route> routes = flow.exchange(keys, 4 * count, 3);
    Stage<byte[]> counts =
        submit(
            flow,
            "count",
            4 * count,
            i -> task(1.5, 0, false, routes.get(i).worker(), routes.get(i).input()));
    List<Stage.Accepted<byte[]>> shards = counts.await();
    flow.phase("match");
    Stage<byte[]> split =
        submit(
            flow,
            "split",
            count,
            i -> task(0.3, 0, true, shards.get(4 * i).worker(), counts.partitions(4 * i, 64, 128)));
    Stage<byte[]> light =
        submit(
            flow,
            "light",
            4 * count,
            i -> task(1.5, 1e6, true, shards.get(i).worker(), counts.partitions(i, 0, 64)));
    split.await();
    Stage<byte[]> tiles =
        submit(flow, "tiles", 22 * count, i -> task(0.65, 30e6, true, workers.get(i / 22)));
    List<Stage.Accepted<byte[]>> scored = new ArrayList<>(light.await());
    flow.release(keys);
    flow.release(counts);
    scored.addAll(tiles.await());
    return new Commit(true, scored.stream().flatMap(task -> task.files().stream()).toList());
  }

  private static Stage<byte[]> submit(
      FlowContext flow, String name, int size, IntFunction<Task<byte[]>> task) {
    return flow.submit(name, byte[].class, IntStream.range(0, size).mapToObj(task).toList());
  }

  private static Task<byte[]> task(
      double seconds, double pairs, boolean saves, String worker, Input... inputs) {
    Sleep work = new Sleep((long) (seconds * 1e9), (long) pairs, saves, new byte[400]);
    return new Task<>(work, List.of(inputs), worker, work.pairs, work.nanos);
  }
}
