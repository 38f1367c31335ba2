package org.evenmatch.task;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/** What a {@link Flow} may do. Calls throw a {@code Failure} once the run or the lead has ended. */
public interface FlowContext {
  /**
   * A node that computes.
   *
   * @param memory the heap that one task may use, in bytes
   * @param memoryAlone what a task gets if it waits to be the only one
   */
  record Worker(String id, String name, int threads, long memory, long memoryAlone) {
    public Worker(String id, String name, int threads, long memory) {
      this(id, name, threads, memory, memory * threads);
    }

    /** What the tasks of all its threads may use together. */
    public long memoryOfThreads() {
      return Math.min(memory * threads, memoryAlone);
    }
  }

  /** Where one consumer of an exchange reads, and the worker that it is best run on. */
  record Route(Input input, String worker) {}

  /**
   * The live workers, in a stable order, never none. It varies between replays. A flow that {@link
   * Flow#startsSmall} gets only as many as it has announced work for.
   */
  List<Worker> workers();

  /**
   * By their ids, how fast workers have done this run's tasks so far. Only ratios mean anything.
   */
  default Map<String, Double> speeds() {
    return Map.of();
  }

  /** Computes a value once and logs it. Replays, and tasks of this run, get the logged value. */
  <T> T decide(String name, Class<T> type, Supplier<T> decision);

  /** The name by which a task asks for a decision of this context. */
  default String wholeName(String decision) {
    return decision;
  }

  /** Names the phase that the run has reached, for progress and for the report's times. */
  void phase(String name);

  /**
   * Says that its tasks will take at least so long in all. A long run may then wait for its turn.
   */
  default void expect(double nanos) {}

  /** Says that its tasks will score about so many pairs in all. */
  default void expectComparisons(long pairs) {}

  /**
   * Comes before the flow plans so many tiles, which it may then hold until it ends. A large plan
   * waits for its memory, and one that can never fit is refused. Tasks are counted when submitted.
   */
  default void reserveTiles(long count) {
    PlanPart.TILES.require(count, PlanPart.TILES.bytes(count), Runtime.getRuntime().maxMemory());
  }

  /** Says that the run is not small, however little it has to do. */
  default void useAllWorkers() {}

  /** Starts a stage without waiting. Of a worker's tasks, those of earlier stages go first. */
  <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks);

  /** Starts a stage whose tasks go after those of all other stages, and so fill their waits. */
  default <S> Stage<S> submitFiller(String name, Class<S> summary, List<Task<S>> tasks) {
    return submit(name, summary, tasks);
  }

  /** Gives the comparisons of each task of a stage that was submitted before they were counted. */
  default void counted(Stage<?> stage, long[] comparisons) {}

  /**
   * Plans an all-to-all exchange: consumer c reads, from all the producer's tasks, the {@code
   * partitionsEach} partitions that start at {@code c * partitionsEach}. Consumers are spread
   * evenly over compute threads.
   */
  default List<Route> exchange(Stage<?> producer, int consumers, int partitionsEach) {
    List<String> threads =
        workers().stream().flatMap(w -> Collections.nCopies(w.threads(), w.id()).stream()).toList();
    return exchange(
        producer,
        0,
        partitionsEach,
        IntStream.range(0, consumers)
            .mapToObj(c -> threads.get((int) ((long) c * threads.size() / consumers)))
            .toList());
  }

  /**
   * Plans an exchange of the partitions from {@code firstPartition} on, to consumers that will run
   * on these workers. One producer may feed several exchanges.
   */
  default List<Route> exchange(
      Stage<?> producer, int firstPartition, int partitionsEach, List<String> workers) {
    return IntStream.range(0, workers.size())
        .mapToObj(
            c ->
                new Route(
                    new Input(
                        producer.name(),
                        0,
                        producer.size(),
                        firstPartition + c * partitionsEach,
                        firstPartition + (c + 1) * partitionsEach),
                    workers.get(c)))
        .toList();
  }

  /** Lets workers drop a stage's partitions. They are made again if a retry needs them. */
  void release(Stage<?> stage);

  FileSource files();

  /** What this process keeps beyond the run, such as a large list that every small run reads. */
  default ValueCache kept() {
    return ValueCache.NONE;
  }

  /** Stores files for this run. Only those in the commit's {@code keep} stay. */
  FileSink sink();
}
