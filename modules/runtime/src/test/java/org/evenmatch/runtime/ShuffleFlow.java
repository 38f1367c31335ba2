package org.evenmatch.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Shuffles numbers, saves an order-sensitive hash of each partition, and hashes those files. Every
 * task first calls the hook, with its stage and position.
 */
public record ShuffleFlow(String hook, int producers, int records) implements Flow {
  public static final int CONSUMERS = 12;
  public static final int PAIRS = 1000;
  private static final int EACH = 3;
  private static final Map<String, BiConsumer<String, Integer>> HOOKS = new ConcurrentHashMap<>();

  public static ShuffleFlow of(int producers, int records, BiConsumer<String, Integer> hook) {
    String name = UUID.randomUUID().toString();
    HOOKS.put(name, hook);
    return new ShuffleFlow(name, producers, records);
  }

  public long expected() {
    Flow calm = of(producers, records, (_, _) -> {});
    return (Long) new LocalFlows(1, new MemoryFiles()).run(calm).commit().result();
  }

  record Make(String hook, int task) implements Work<Integer> {
    @Override
    public Integer run(TaskContext context) {
      HOOKS.get(hook).accept("make", task);
      int records = context.decision("records", Integer.class);
      TaskContext.PartitionWriter out = context.output(CONSUMERS * EACH);
      SplittableRandom random = new SplittableRandom(task);
      byte[] record = new byte[40];
      for (int i = 0; i < records; i++) {
        random.nextBytes(record);
        out.write(random.nextInt(CONSUMERS * EACH), record, 0, record.length);
      }
      return records;
    }
  }

  record Hash(String hook, int task) implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      HOOKS.get(hook).accept("hash", task);
      long[] hash = {0};
      for (int partition = task * EACH; partition < (task + 1) * EACH; partition++) {
        context
            .input(0)
            .read(
                partition,
                chunk -> {
                  while (chunk.hasMore()) {
                    hash[0] = hash[0] * 31 + chunk.readLong();
                  }
                });
      }
      context.progress(PAIRS);
      ByteWriter file = new ByteWriter();
      file.writeLong(hash[0]);
      context.sink().save(file);
      return true;
    }
  }

  public record Sum(String hook, List<FileRef> files) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      HOOKS.get(hook).accept("sum", 0);
      return files.stream()
          .mapToLong(file -> ByteReader.longAt(context.files().read(file), 0))
          .reduce(0, (a, b) -> a * 31 + b);
    }
  }

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("shuffle");
    flow.decide("records", Integer.class, () -> records);
    List<FlowContext.Worker> workers = flow.workers();
    List<Task<Integer>> makers = new ArrayList<>();
    for (int i = 0; i < producers; i++) {
      String worker = workers.get(i * workers.size() / producers).id();
      makers.add(new Task<>(new Make(hook, i), List.of(), worker, 0, 1e6));
    }
    Stage<Integer> made = flow.submit("make", Integer.class, makers);
    List<Task<Boolean>> hashers = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(made, CONSUMERS, EACH)) {
      Hash work = new Hash(hook, hashers.size());
      hashers.add(new Task<>(work, List.of(route.input()), route.worker(), PAIRS, 1e6));
    }
    List<FileRef> files =
        flow.submit("hash", Boolean.class, hashers).await().stream()
            .flatMap(accepted -> accepted.files().stream())
            .toList();
    flow.release(made);
    flow.phase("sum");
    Task<Long> sum = new Task<>(new Sum(hook, files), List.of(), workers.getLast().id(), 0, 1e6);
    return new Commit(
        flow.submit("sum", Long.class, List.of(sum)).await().getFirst().summary(), files);
  }
}
