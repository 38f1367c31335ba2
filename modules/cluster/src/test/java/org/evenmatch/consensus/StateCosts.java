package org.evenmatch.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.durability.AssessSurvival;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.file.CompareCopies;
import org.evenmatch.metadata.file.FindKeptFiles;
import org.evenmatch.metadata.file.ListWeakPlacements;
import org.evenmatch.store.Copysets;
import org.evenmatch.store.ReplicationPlanner;
import org.evenmatch.store.ReplicationPlanner.Order;
import org.evenmatch.store.ReplicationPlanner.Pending;

/**
 * Prints what the leader's duties cost on a {@link LargeState}, and for how long each keeps the
 * state's lock from the log and from look-ups. It takes the numbers of nodes and of files.
 */
public final class StateCosts {
  private final LockedState state = new LockedState();

  private StateCosts() {}

  public static void main(String[] args) {
    new StateCosts().print(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
  }

  private void print(int nodes, int files) {
    state.restore(Wire.encode(ClusterState.tolerating(2)));
    LargeState large = state.read(empty -> new LargeState(empty, nodes, files));
    System.gc();
    long heap = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    byte[] snapshot = state.encode();
    System.out.printf(
        "heap %d MB, plain %d MB, compressed %d MB%n",
        heap >> 20, state.read(Wire::encode).length >> 20, snapshot.length >> 20);
    time("a checkpoint or snapshot", state::encode);
    time("a new leader's first load", () -> new StateLimit(state).admit(true, 1));
    time("a new voter's start", () -> new LockedState().restore(new FrameParts(List.of(snapshot))));

    List<Peer> all = large.peers;
    Map<String, String> boots = boots(all);
    query("an audit", new CompareCopies(all.getLast().member().id(), 0));
    query("the status", new AssessSurvival(boots, new Cluster.Votes(5, List.of())));
    query("a commit's check", new ListWeakPlacements(boots, Set.of()));
    read("releasing a batch", now -> now.datasets().releaseUnneeded(Set.of("a.a"), now.files()));
    Copysets copysets = new Copysets(List.of()).updated(all);
    Function<List<Peer>, Function<ClusterState, ReplicationPlanner>> planner =
        peers -> now -> new ReplicationPlanner(now.files().locations(), peers, copysets);
    read("a survey for moves", planner.apply(all).andThen(it -> it.balance(Pending.NONE)));

    List<Peer> lost = List.of(all.get(nodes / 2), all.getLast());
    List<Peer> after = all.stream().map(it -> it.with(!lost.contains(it), it.departure())).toList();
    List<List<String>> weak =
        state.read(new ListWeakPlacements(boots(after), Set.of())::read).placements().stream()
            .map(ListWeakPlacements.Weak::holders)
            .toList();
    query(
        "a commit's files after two losses",
        new FindKeptFiles(weak, Set.copyOf(large.kept), List.of(LargeState.PIN)));
    Supplier<List<Order>> healing =
        () -> {
          ReplicationPlanner plan = state.read(planner.apply(after));
          return plan.hurry(state.read(_ -> plan.unsettled()), Set.of(), _ -> true, Pending.NONE);
        };
    time("a plan of healing", () -> healing.get().forEach(_ -> {}));
    List<Order> orders = healing.get();
    share("fetch", orders, (order, _) -> order.node());
    share("send", orders, (_, file) -> file.holders().getFirst());
  }

  private static void share(
      String verb, List<Order> orders, BiFunction<Order, FileRef, String> by) {
    Map<String, Long> bytes = new HashMap<>();
    for (Order order : orders) {
      order
          .files()
          .forEach(file -> bytes.merge(by.apply(order, file), (long) file.size(), Long::sum));
    }
    LongSummaryStatistics each =
        bytes.values().stream().mapToLong(it -> it >> 20).summaryStatistics();
    System.out.printf(
        "%d nodes %s %d MB, and one at most %d%n",
        each.getCount(), verb, each.getSum(), each.getMax());
  }

  private static Map<String, String> boots(List<Peer> peers) {
    return peers.stream()
        .filter(Peer::up)
        .collect(Collectors.toMap(peer -> peer.member().id(), Peer::boot));
  }

  private void query(String name, Query<?> query) {
    read(name, now -> Wire.encode(query.read(now)));
  }

  private void read(String name, Function<ClusterState, ?> duty) {
    time(name, () -> state.read(duty));
  }

  /** Runs a duty five times, while another thread keeps asking for the lock. */
  private void time(String name, Runnable duty) {
    StringBuilder line = new StringBuilder("%-36s".formatted(name + ", ms (locked)"));
    for (int run = 0; run < 5; run++) {
      long start = System.nanoTime();
      long longest = 0;
      CompletableFuture<Void> done = CompletableFuture.runAsync(duty);
      for (; !done.isDone(); LockSupport.parkNanos(100_000)) {
        long asked = System.nanoTime();
        state.read(ClusterState::members);
        longest = Math.max(longest, System.nanoTime() - asked);
      }
      done.join();
      line.append(" %6.0f (%.0f)".formatted((System.nanoTime() - start) / 1e6, longest / 1e6));
    }
    System.out.println(line);
  }
}
