package org.evenmatch.entity.component;

import java.util.List;
import java.util.Set;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.files.FileSink;
import org.evenmatch.task.FlowContext;

/**
 * How a run's work is cut.
 *
 * @param vertices the most that one table of links may have
 * @param homeRecords the most records at one home
 * @param rowBytes about those of an id and its label
 * @param memory the heap for gathering stars
 * @param memoryAlone the heap of a task that is its worker's only one
 */
public record ContractionLimits(
    long vertices, long homeRecords, long rowBytes, long memory, long memoryAlone, int threads) {
  private static final long MIN_HOME_RECORDS = 20_000;
  private static final long MAX_VERTICES = 1_000_000;
  private static final long MAX_PART_BYTES = FileSink.MAX_BYTES / 2;

  /** Tables of so many links stay near the processor. */
  private static final long FAST_VERTICES = 250_000;

  /** Every home solves the remainder, so it must take far less time than a stage. */
  private static final long MAX_REMAINDER = 32_000;

  /** A shard holds three ids for each vertex, in arrays that grow by copying, and its stars. */
  private static final int ENTRIES_PER_VERTEX = 6;

  /** A home holds its rows in arrays that grow by copying, and then compressed. */
  private static final int COPIES_OF_A_ROW = 3;

  /** One more reader of an exchange costs every node as much time as so many records do. */
  private static final double RECORDS_PER_REQUEST = 5_000;

  /** Shards are cut from a bound, and more of them divide more evenly. */
  private static final int SHARDS_PER_TASK = 4;

  /** With {@code rules}, a home also holds the members of as many records' components. */
  static ContractionLimits of(Snapshot snapshot, List<FlowContext.Worker> workers, boolean rules) {
    long memory = workers.stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow();
    long idBytes = Math.max(1, snapshot.rawBytes(Set.of()) / Math.max(1, snapshot.rows()));
    long entries =
        Math.min(memory / ENTRIES_PER_VERTEX, MAX_PART_BYTES) / (idBytes + StarBuilder.ENTRY_BYTES);
    long vertices = Math.clamp(entries, 1, MAX_VERTICES);
    long rowBytes = 2 * idBytes;
    long rows = Math.min(memory / COPIES_OF_A_ROW, MAX_PART_BYTES) / rowBytes;
    long homeRecords = rules ? vertices : Math.clamp(rows, 1, 2 * MAX_VERTICES);
    long alone = workers.stream().mapToLong(FlowContext.Worker::memoryAlone).min().orElseThrow();
    return new ContractionLimits(
        vertices, homeRecords, rowBytes, memory / 2, alone, Placement.threads(workers));
  }

  /** The same as a logged decision. */
  public static ContractionLimits decide(FlowContext flow, Snapshot snapshot, boolean rules) {
    return flow.decide(
        "entity-sizes", ContractionLimits.class, () -> of(snapshot, flow.workers(), rules));
  }

  public Homes homes(long records) {
    return homes(records, tasks(Math.ceilDiv(records, homeRecords), records / MIN_HOME_RECORDS));
  }

  public Homes homes(long records, int count) {
    long shardsEach = Math.ceilDiv(records, count * Math.min(vertices, FAST_VERTICES));
    return new Homes(count, Math.toIntExact(Math.max(1, shardsEach)));
  }

  /** A level with room for this much. */
  ContractionLevel level(int number, long links, long questions) {
    return new ContractionLevel(
        number, SHARDS_PER_TASK * tasks(links, questions, Integer.MAX_VALUE));
  }

  /**
   * The tasks for a level. With k of them, its records take 1/k of their time and the exchange
   * takes k requests of each node, and the sum is least at a square root.
   */
  int tasks(long links, long questions, int shards) {
    long wanted = Math.round(Math.sqrt((links + questions) / RECORDS_PER_REQUEST));
    return Math.min(shards, tasks(Math.ceilDiv(links, vertices), wanted));
  }

  /** The links that each of a round's tasks may leave to the homes. */
  long fewLinks(int tasks) {
    return Math.min(vertices / 2, MAX_REMAINDER) / tasks;
  }

  private int tasks(long needed, long wanted) {
    return Math.toIntExact(
        needed > threads
            ? Math.ceilDiv(needed, threads) * threads
            : Math.max(needed, Math.clamp(wanted, 1, threads)));
  }
}
