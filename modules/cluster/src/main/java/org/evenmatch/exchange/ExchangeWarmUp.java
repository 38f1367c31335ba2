package org.evenmatch.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.partition.PartitionSet;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.partition.PartitionTransfer;
import org.evenmatch.partition.PartitionsLost;
import org.evenmatch.rpc.TlsRpc;

/**
 * A synthetic exchange in which a node is reader, relay and source, over its own port. Until the
 * JVM has compiled that code, a request costs ten times as much.
 */
public final class ExchangeWarmUp implements AutoCloseable {
  private static final String RUN = "exchange-warm-up";
  private static final int TASKS = 7;
  private static final int PARTITIONS = 256;
  private static final int ALIASES = 8;
  private static final int LARGE_ANSWERS = 32;
  private static final int MOST_ANSWERS = 1024;
  private static final int DIRECT_EVERY = 11;
  private static final int MOST_RECORD_BYTES = 1200;
  private static final int MEMORY = 1 << 20;

  private final TlsRpc rpc;
  private final PartitionStore store;
  private final IntSupplier members;

  /** The {@code store} is the one whose outputs this node serves. */
  public ExchangeWarmUp(TlsRpc rpc, PartitionStore store, IntSupplier members) {
    this.rpc = rpc;
    this.store = store;
    this.members = members;
  }

  /** Gets about one answer for each member of the cluster. */
  public void run(long seed) {
    Random random = new Random(seed);
    try (PartitionSet into = store.empty()) {
      for (int task = 0; task < TASKS; task++) {
        produce(task, random);
      }
      List<FetchRequest> requests = new ArrayList<>();
      int[] tasks = IntStream.range(0, TASKS).toArray();
      int answers = Math.clamp(members.getAsInt(), LARGE_ANSWERS, MOST_ANSWERS);
      for (int i = 0; i < answers; i++) {
        // Most answers are small, since compiling goes by the number of calls.
        int width = i < LARGE_ANSWERS ? PARTITIONS / 4 : 1 + i % 2;
        int first = random.nextInt(PARTITIONS - width);
        String address = rpc.alias(i % ALIASES);
        boolean direct = i % DIRECT_EVERY == 0;
        requests.add(
            new FetchRequest(
                address,
                address,
                new PartitionTransfer(RUN, RUN, tasks, first, first + width),
                direct ? List.of() : List.of(rpc.alias(ALIASES + random.nextInt(ALIASES)))));
      }
      new PartitionDownloader(rpc, into).run(requests);
    } catch (PartitionsLost e) {
      throw new Failure(Failure.Kind.NOT_NOW, "this node cannot call itself: " + e.getMessage(), e);
    } finally {
      store.drop(RUN, _ -> true);
    }
  }

  @Override
  public void close() {
    IntStream.range(0, 2 * ALIASES).forEach(number -> rpc.keepOpen(rpc.alias(number), 0));
  }

  private void produce(int task, Random random) {
    byte[] record = new byte[MOST_RECORD_BYTES];
    try (PartitionStore.Draft draft = store.draft(PARTITIONS, MEMORY)) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        draft.write(
            partition, record, 0, random.nextInt(8) == 0 ? 0 : random.nextInt(record.length));
      }
      draft.sorter().finish();
      store.publish(RUN, RUN, task, draft.sorter().output());
    }
  }
}
