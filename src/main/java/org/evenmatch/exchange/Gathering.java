package org.evenmatch.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.task.Input;

/**
 * One input on its way in. What has arrived stays when a fetch ends early, so the next one asks
 * only for the rest: a task's output is the same whoever makes it.
 */
final class Gathering {
  private static final int AT_ONCE = 8;
  private static final int TRIES = 3;

  /** When no byte has come for this long, the open requests also go by way of other nodes. */
  private static final int SILENCE_MILLIS = 1500;

  /** Gets each task's blocks from a node, asking {@code via} for them. */
  interface Carrier {
    List<List<Block>> get(
        String node, String via, Transfer transfer, PartitionSet into, Runnable onBytes)
        throws IOException;
  }

  private record Request(String node, Transfer transfer) {}

  /** A detour that failed has no blocks. */
  private record Answer(Request request, String via, List<List<Block>> blocks) {}

  private final String self;
  private final String run;
  private final Input input;
  private final PartitionSet into;
  private final Carrier carrier;
  private final Map<Integer, List<Block>> blocksOfTask = new TreeMap<>();
  private volatile boolean heard;

  Gathering(String self, String run, Input input, PartitionSet into, Carrier carrier) {
    this.self = self;
    this.run = run;
    this.input = input;
    this.into = into;
    this.carrier = carrier;
  }

  /** Fetches what is missing, with one request to each node, and hands over the whole input. */
  PartitionSet complete(Sources sources) {
    List<Request> requests = missing(sources);
    if (requests.size() == 1) {
      keep(ask(requests.getFirst()));
    } else {
      try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
        try {
          askAll(new ArrayDeque<>(requests), new ExecutorCompletionService<>(pool));
        } catch (InterruptedException e) {
          throw Failure.interrupted(e);
        } finally {
          pool.shutdownNow();
        }
      }
    }
    blocksOfTask.values().forEach(into::addAll);
    return into;
  }

  /** Frees what has arrived. */
  void abandon() {
    into.close();
  }

  /** Starts at this node's own position, so that readers do not all ask the same node at once. */
  private List<Request> missing(Sources sources) {
    List<String> nodes = sources.nodes();
    List<IntArrayList> tasksOfNode = nodes.stream().map(_ -> new IntArrayList()).toList();
    for (int i = 0; i < sources.nodeOfTask().length; i++) {
      if (!blocksOfTask.containsKey(input.firstTask() + i)) {
        tasksOfNode.get(sources.nodeOfTask()[i]).add(input.firstTask() + i);
      }
    }
    List<Request> requests = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      int[] tasks = tasksOfNode.get(node).toIntArray();
      requests.add(
          new Request(
              nodes.get(node),
              new Transfer(
                  run, input.stage(), tasks, input.firstPartition(), input.endPartition())));
    }
    Collections.rotate(requests, nodes.contains(self) ? -nodes.indexOf(self) : self.hashCode());
    requests.removeIf(request -> request.transfer.tasks().length == 0);
    return requests;
  }

  private void askAll(ArrayDeque<Request> unsent, CompletionService<Answer> answers)
      throws InterruptedException {
    Map<Request, Future<Answer>> open = new HashMap<>();
    Map<Request, Future<Answer>> detours = new HashMap<>();
    ArrayDeque<String> answered = new ArrayDeque<>();
    while (!unsent.isEmpty() || !open.isEmpty()) {
      while (!unsent.isEmpty() && open.size() - detours.size() < AT_ONCE) {
        Request request = unsent.remove();
        open.put(request, answers.submit(() -> ask(request)));
      }
      heard = false;
      Future<Answer> done = answers.poll(SILENCE_MILLIS, TimeUnit.MILLISECONDS);
      if (done == null) {
        for (Request request : open.keySet()) {
          if (!heard && !answered.isEmpty() && !detours.containsKey(request)) {
            String via = answered.pop();
            detours.put(request, answers.submit(() -> detour(request, via)));
          }
        }
      } else if (!done.isCancelled()) {
        Answer answer = Waits.result(done);
        Future<Answer> direct = answer.blocks.isEmpty() ? null : open.remove(answer.request);
        if (direct != null) {
          keep(answer);
          direct.cancel(true);
          Future<Answer> detour = detours.remove(answer.request);
          if (detour != null) {
            detour.cancel(true);
          }
          if (!answer.via.equals(self)) {
            answered.push(answer.via);
          }
        }
      }
    }
  }

  private void keep(Answer answer) {
    int[] tasks = answer.request.transfer.tasks();
    for (int i = 0; i < tasks.length; i++) {
      blocksOfTask.put(tasks[i], answer.blocks.get(i));
    }
  }

  private Answer ask(Request request) {
    for (int tried = 1; ; tried++) {
      try {
        return get(request, request.node);
      } catch (IOException | Failure e) {
        if (Thread.currentThread().isInterrupted()) {
          throw Failure.notNow("interrupted");
        }
        if (tried == TRIES) {
          throw new PartitionsLost(request.node, e);
        }
      }
    }
  }

  private Answer detour(Request request, String via) {
    try {
      return get(request, via);
    } catch (IOException | Failure e) {
      return new Answer(request, via, List.of());
    }
  }

  private Answer get(Request request, String via) throws IOException {
    return new Answer(
        request, via, carrier.get(request.node, via, request.transfer, into, () -> heard = true));
  }
}
