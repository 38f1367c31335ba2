package org.evenmatch.service.follow;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.evenmatch.base.Failure;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.service.Entities;
import org.evenmatch.service.catalogue.Publisher;
import org.evenmatch.store.FileStore;
import org.jspecify.annotations.Nullable;

/** The leader's duty to carry out the standing orders, with a {@link Lane} for each live rules. */
public final class Follower {
  /** What the lanes call. */
  public record Services(
      Cluster cluster, FileStore files, RunClient runs, Entities entities, Publisher publisher) {}

  private record Live(String dataset, StandingOrder.Rules rules) {}

  private volatile @Nullable StateWatch current;

  private Follower() {}

  public static void start(Rpc rpc, Services services) {
    Follower follower = new Follower();
    rpc.serveAsync(Orders.AWAIT, follower::await);
    services.cluster.whileLeading("orders", term -> follower.lead(term, services));
  }

  private CompletableFuture<Boolean> await(Orders.Wait wait) {
    StateWatch watch = current;
    if (watch == null) {
      throw Failure.notNow("this node does not lead");
    }
    return watch
        .when(state -> wait.isOver(wait.query().read(state)))
        .completeOnTimeout(false, wait.millis(), TimeUnit.MILLISECONDS);
  }

  private void lead(Leadership term, Services services) {
    Map<Live, Thread> lanes = new HashMap<>();
    Map<String, ReadWriteLock> turns = new HashMap<>();
    StateWatch watch = new StateWatch(term);
    current = watch;
    try {
      while (!Thread.currentThread().isInterrupted()) {
        Set<Live> live = term.read(Follower::live);
        for (Live gone : List.copyOf(lanes.keySet())) {
          if (!live.contains(gone)) {
            Objects.requireNonNull(lanes.remove(gone)).interrupt();
          }
        }
        turns.keySet().removeIf(name -> live.stream().noneMatch(it -> it.dataset.equals(name)));
        for (Live each : live) {
          ReadWriteLock turn =
              turns.computeIfAbsent(each.dataset, _ -> new ReentrantReadWriteLock(true));
          if (!lanes.containsKey(each)) {
            Lane lane = new Lane(services, watch, each.dataset, each.rules, turn);
            Thread thread = watch.newThread("follow-" + each.dataset, lane);
            lanes.put(each, thread);
            thread.start();
          }
        }
        watch.step();
      }
    } finally {
      current = null;
      lanes.values().forEach(Thread::interrupt);
      watch.close();
    }
  }

  private static Set<Live> live(ClusterState state) {
    Set<Live> live = new HashSet<>();
    state
        .orders()
        .all()
        .forEach((name, order) -> order.live().forEach(rules -> live.add(new Live(name, rules))));
    return live;
  }
}
