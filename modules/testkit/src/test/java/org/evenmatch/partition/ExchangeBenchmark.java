package org.evenmatch.partition;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;
import org.evenmatch.exchange.ExchangeService;
import org.evenmatch.exchange.ExchangeWarmUp;
import org.evenmatch.exchange.PartitionLocations;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.evenmatch.task.Input;

/**
 * Does what one of 1,000 nodes does in an exchange, as reader, relay and source together: 1,024
 * answers go from 32 sources through one relay. Run it under {@code taskset} with one core.
 *
 * <p>Arguments: an empty folder, {@code direct} or {@code relayed}, the bytes of an answer, and the
 * number of warm-ups before.
 */
public final class ExchangeBenchmark {
  private static final int SIDE = 32;
  private static final int TASKS_EACH = 7;
  private static final int PARTITIONS_EACH = 11;
  private static final int READERS_AT_ONCE = 8;

  private ExchangeBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "exchange");
    Issuer.create(folder, List.of());
    Credentials credentials = Credentials.load(folder, Role.NODE);
    byte[] record = new byte[Math.max(1, Integer.parseInt(args[2]) / TASKS_EACH / PARTITIONS_EACH)];
    TlsRpc reader = new TlsRpc(credentials, "127.0.0.1", 0, "127.0.0.1");
    TlsRpc relay = new TlsRpc(credentials, "127.0.0.1", 0, "127.0.0.1");
    boolean relayed = args[1].equals("relayed");
    reader.setRoutes(_ -> relayed ? List.of(relay.address()) : List.of());
    reader.keepOpen(relay.address(), READERS_AT_ONCE);
    List<String> holders = new ArrayList<>();
    for (int node = 0; node < SIDE; node++) {
      TlsRpc source = new TlsRpc(credentials, "127.0.0.1", 0, "127.0.0.1");
      (relayed ? relay : reader).keepOpen(source.address(), relayed ? 2 : READERS_AT_ONCE);
      PartitionStore store = exchange(source, folder).store();
      for (int task = 0; task < TASKS_EACH; task++) {
        produce(store, holders.size(), record);
        holders.add(source.address());
      }
    }
    ExchangeService exchange = exchange(reader, folder);
    long start = cpu();
    try (ExchangeWarmUp warmUp = new ExchangeWarmUp(reader, exchange.store(), () -> SIDE * SIDE)) {
      IntStream.range(0, Integer.parseInt(args[3])).forEach(warmUp::run);
    }
    System.out.printf("warm-ups: %.2f s  ", (cpu() - start) / 1e9);
    PartitionLocations sources = PartitionLocations.of(holders);
    for (int round = 1; round <= Integer.getInteger("rounds", 4); round++) {
      System.gc();
      long before = cpu();
      Parallel.map(
          IntStream.range(0, SIDE).boxed().toList(),
          READERS_AT_ONCE,
          shard -> {
            int first = shard * PARTITIONS_EACH;
            Input input = new Input("s", 0, holders.size(), first, first + PARTITIONS_EACH);
            exchange.fetch("run", input, sources).close();
            return shard;
          });
      System.out.printf("round %d: %.2f s  ", round, (cpu() - before) / 1e9);
    }
    System.out.println();
    System.exit(0);
  }

  private static ExchangeService exchange(TlsRpc rpc, Path folder) {
    String name = rpc.address();
    return new ExchangeService(
        name, rpc, Optional::of, new PartitionStore(name, folder.resolve(name), 1 << 30));
  }

  private static void produce(PartitionStore store, int task, byte[] record) {
    try (PartitionStore.Draft draft = store.draft(SIDE * PARTITIONS_EACH, 64 << 20)) {
      for (int partition = 0; partition < SIDE * PARTITIONS_EACH; partition++) {
        draft.write(partition, record, 0, record.length);
      }
      draft.sorter().finish();
      store.publish("run", "s", task, draft.sorter().output());
    }
  }

  private static long cpu() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
