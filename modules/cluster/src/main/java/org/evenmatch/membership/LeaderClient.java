package org.evenmatch.membership;

import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.rpc.Gateway;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows the newest leader that this node has heard of, looks for a newer one, and calls it. */
public final class LeaderClient {
  /**
   * Two nodes tell each other the leader that they know. The answer waits briefly for news.
   *
   * @param address where the sender can be called
   */
  record LeaderHint(Hello hello, LeaderRef leader, Ancestry ancestry, String address) {}

  static final Operation<LeaderHint, LeaderHint> LOCATE =
      new Operation<>("leader.locate", LeaderHint.class, LeaderHint.class).underAnyAddress();

  /** The same, but answered at once. */
  private static final Operation<LeaderHint, LeaderHint> ANNOUNCE =
      new Operation<>("leader.announce", LeaderHint.class, LeaderHint.class).underAnyAddress();

  /**
   * The same, to one of the caller's seeds. A node without a cluster heeds no other call: seeds are
   * the operator's word, while a restored copy's log holds the addresses of its original.
   */
  private static final Operation<LeaderHint, LeaderHint> INVITE =
      new Operation<>("leader.invite", LeaderHint.class, LeaderHint.class).underAnyAddress();

  /** Bytes that are sent back as they came. */
  record Echo(byte[] padding) {}

  private static final Operation<Echo, Echo> ECHO =
      new Operation<>("cluster.echo", Echo.class, Echo.class);

  /** More than a jumbo frame, and less than TCP sends without waiting. */
  private static final int ECHO_BYTES = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderClient.class);
  private static final Duration HOLD = Duration.ofSeconds(1);

  /** Long, because giving up on a busy node costs it another TLS handshake. */
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A node without a leader asks each of its seeds well within this time. */
  private static final Duration LEFT_BEHIND_KEPT = Duration.ofMinutes(1);

  /** Enough for all members of a large cluster. */
  private static final int SEEKERS_KEPT = 4096;

  private final Rpc rpc;
  private final DataFolder folder;
  private final SeedCheck seedCheck;
  private final Set<String> warnedOf = ConcurrentHashMap.newKeySet();
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private final Set<CompletableFuture<?>> waiting =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final SequencedSet<String> seekers = new LinkedHashSet<>();
  private final Map<String, Long> leftBehind = new ConcurrentHashMap<>();
  private volatile String self = "";
  private volatile List<String> seeds = List.of();

  /** The latest word from a cluster whose recovery this node had missed. */
  private volatile Optional<LeaderHint> successor = Optional.empty();

  private volatile String refusal = "";
  private volatile LeaderRef known = LeaderRef.NONE;
  private volatile LeaderRoute route = LeaderRoute.DIRECT;
  private volatile long heardAt = System.nanoTime();

  public LeaderClient(Rpc rpc, DataFolder folder) {
    this.rpc = rpc;
    this.folder = folder;
    seedCheck = new SeedCheck(rpc, folder);
    rpc.serve(
        LOCATE,
        theirs -> {
          noteSeeker(theirs);
          return locate(theirs, HOLD, false);
        });
    rpc.serve(ANNOUNCE, theirs -> locate(theirs, Duration.ZERO, false));
    rpc.serve(INVITE, theirs -> locate(theirs, Duration.ZERO, true));
    rpc.serve(ECHO, echo -> echo);
  }

  /** The addresses with which a call hangs or has broken. */
  Set<String> takeTroubled() {
    return rpc.takeTroubled();
  }

  /** Whether packets of the largest size reach a node and come back. */
  public boolean echo(String address, Duration timeout) {
    try {
      rpc.call(address, ECHO, new Echo(new byte[ECHO_BYTES]), timeout);
      return true;
    } catch (Failure e) {
      return false;
    }
  }

  static boolean tradesHints(String operation) {
    return List.of(LOCATE.name(), ANNOUNCE.name(), INVITE.name()).contains(operation);
  }

  void setAddresses(String own, List<String> seedAddresses) {
    self = own;
    seeds = seedAddresses;
    seedCheck.noteSeeds(seedAddresses);
  }

  SeedCheck seedCheck() {
    return seedCheck;
  }

  /** The members that last asked here for a leader. No log may have their present addresses. */
  public synchronized List<String> seekers() {
    return List.copyOf(seekers);
  }

  private synchronized void noteSeeker(LeaderHint caller) {
    if (caller.hello().isOfSameCluster(folder.hello())) {
      seekers.addFirst(caller.address());
      if (seekers.size() > SEEKERS_KEPT) {
        seekers.removeLast();
      }
    }
  }

  /** Why this node does not follow a leader that it has heard of since its last one, or empty. */
  String refusal() {
    return refusal;
  }

  /** Whether this node has heard of a recovery that it has missed, and can still be taken into. */
  public boolean missedRecovery() {
    return successor.filter(this::isMissed).isPresent();
  }

  /** The nodes lately heard from whose cluster this one has replaced. They need not be members. */
  public List<String> leftBehind() {
    leftBehind.values().removeIf(heard -> Threads.passed(LEFT_BEHIND_KEPT, heard));
    return List.copyOf(leftBehind.keySet());
  }

  private boolean isMissed(LeaderHint hint) {
    return ClusterIds.missed(
        folder.hello().cluster(), folder.ancestry().get(), hint.hello().cluster(), hint.ancestry());
  }

  public LeaderRef known() {
    return known;
  }

  /** Takes note of a leader. If it is newer, calls to the one before are given up. */
  public synchronized void learn(LeaderRef leader) {
    if (leader.after(known)) {
      LOG.info("the leader is {} (term {})", leader.address(), leader.term());
      known = leader;
      refusal = "";
      seekers.clear();
      route = route.renewed();
      giveUpCalls("the leader changed");
    }
  }

  /** Stops calling a leader whose address has passed to another. */
  synchronized void forget(LeaderRef leader) {
    if (known.equals(leader)) {
      known = LeaderRef.NONE;
      giveUpCalls("the leader changed");
    }
  }

  LeaderRoute route() {
    return route;
  }

  /** Changes the way to the leader, and gives up the calls on the old one. */
  synchronized void reroute(UnaryOperator<LeaderRoute> change) {
    Optional<String> before = route.gateway();
    route = change.apply(route);
    if (!route.gateway().equals(before)) {
      LOG.info(
          "calls to the leader go {}", route.gateway().map("through "::concat).orElse("directly"));
      giveUpCalls("the way to the leader changed");
    }
  }

  private void giveUpCalls(String why) {
    waiting.forEach(call -> call.completeExceptionally(Failure.notNow(why)));
  }

  /** Calls the leader, and again after each NOT_NOW failure until the time is up. */
  public <Q, A> A call(Operation<Q, A> operation, Q request, Duration timeout) {
    return callWith(operation, () -> request, timeout);
  }

  /** The same with a request that is made anew for each try. */
  public <Q, A> A callWith(Operation<Q, A> operation, Supplier<Q> requests, Duration timeout) {
    long start = System.nanoTime();
    AtomicReference<LeaderRef> tried = new AtomicReference<>(known);
    return Retry.call(
        timeout,
        () -> {
          Q request = requests.get();
          return callOnce(
              tried.updateAndGet(_ -> known),
              operation,
              request,
              timeout.minus(Threads.since(start)));
        },
        (_, pause) -> awaitNewer(tried.get(), pause));
  }

  /** Calls the leader once, for the effect only. */
  <Q> void tryOnce(Operation<Q, ?> operation, Q request) {
    try {
      callOnce(known, operation, request, TIMEOUT);
    } catch (Failure e) {
      LOG.debug("{} failed: {}", operation.name(), e.getMessage());
    }
  }

  <Q, A> A callOnce(LeaderRef leader, Operation<Q, A> operation, Q request, Duration timeout) {
    return callOnce(leader, operation, request, timeout, Threads::get);
  }

  /** The same, but it also ends on time if the call hangs outside a socket, as in a name server. */
  <Q, A> A callWithin(LeaderRef leader, Operation<Q, A> operation, Q request, Duration timeout) {
    return callOnce(
        leader,
        operation,
        request,
        timeout,
        answer -> {
          // A new connection has the time-out for each of its steps.
          if (!Threads.await(answer, timeout.multipliedBy(2))) {
            throw Failure.notNow("the leader did not answer " + operation.name() + " in time");
          }
          return Threads.get(answer);
        });
  }

  private <Q, A> A callOnce(
      LeaderRef leader,
      Operation<Q, A> operation,
      Q request,
      Duration timeout,
      Function<Future<A>, A> waiter) {
    if (leader.equals(LeaderRef.NONE)) {
      throw Failure.notNow("this node has not found the cluster's leader");
    }
    CompletableFuture<A> answer = new CompletableFuture<>();
    if (!watch(leader, answer)) {
      throw Failure.notNow("the leader changed");
    }
    Optional<String> gateway = route.gateway();
    Thread caller =
        Thread.startVirtualThread(
            () -> {
              try {
                answer.complete(
                    gateway.isEmpty()
                        ? rpc.call(leader.address(), operation, request, timeout)
                        : Gateway.call(
                            rpc, gateway.get(), leader.address(), operation, request, timeout));
              } catch (RuntimeException e) {
                answer.completeExceptionally(e);
              } catch (Error e) {
                answer.completeExceptionally(e);
                throw e;
              }
            });
    try {
      return waiter.apply(answer);
    } finally {
      unwatch(answer);
      // An interrupt closes the connection, and a gateway's is still of use.
      if (gateway.isEmpty()) {
        caller.interrupt();
      }
    }
  }

  void awaitNewer(LeaderRef leader, Duration time) {
    CompletableFuture<Boolean> news = new CompletableFuture<>();
    if (watch(leader, news)) {
      Threads.await(news, time);
      unwatch(news);
    }
  }

  /** Has the future failed when the leader changes, or returns false if it has already. */
  private synchronized boolean watch(LeaderRef leader, CompletableFuture<?> future) {
    return !known.after(leader) && waiting.add(future);
  }

  @SuppressWarnings("UndefinedEquals") // The set compares by identity.
  private synchronized void unwatch(CompletableFuture<?> future) {
    waiting.remove(future);
  }

  /**
   * Trades news of the leader with a node, in the background and one call at a time.
   *
   * @param onStranger told if the node has a leader, but of a cluster unrelated to this one
   */
  void ask(String address, Consumer<Failure> onStranger) {
    trade(LOCATE, address, onStranger, () -> {});
  }

  /** Tells a node who leads, in the same way. It has not answered if it follows another history. */
  public void announce(String address, Runnable onAnswer) {
    trade(seeds.contains(address) ? INVITE : ANNOUNCE, address, _ -> {}, onAnswer);
  }

  private void trade(
      Operation<LeaderHint, LeaderHint> operation,
      String address,
      Consumer<Failure> onStranger,
      Runnable onAnswer) {
    if (asking.add(address)) {
      Thread.startVirtualThread(
          () -> {
            try {
              boolean agreed = hear(rpc.call(address, operation, hint(), TIMEOUT), onStranger);
              heardAt = System.nanoTime();
              if (agreed) {
                onAnswer.run();
              }
            } catch (Failure e) {
              LOG.debug("no news from {}: {}", address, e.getMessage());
              if (e.kind() == Failure.Kind.BAD_INPUT) {
                // It runs another release.
                refuse(address, e.getMessage());
              }
            } finally {
              asking.remove(address);
            }
          });
    }
  }

  /** Whether a call of {@link #ask} is open. */
  boolean awaitsNews() {
    return !asking.isEmpty();
  }

  /** Whether a call of {@link #ask} has been answered lately. */
  boolean heardWithin(Duration time) {
    return !Threads.passed(time, heardAt);
  }

  private LeaderHint locate(LeaderHint theirs, Duration hold, boolean invited) {
    String own = folder.hello().cluster();
    // A caller of an unrelated cluster says nothing about this node's own settings.
    if (own.isEmpty() ? invited : ClusterIds.related(own, theirs.hello().cluster())) {
      hear(theirs, _ -> {});
    }
    if (theirs.hello().isOfSameCluster(folder.hello()) || known.equals(LeaderRef.NONE)) {
      awaitNewer(theirs.leader(), hold);
    }
    return hint();
  }

  /** Returns false if the hint is of another cluster or none, or names a leader that is refused. */
  private boolean hear(LeaderHint hint, Consumer<Failure> onStranger) {
    boolean leaderless = hint.leader().equals(LeaderRef.NONE);
    if (folder.hello().isOfAnotherCluster(hint.hello())) {
      if (ClusterIds.replaces(folder.hello().cluster(), hint.hello().cluster())) {
        leftBehind.put(hint.address(), System.nanoTime());
      } else if (!leaderless) {
        hearStranger(hint, onStranger);
      }
      return false;
    }
    if (leaderless) {
      return !hint.hello().cluster().isEmpty();
    }
    try {
      if (folder.hello().cluster().isEmpty()) {
        seedCheck.require(hint.hello(), seeds.stream().filter(seed -> !seed.equals(self)).toList());
      }
      folder.ancestry().hear(hint.ancestry());
      folder.adopt(hint.hello(), hint.address());
      learn(hint.leader());
      return true;
    } catch (Failure refused) {
      // A node that is only behind learns of the later leader from this one.
      if (folder.hello().cluster().isEmpty()
          || !folder.ancestry().get().succeeds(hint.ancestry())) {
        refuse(hint.leader().address(), refused.getMessage());
      }
      return false;
    }
  }

  private void hearStranger(LeaderHint hint, Consumer<Failure> onStranger) {
    String own = folder.hello().cluster();
    String theirs = hint.hello().cluster();
    String facts =
        "%s belongs to cluster %s, but this node to cluster %s"
            .formatted(hint.address(), theirs, own);
    if (isMissed(hint)) {
      successor = Optional.of(hint);
    } else if (ClusterIds.replaces(theirs, own)) {
      refuse(
          hint.address(),
          facts + ", which has gone on apart from that recovery; " + ClusterIds.KEEP_ONE_SIDE);
    } else if (!ClusterIds.related(theirs, own)) {
      String reason =
          facts
              + "; check the seeds and the data folder. If a restore has left this folder out, stop"
              + " the node and run `evenmatch cluster restore --id ID --data DIR` with the id that"
              + " the restore printed";
      refuse(hint.address(), reason);
      onStranger.accept(Failure.badInput(reason));
    }
  }

  private void refuse(String address, String reason) {
    refusal = reason;
    if (warnedOf.add(reason)) {
      LOG.warn("this node does not follow {}: {}", address, reason);
    }
  }

  /** A leader is passed on only with its own ancestry, and only within its own cluster. */
  private LeaderHint hint() {
    LeaderRef leader = known;
    Ancestry ancestry = folder.ancestry().get();
    Hello hello = folder.hello();
    boolean outdated =
        Math.max(ancestry.last().generation(), ClusterIds.since(hello.cluster()))
            > leader.generation();
    return new LeaderHint(hello, outdated ? LeaderRef.NONE : leader, ancestry, self);
  }
}
