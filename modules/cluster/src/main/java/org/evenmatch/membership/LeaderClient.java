package org.evenmatch.membership;

import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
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
   * @param seeds the sender's, if it knows of a move: to its seeds, and to callers that know of
   *     none
   */
  record LeaderHint(
      Hello hello, LeaderRef leader, Ancestry ancestry, String address, Set<String> seeds) {}

  static final Operation<LeaderHint, LeaderHint> LOCATE =
      new Operation<>("leader.locate", LeaderHint.class, LeaderHint.class);

  /** The same, but answered at once. */
  private static final Operation<LeaderHint, LeaderHint> ANNOUNCE =
      new Operation<>("leader.announce", LeaderHint.class, LeaderHint.class);

  /** Bytes that are sent back as they came. */
  record Echo(byte[] padding) {}

  private static final Operation<Echo, Echo> ECHO =
      new Operation<>("cluster.echo", Echo.class, Echo.class);

  /** More than a jumbo frame, and less than TCP sends without waiting. */
  private static final int ECHO_BYTES = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderClient.class);
  private static final Duration HOLD = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofSeconds(10);

  /** Long, because giving up on a busy node costs it another TLS handshake. */
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Enough for all members of a large cluster. */
  private static final int SEEKERS_KEPT = 4096;

  private final Rpc rpc;
  private final DataFolder folder;
  private final ReleaseCheck releases;
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private final Set<CompletableFuture<?>> waiting =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final SequencedSet<String> seekers = new LinkedHashSet<>();
  private volatile String self = "";
  private volatile Seeds seeds = new Seeds("", List.of());
  private volatile String refusal = "";
  private volatile LeaderRef known = LeaderRef.NONE;
  private volatile LeaderRoute route = LeaderRoute.DIRECT;
  private volatile long heardAt = System.nanoTime();

  public LeaderClient(Rpc rpc, DataFolder folder) {
    this.rpc = rpc;
    this.folder = folder;
    releases = new ReleaseCheck(rpc, folder, this::known);
    rpc.serve(
        LOCATE,
        theirs -> {
          noteSeeker(theirs);
          return locate(theirs, HOLD);
        });
    rpc.serve(ANNOUNCE, theirs -> locate(theirs, Duration.ZERO));
    rpc.serve(ECHO, echo -> echo);
  }

  /** The addresses with which a call hangs or has broken. */
  Set<String> takeTroubled() {
    return rpc.takeTroubled();
  }

  /** Whether packets of the largest size reach a node and come back. */
  boolean echo(String address, Duration timeout) {
    try {
      rpc.call(address, ECHO, new Echo(new byte[ECHO_BYTES]), timeout);
      return true;
    } catch (Failure e) {
      return false;
    }
  }

  void settings(String address, List<String> seedAddresses) {
    self = address;
    seeds = new Seeds(address, seedAddresses);
  }

  /** The members that last asked here for a leader. No log may have their present addresses. */
  public synchronized List<String> seekers() {
    return List.copyOf(seekers);
  }

  private synchronized void noteSeeker(LeaderHint caller) {
    if (caller.hello().equals(folder.hello())) {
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
    long start = System.nanoTime();
    AtomicReference<LeaderRef> tried = new AtomicReference<>(known);
    return Retry.call(
        timeout,
        () ->
            callOnce(
                tried.updateAndGet(_ -> known),
                operation,
                request,
                timeout.minus(Threads.since(start))),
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
      return Threads.get(answer);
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
   * @param onStranger told if the node has a leader, but of another cluster or release
   */
  void ask(String address, Consumer<Failure> onStranger) {
    trade(LOCATE, address, onStranger, () -> {});
  }

  /** Tells a node who leads, in the same way. It has not answered if it follows another history. */
  public void announce(String address, Runnable onAnswer) {
    trade(ANNOUNCE, address, _ -> {}, onAnswer);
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
              LeaderHint mine = hint(seeds.addresses().contains(address) ? 0 : Long.MAX_VALUE);
              LeaderHint theirs = rpc.call(address, operation, mine, TIMEOUT);
              seeds.note(address, theirs);
              boolean agreed = hear(theirs, address, onStranger);
              heardAt = System.nanoTime();
              if (agreed) {
                onAnswer.run();
              }
            } catch (Failure e) {
              LOG.debug("no news from {}: {}", address, e.getMessage());
              if (known.equals(LeaderRef.NONE) || ReleaseCheck.isUnserved(e, operation)) {
                releases.ask(address, onStranger);
              }
            } finally {
              asking.remove(address);
            }
          });
    }
  }

  /** Names both versions, if a call failed because that node runs another release. */
  public Optional<String> otherRelease(String address, Operation<?, ?> call, Failure failure) {
    return ReleaseCheck.isUnserved(failure, call) ? releases.mismatch(address) : Optional.empty();
  }

  /** Whether a call of {@link #ask} is open. */
  boolean awaitsNews() {
    return !asking.isEmpty();
  }

  /** Whether a call of {@link #ask} has been answered lately. */
  boolean heardWithin(Duration time) {
    return !Threads.passed(time, heardAt);
  }

  private LeaderHint locate(LeaderHint theirs, Duration hold) {
    hear(theirs, "a caller", stranger -> LOG.debug("{}", stranger.getMessage()));
    if (theirs.hello().equals(folder.hello()) || known.equals(LeaderRef.NONE)) {
      awaitNewer(theirs.leader(), hold);
    }
    return hint(theirs.ancestry().moved());
  }

  /** Returns false if the hint names a leader that this node must not follow. */
  private boolean hear(LeaderHint hint, String source, Consumer<Failure> onStranger) {
    if (hint.leader().equals(LeaderRef.NONE)) {
      return true;
    }
    try {
      folder.check(hint.hello(), source);
      if (!follow(hint, source)) {
        return false;
      }
      folder.adopt(hint.hello(), source);
      learn(hint.leader());
      return true;
    } catch (Failure stranger) {
      onStranger.accept(stranger);
      return false;
    }
  }

  private boolean follow(LeaderHint hint, String source) {
    boolean isNew = folder.hello().cluster().isEmpty();
    boolean seeded =
        hint.ancestry().moved() > folder.ancestry().get().moved()
            && seeds.leadTo(hint, source, isNew, () -> pollSeeds(hint.leader()));
    try {
      folder.ancestry().follow(hint.ancestry(), seeded);
      return true;
    } catch (Failure refused) {
      // A node that is only behind learns of the later leader from this one.
      boolean behind = folder.ancestry().get().succeeds(hint.ancestry());
      if (!behind && !refused.getMessage().equals(refusal)) {
        refusal = refused.getMessage();
        LOG.warn("this node does not follow {}: {}", hint.leader().address(), refusal);
      }
      return false;
    }
  }

  private SeedPoll.Result pollSeeds(LeaderRef leader) {
    SeedPoll poll = new SeedPoll(leader.generation(), seeds.addresses());
    try {
      return rpc.call(leader.address(), SeedPoll.OPERATION, poll, POLL);
    } catch (Failure e) {
      LOG.debug("no word on the seeds from {}: {}", leader.address(), e.getMessage());
      return SeedPoll.Result.NONE;
    }
  }

  /** A leader is passed on only with its own ancestry, and seeds only for a move after this one. */
  private LeaderHint hint(long moved) {
    LeaderRef leader = known;
    Ancestry ancestry = folder.ancestry().get();
    boolean outdated = ancestry.last().generation() > leader.generation();
    return new LeaderHint(
        folder.hello(),
        outdated ? LeaderRef.NONE : leader,
        ancestry,
        self,
        ancestry.moved() > moved ? seeds.addresses() : Set.of());
  }
}
