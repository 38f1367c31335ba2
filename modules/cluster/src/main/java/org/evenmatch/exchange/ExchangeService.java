package org.evenmatch.exchange;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.partition.PartitionSet;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.partition.PartitionTransfer;
import org.evenmatch.partition.PartitionsLost;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.task.Input;

/** One node's part of every exchange: it serves outputs, and fetches inputs. */
public final class ExchangeService {
  public static final Operation<PartitionTransfer, Rpc.Nothing> FETCH =
      new Operation<>("exchange.fetch.2", PartitionTransfer.class, Rpc.Nothing.class);

  private record Wanted(String run, Input input) {}

  private final String self;
  private final Rpc rpc;
  private final Function<String, Optional<String>> addresses;
  private final PartitionStore store;
  private final Map<Wanted, InputFetch> unfinished = new ConcurrentHashMap<>();

  /**
   * Starts to serve.
   *
   * @param addresses finds a node's address by its id
   */
  public ExchangeService(
      String self, Rpc rpc, Function<String, Optional<String>> addresses, PartitionStore store) {
    this.self = self;
    this.rpc = rpc;
    this.addresses = addresses;
    this.store = store;
    rpc.serveDownload(FETCH, this::serve);
  }

  /** Drops a run's outputs of the chosen stages. Readers that have started can finish. */
  public void drop(String run, Predicate<String> stages) {
    store.drop(run, stages);
    unfinished.forEach(
        (key, fetch) -> {
          if (key.run.equals(run)
              && stages.test(key.input.stage())
              && unfinished.remove(key, fetch)) {
            fetch.abandon();
          }
        });
  }

  public PartitionStore store() {
    return store;
  }

  /**
   * Gathers an input with one request for each other node. Local records are not copied. If that is
   * cancelled or a node fails, what has arrived waits for the next fetch of the same input.
   */
  public PartitionSet fetch(String run, Input input, PartitionLocations sources) {
    Wanted wanted = new Wanted(run, input);
    InputFetch fetch =
        Objects.requireNonNullElseGet(
            unfinished.remove(wanted), () -> new InputFetch(self, run, input, store));
    try {
      return fetch.complete(sources, rpc, this::address);
    } catch (PartitionsLost | Failure e) {
      if (unfinished.putIfAbsent(wanted, fetch) != null) {
        fetch.abandon();
      }
      throw e;
    } catch (RuntimeException | Error e) {
      fetch.abandon();
      throw e;
    }
  }

  private String address(String node) {
    return addresses.apply(node).orElseThrow(() -> Failure.notNow(node + " has left"));
  }

  private void serve(PartitionTransfer transfer, OutputStream body) throws IOException {
    List<PartitionSet> local = store.retain(transfer);
    try {
      transfer.write(local, body);
    } finally {
      local.forEach(PartitionSet::close);
    }
  }
}
