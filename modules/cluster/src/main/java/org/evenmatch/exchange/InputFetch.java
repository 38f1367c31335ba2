package org.evenmatch.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.partition.PartitionBlock;
import org.evenmatch.partition.PartitionSet;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.partition.PartitionTransfer;
import org.evenmatch.partition.PartitionsLost;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.task.Input;

/**
 * One input on its way in. What has arrived stays when a fetch ends early, so the next one asks
 * only for the rest: a task's output is the same whoever makes it.
 */
final class InputFetch {
  private final String self;
  private final String run;
  private final Input input;
  private final PartitionStore store;
  private final PartitionSet into;
  private final Map<Integer, List<PartitionBlock>> blocksOfTask = new TreeMap<>();

  InputFetch(String self, String run, Input input, PartitionStore store) {
    this.self = self;
    this.run = run;
    this.input = input;
    this.store = store;
    this.into = store.empty();
  }

  /** Fetches what is missing, with one request for each node, and hands over the whole input. */
  PartitionSet complete(PartitionLocations sources, Rpc rpc, Function<String, String> addresses) {
    List<FetchRequest> requests = new ArrayList<>();
    for (Missing missing : missing(sources)) {
      try {
        if (missing.node.equals(self)) {
          keep(missing.transfer, store.borrow(missing.transfer, into));
        } else {
          String address = addresses.apply(missing.node);
          requests.add(
              new FetchRequest(missing.node, address, missing.transfer, rpc.relaysTo(address)));
        }
      } catch (IOException | Failure e) {
        throw new PartitionsLost(missing.node, e);
      }
    }
    try {
      if (!requests.isEmpty()) {
        new PartitionDownloader(rpc, into).run(requests);
      }
    } finally {
      requests.forEach(request -> request.answer().ifPresent(a -> keep(request.transfer, a)));
    }
    blocksOfTask.values().forEach(into::addAll);
    return into;
  }

  /** Frees what has arrived. */
  void abandon() {
    into.close();
  }

  private record Missing(String node, PartitionTransfer transfer) {}

  /** Starts at this node's own position, so that readers do not all ask the same node at once. */
  private List<Missing> missing(PartitionLocations sources) {
    List<String> nodes = sources.nodes();
    List<IntArrayList> tasksOfNode = nodes.stream().map(_ -> new IntArrayList()).toList();
    for (int i = 0; i < sources.nodeOfTask().length; i++) {
      if (!blocksOfTask.containsKey(input.firstTask() + i)) {
        tasksOfNode.get(sources.nodeOfTask()[i]).add(input.firstTask() + i);
      }
    }
    List<Missing> missing = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      int[] tasks = tasksOfNode.get(node).toIntArray();
      missing.add(
          new Missing(
              nodes.get(node),
              new PartitionTransfer(
                  run, input.stage(), tasks, input.firstPartition(), input.endPartition())));
    }
    Collections.rotate(missing, nodes.contains(self) ? -nodes.indexOf(self) : self.hashCode());
    missing.removeIf(each -> each.transfer.tasks().length == 0);
    return missing;
  }

  private void keep(PartitionTransfer transfer, List<List<PartitionBlock>> blocks) {
    for (int i = 0; i < transfer.tasks().length; i++) {
      blocksOfTask.put(transfer.tasks()[i], blocks.get(i));
    }
  }
}
