package org.evenmatch.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.task.Input;
import org.evenmatch.task.TaskContext;

/** One node's part of every exchange: it keeps and serves outputs, and fetches inputs. */
public final class Exchange {
  private static final int PARALLEL_FETCHES = 8;
  private static final int TRIES = 3;

  /** Long, as a busy core is slow to answer. The scheduler ends fetches from dead nodes sooner. */
  private static final Duration IDLE = Duration.ofSeconds(20);

  private record Key(String run, String stage, int task) {}

  private final String self;
  private final Rpc rpc;
  private final Function<String, Optional<String>> addresses;
  private final Space space;
  private final Map<Key, PartitionSet> outputs = new ConcurrentHashMap<>();
  private final ConcurrentLinkedDeque<PartitionSorter.Buffer> buffers =
      new ConcurrentLinkedDeque<>();

  /**
   * Starts to serve.
   *
   * @param addresses finds a node's address by its id
   * @param heap how many bytes of partitions stay in memory; the rest go to {@code folder}
   */
  public Exchange(
      String self, Rpc rpc, Function<String, Optional<String>> addresses, Path folder, long heap) {
    this.self = self;
    this.rpc = rpc;
    this.addresses = addresses;
    this.space = new Space(folder, heap);
    rpc.serveDownload(Transfer.FETCH, this::serve);
  }

  /** An output that is being written. Closing it frees whatever was not published. */
  public final class Draft implements TaskContext.Scratch {
    private final PartitionSorter.Buffer buffer =
        Objects.requireNonNullElseGet(buffers.poll(), PartitionSorter.Buffer::new);
    private final PartitionSorter sorter;

    private Draft(int partitions, long memory) {
      sorter = new PartitionSorter(new PartitionSet(self, space), buffer, partitions, memory);
    }

    public PartitionSorter sorter() {
      return sorter;
    }

    @Override
    public void write(int partition, byte[] record, int offset, int length) {
      sorter.write(partition, record, offset, length);
    }

    @Override
    public void read(int partition, Consumer<ByteReader> chunks) {
      sorter.flush();
      sorter.output().read(partition, chunks);
    }

    @Override
    public void close() {
      sorter.output().close();
      buffers.push(buffer);
    }
  }

  /** Starts an output. Its buffers take up to a third of {@code memory}. */
  public Draft draft(int partitions, long memory) {
    return new Draft(partitions, memory);
  }

  /** Keeps a set as a task's output. The caller still closes its own use of it. */
  public void publish(String run, String stage, int task, PartitionSet output) {
    output.retain();
    PartitionSet earlier = outputs.put(new Key(run, stage, task), output);
    if (earlier != null) {
      earlier.close();
    }
  }

  /** An output without records. */
  public PartitionSet empty() {
    return new PartitionSet(self, space);
  }

  /** Drops a run's outputs of the chosen stages. Readers that have started can finish. */
  public void drop(String run, Predicate<String> stages) {
    outputs.forEach(
        (key, output) -> {
          if (key.run.equals(run) && stages.test(key.stage) && outputs.remove(key, output)) {
            output.close();
          }
        });
  }

  /** The bytes of partitions on the heap. */
  public long heapUsed() {
    return space.used();
  }

  /** Gathers an input with one request to each other node. Local records are not copied. */
  public PartitionSet fetch(String run, Input input, Sources sources) {
    List<IntArrayList> tasksOfNode = sources.nodes().stream().map(_ -> new IntArrayList()).toList();
    for (int i = 0; i < sources.nodeOfTask().length; i++) {
      tasksOfNode.get(sources.nodeOfTask()[i]).add(input.firstTask() + i);
    }
    PartitionSet into = new PartitionSet(self, space);
    Map<Integer, List<Block>> blocksOfTask = new ConcurrentHashMap<>();
    try {
      forEachNode(
          sources.nodes(),
          node -> {
            int[] tasks = tasksOfNode.get(node).toIntArray();
            Transfer transfer =
                new Transfer(
                    run, input.stage(), tasks, input.firstPartition(), input.endPartition());
            List<List<Block>> blocks = gather(sources.nodes().get(node), transfer, into);
            for (int i = 0; i < tasks.length; i++) {
              blocksOfTask.put(tasks[i], blocks.get(i));
            }
          });
    } catch (RuntimeException | Error e) {
      into.close();
      throw e;
    }
    new TreeMap<>(blocksOfTask).values().forEach(into::addAll);
    return into;
  }

  /** Starts at this node's own position, so that readers do not all ask the same node at once. */
  private void forEachNode(List<String> nodes, IntConsumer action) {
    if (nodes.size() == 1) {
      action.accept(0);
      return;
    }
    int start = nodes.contains(self) ? nodes.indexOf(self) : self.hashCode() >>> 2;
    AtomicInteger next = new AtomicInteger();
    int threads = Math.min(PARALLEL_FETCHES, nodes.size());
    try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
      ExecutorCompletionService<Boolean> done = new ExecutorCompletionService<>(pool);
      try {
        for (int i = 0; i < threads; i++) {
          var _ =
              done.submit(
                  () -> {
                    for (int n = next.getAndIncrement();
                        n < nodes.size();
                        n = next.getAndIncrement()) {
                      action.accept((start + n) % nodes.size());
                    }
                    return true;
                  });
        }
        for (int i = 0; i < threads; i++) {
          Waits.result(done.take());
        }
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      } finally {
        next.set(nodes.size());
        pool.shutdownNow();
      }
    }
  }

  private List<List<Block>> gather(String node, Transfer transfer, PartitionSet into) {
    for (int tried = 1; ; tried++) {
      try {
        return node.equals(self) ? borrow(transfer, into) : download(node, transfer, into);
      } catch (IOException | Failure e) {
        if (Thread.currentThread().isInterrupted()) {
          throw Failure.notNow("interrupted");
        }
        if (tried == TRIES) {
          throw new PartitionsLost(node, e);
        }
      }
    }
  }

  private List<List<Block>> borrow(Transfer transfer, PartitionSet into) throws IOException {
    List<PartitionSet> local = retain(transfer);
    local.forEach(into::borrow);
    List<List<Block>> blocks = new ArrayList<>();
    for (PartitionSet output : local) {
      blocks.add(output.between(transfer.firstPartition(), transfer.endPartition()));
    }
    return blocks;
  }

  private List<List<Block>> download(String node, Transfer transfer, PartitionSet into)
      throws IOException {
    String address = addresses.apply(node).orElseThrow(() -> Failure.notNow(node + " has left"));
    try (InputStream body = rpc.download(address, Transfer.FETCH, transfer, IDLE)) {
      return transfer.read(body, into);
    }
  }

  private void serve(Transfer transfer, OutputStream body) throws IOException {
    List<PartitionSet> local = retain(transfer);
    try {
      transfer.write(local, body);
    } finally {
      local.forEach(PartitionSet::close);
    }
  }

  private List<PartitionSet> retain(Transfer transfer) {
    List<PartitionSet> retained = new ArrayList<>();
    for (int task : transfer.tasks()) {
      PartitionSet output = outputs.get(new Key(transfer.run(), transfer.stage(), task));
      if (output == null || !output.retain()) {
        retained.forEach(PartitionSet::close);
        throw Failure.notFound(
            "task %d of %s has no output here".formatted(task, transfer.stage()));
      }
      retained.add(output);
    }
    return retained;
  }
}
