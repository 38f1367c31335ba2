package org.evenmatch.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.Refusals;
import org.evenmatch.metadata.legacy.JoinMember;
import org.evenmatch.metadata.member.DefaultDatasets;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/**
 * Several in-process views of one {@link ClusterState}. Commands, queries and answers pass through
 * {@link Wire}. The first node added leads until {@link #setLeader} says otherwise.
 */
public final class FakeCluster implements AutoCloseable {
  /** Runs on a thread that has just been given the peers. */
  public volatile Runnable afterPeers = () -> {};

  /** Whether the first try of a command that is made anew for each try gets lost. */
  public volatile boolean losesFirstTries;

  /** The ids of the nodes that have a copy of the state. */
  public final Set<String> voters = ConcurrentHashMap.newKeySet();

  private final int tolerate;
  private final Map<String, View> views = new TreeMap<>();
  private ClusterState state;
  private boolean full;
  private volatile List<Cluster.Peer> peers = List.of();
  private volatile @Nullable Term term;

  public FakeCluster(int tolerate) {
    this.tolerate = tolerate;
    this.state = ClusterState.tolerating(tolerate);
  }

  /** Adds a node whose id and name are {@code id}, and which makes no calls to the leader. */
  public Cluster add(String id) {
    return add(new Member(id, id, id + ":1", "", 1, 1L << 30), null);
  }

  /** Adds a node whose id and name are {@code id}. It calls the leader through {@code rpc}. */
  public Cluster add(String id, String address, Rpc rpc) {
    return add(new Member(id, id, address, "", 1, 1L << 30), rpc);
  }

  /** Adds a member. Adding its id again restarts it, and adding its name again wipes it. */
  public synchronized Cluster add(Member member, @Nullable Rpc rpc) {
    View view = new View(member, rpc);
    views.put(member.id(), view);
    submit(new JoinMember(member));
    if (term == null || term.view.member.id().equals(member.id())) {
      setLeader(member.id());
    }
    return view;
  }

  /** Changes what all views say about a node. It does not stop the node or move the lead. */
  public synchronized void setUp(String id, boolean up) {
    views.get(id).up = up;
    refresh();
  }

  public synchronized void setSlow(String id, @Nullable Slowness slow) {
    views.get(id).slow = slow;
    refresh();
  }

  public synchronized void setFreeBytes(String id, long freeBytes) {
    views.get(id).freeBytes = freeBytes;
    refresh();
  }

  public synchronized void setDiskFails(String id, boolean fails) {
    views.get(id).diskFails = fails;
  }

  /** From now on, refuses what a leader refuses when the state is at its limit. */
  public synchronized void fill() {
    full = true;
  }

  /** Ends the current term, restores the state from a snapshot and starts the node's duties. */
  public synchronized void setLeader(String id) {
    close();
    state = Wire.decode(Wire.encode(state), ClusterState.class);
    Term next = new Term(views.get(id));
    term = next;
    next.view.duties.forEach(next::start);
  }

  public String leader() {
    return term.view.member.id();
  }

  public synchronized <R> R read(Function<ClusterState, R> reader) {
    return reader.apply(state);
  }

  public synchronized <R> R submit(Command<R> command) {
    long version = state.members().version();
    Command<?> logged = Wire.decode(Wire.encode(command), Command.class);
    if (full && logged.grows()) {
      throw Refusals.full("is over the limit");
    }
    R answer = Wire.decode(Wire.encode(logged.apply(state)), command.answerType());
    DefaultDatasets.settle(state);
    if (state.members().version() != version) {
      refresh();
    }
    if (term != null) {
      term.listeners.forEach(Runnable::run);
    }
    return answer;
  }

  public synchronized <R> R query(Query<R> query) {
    Query<?> sent = Wire.decode(Wire.encode(query), Query.class);
    return Wire.decode(Wire.encode(sent.read(state)), query.answerType());
  }

  /** Interrupts the leader's duties. */
  @Override
  public synchronized void close() {
    if (term != null) {
      term.ended = true;
      term.threads.forEach(Thread::interrupt);
    }
  }

  private void refresh() {
    peers =
        views.values().stream()
            .filter(view -> state.members().contains(view.member.id()))
            .map(View::describe)
            .sorted(Comparator.comparing(peer -> peer.member().name()))
            .toList();
  }

  private final class Term implements Leadership {
    final View view;
    final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    final List<Thread> threads = new ArrayList<>();
    boolean ended;

    Term(View view) {
      this.view = view;
    }

    void start(String name, Consumer<Leadership> duty) {
      threads.add(Thread.ofPlatform().daemon().name(name).start(() -> duty.accept(this)));
    }

    @Override
    public <R> CompletableFuture<R> propose(Command<R> command) {
      synchronized (FakeCluster.this) {
        if (ended) {
          return CompletableFuture.failedFuture(Failure.notNow("no longer the leader"));
        }
        try {
          return CompletableFuture.completedFuture(submit(command));
        } catch (Failure refusal) {
          return CompletableFuture.failedFuture(refusal);
        }
      }
    }

    @Override
    public <R> R read(Function<ClusterState, R> reader) {
      return FakeCluster.this.read(reader);
    }

    @Override
    public void onChange(Runnable listener) {
      listeners.add(listener);
    }
  }

  private final class View implements Cluster, Metadata {
    final Member member;
    final @Nullable Rpc rpc;
    final String boot = UUID.randomUUID().toString();
    final Map<String, Consumer<Leadership>> duties = new LinkedHashMap<>();
    boolean up = true;
    @Nullable Slowness slow;
    volatile boolean diskFails;
    long freeBytes = 1L << 40;

    View(Member member, @Nullable Rpc rpc) {
      this.member = member;
      this.rpc = rpc;
    }

    Peer describe() {
      return new Peer(
          member,
          boot,
          up,
          false,
          state.members().draining(member.id()),
          freeBytes,
          null,
          slow,
          Departure.NONE);
    }

    @Override
    public Peer self() {
      return read(_ -> describe());
    }

    @Override
    public List<Peer> peers() {
      List<Peer> now = peers;
      afterPeers.run();
      return now;
    }

    @Override
    public Optional<Peer> peer(String id) {
      return peers.stream().filter(peer -> peer.member().id().equals(id)).findAny();
    }

    @Override
    public Optional<Peer> leader() {
      return peer(FakeCluster.this.leader());
    }

    @Override
    public Votes votes() {
      int seats = 2 * tolerate + 1;
      return new Votes(
          seats,
          storage().stream().filter(Peer::up).limit(seats).map(it -> it.member().name()).toList());
    }

    @Override
    public String id() {
      return "c1";
    }

    @Override
    public int tolerate() {
      return tolerate;
    }

    @Override
    public void requireFolder() {
      requireDisk();
    }

    @Override
    public void requireDisk() {
      if (diskFails) {
        throw Failure.notNow("its disk fails");
      }
    }

    @Override
    public Optional<StateReader> voterState() {
      return voters.contains(member.id()) ? Optional.of(FakeCluster.this::read) : Optional.empty();
    }

    @Override
    public Metadata metadata() {
      return this;
    }

    @Override
    public <R> R submit(Command<R> command) {
      return FakeCluster.this.submit(command);
    }

    @Override
    public <R> R submit(Command<R> command, Supplier<Command<R>> again) {
      return submit(losesFirstTries ? again.get() : command);
    }

    @Override
    public <R> R query(Query<R> query) {
      return FakeCluster.this.query(query);
    }

    @Override
    public <Q, A> A callLeader(Operation<Q, A> operation, Q request, Duration timeout) {
      long deadline = System.nanoTime() + timeout.toNanos();
      while (true) {
        try {
          return rpc.call(term.view.member.address(), operation, request, timeout);
        } catch (Failure failure) {
          if (failure.kind() != Failure.Kind.NOT_NOW
              || System.nanoTime() > deadline
              || Thread.currentThread().isInterrupted()) {
            throw failure;
          }
          LockSupport.parkNanos(10_000_000);
        }
      }
    }

    @Override
    public void whileLeading(String name, Consumer<Leadership> duty) {
      synchronized (FakeCluster.this) {
        duties.put(name, duty);
        if (term.view.equals(this) && !term.ended) {
          term.start(name, duty);
        }
      }
    }
  }
}
