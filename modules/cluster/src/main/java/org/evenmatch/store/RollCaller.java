package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.StoreOperations.Inspect;

/**
 * Asks many nodes whether they have some files, and gives each one's answer as it comes. In a large
 * cluster, delegates put the questions. A slow node or delegate delays the others only briefly.
 */
final class RollCaller {
  /** Past this many nodes, the asking is shared out, so that no node calls the whole cluster. */
  static final int DIRECT_NODES = 48;

  static final int DELEGATES = 32;

  private static final Duration DELEGATE_LIMIT = ReplicaInspector.GLANCE.plusSeconds(1);

  /** The delegate is an address. */
  private record Share(String delegate, List<Inspect> questions) {}

  private final StoreNodes nodes;
  private final Rpc rpc;
  private final ReplicaInspector inspector;
  private final Duration hedge;

  /** The nodes of a share that takes longer than {@code hedge} are also asked one by one. */
  RollCaller(StoreNodes nodes, Rpc rpc, ReplicaInspector inspector, Duration hedge) {
    this.nodes = nodes;
    this.rpc = rpc;
    this.inspector = inspector;
    this.hedge = hedge;
  }

  /** How long a silent node can delay another's answer, among so many. */
  Duration delay(int questions) {
    return questions <= DIRECT_NODES ? Duration.ZERO : hedge;
  }

  /** By node, whether it has all the files that it is asked for. Each ends in a few seconds. */
  Map<String, CompletableFuture<Boolean>> ask(List<Inspect> questions) {
    Map<String, CompletableFuture<Boolean>> answers = new HashMap<>();
    questions.forEach(question -> answers.put(question.node(), new CompletableFuture<>()));
    List<Inspect> shared = new ArrayList<>();
    for (Inspect question : questions) {
      if (questions.size() > DIRECT_NODES && nodes.isTrusted(question.node())) {
        shared.add(question);
      } else {
        settle(answers, question, () -> inspector.vouches(question));
      }
    }
    List<Share> shares = shares(shared);
    shares.forEach(share -> Thread.startVirtualThread(() -> ask(share, shares, answers)));
    return answers;
  }

  /** A node's relay is the neighbour of both ends, so as its delegate it adds no hop. */
  private List<Share> shares(List<Inspect> questions) {
    Map<String, List<Inspect>> byRelay = new TreeMap<>();
    for (Inspect question : questions) {
      String relay = rpc.relaysTo(address(question)).stream().findFirst().orElse("");
      byRelay.computeIfAbsent(relay, _ -> new ArrayList<>()).add(question);
    }
    List<Share> shares = new ArrayList<>();
    Objects.requireNonNullElse(byRelay.remove(""), List.<Inspect>of()).stream()
        .sorted(Comparator.comparing(this::address))
        .gather(Gatherers.windowFixed(Math.max(1, Math.ceilDiv(questions.size(), DELEGATES))))
        .forEach(some -> shares.add(new Share(address(some.getFirst()), some)));
    byRelay.forEach((relay, some) -> shares.add(new Share(relay, some)));
    return shares;
  }

  private void ask(Share share, List<Share> all, Map<String, CompletableFuture<Boolean>> answers) {
    FutureTask<List<String>> call =
        new FutureTask<>(
            () -> {
              List<String> vouching = through(share.delegate, share.questions);
              vouching.forEach(node -> Objects.requireNonNull(answers.get(node)).complete(true));
              return vouching;
            });
    Thread.startVirtualThread(call);
    if (Threads.await(call, hedge) && call.state() == Future.State.SUCCESS) {
      share.questions.forEach(it -> Objects.requireNonNull(answers.get(it.node())).complete(false));
      return;
    }
    // The delegate may be the silent one, and also the relay of a plain call.
    List<Share> others =
        all.stream().filter(other -> !other.delegate.equals(share.delegate)).toList();
    for (Inspect question : share.questions) {
      String delegate =
          others.isEmpty()
              ? share.delegate
              : others.get(Math.floorMod(question.node().hashCode(), others.size())).delegate;
      settle(
          answers,
          question,
          () -> detour(delegate, question) || Waits.result(call).contains(question.node()));
    }
  }

  private boolean detour(String delegate, Inspect question) {
    try {
      return !through(delegate, List.of(question)).isEmpty();
    } catch (Failure _) {
      return inspector.vouches(question);
    }
  }

  private List<String> through(String delegate, List<Inspect> questions) {
    StoreOperations.RollCall call = new StoreOperations.RollCall(questions);
    return rpc.call(delegate, StoreOperations.ROLL_CALL, call, DELEGATE_LIMIT).names();
  }

  private static void settle(
      Map<String, CompletableFuture<Boolean>> answers, Inspect question, Supplier<Boolean> call) {
    var _ =
        CompletableFuture.supplyAsync(call, Thread::startVirtualThread)
            .exceptionally(_ -> false)
            .thenAccept(Objects.requireNonNull(answers.get(question.node()))::complete);
  }

  private String address(Inspect question) {
    return nodes.address(question.node());
  }
}
