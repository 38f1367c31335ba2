package org.evenmatch.exchange;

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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Failure;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.task.Input;
import org.evenmatch.task.TaskContext;

/** One node's part of every exchange: it keeps and serves outputs, and fetches inputs. */
public final class Exchange {
  /** Long, as a busy core is slow to answer. The scheduler ends fetches from dead nodes sooner. */
  private static final Duration IDLE = Duration.ofSeconds(20);

  private record Key(String run, String stage, int task) {}

  private record Wanted(String run, Input input) {}

  /** A request that is passed on to another node. */
  record Detour(String node, Transfer transfer) {
    static final Operation<Detour, Rpc.Nothing> FETCH =
        new Operation<>("exchange.detour.1", Detour.class, Rpc.Nothing.class);
  }

  private final String self;
  private final Rpc rpc;
  private final Function<String, Optional<String>> addresses;
  private final Space space;
  private final Map<Key, PartitionSet> outputs = new ConcurrentHashMap<>();
  private final Map<Wanted, Gathering> unfinished = new ConcurrentHashMap<>();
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
    rpc.serveDownload(Detour.FETCH, this::passOn);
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
    unfinished.forEach(
        (key, gathering) -> {
          if (key.run.equals(run)
              && stages.test(key.input.stage())
              && unfinished.remove(key, gathering)) {
            gathering.abandon();
          }
        });
  }

  /** The bytes of partitions on the heap. */
  public long heapUsed() {
    return space.used();
  }

  /**
   * Gathers an input with one request to each other node. Local records are not copied. If that is
   * cancelled or a node fails, what has arrived waits for the next fetch of the same input.
   */
  public PartitionSet fetch(String run, Input input, Sources sources) {
    Wanted wanted = new Wanted(run, input);
    Gathering gathering =
        Objects.requireNonNullElseGet(
            unfinished.remove(wanted), () -> new Gathering(self, run, input, empty(), this::get));
    try {
      return gathering.complete(sources);
    } catch (PartitionsLost | Failure e) {
      if (unfinished.putIfAbsent(wanted, gathering) != null) {
        gathering.abandon();
      }
      throw e;
    } catch (RuntimeException | Error e) {
      gathering.abandon();
      throw e;
    }
  }

  private List<List<Block>> get(
      String node, String via, Transfer transfer, PartitionSet into, Runnable onBytes)
      throws IOException {
    if (node.equals(self)) {
      return borrow(transfer, into);
    }
    try (InputStream body =
        via.equals(node)
            ? download(node, transfer)
            : rpc.download(address(via), Detour.FETCH, new Detour(node, transfer), IDLE)) {
      return transfer.read(
          new ProxyInputStream(body) {
            @Override
            protected void afterRead(int count) {
              onBytes.run();
            }
          },
          into);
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

  private InputStream download(String node, Transfer transfer) {
    return rpc.download(address(node), Transfer.FETCH, transfer, IDLE);
  }

  private String address(String node) {
    return addresses.apply(node).orElseThrow(() -> Failure.notNow(node + " has left"));
  }

  private void passOn(Detour detour, OutputStream body) throws IOException {
    try (InputStream answer = download(detour.node, detour.transfer)) {
      answer.transferTo(body);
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
