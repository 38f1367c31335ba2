package org.evenmatch.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Supervisor;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.batch.BatchLimit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term as leader. It writes one entry at a time, holding all commands that came meanwhile. */
final class LeaderSession implements Leadership {
  /** The limit on the commands of one entry together. A longer command is compressed. */
  static final int BATCH_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderSession.class);
  private static final int BATCH_COMMANDS = 4096;

  /** A node that has had no answer for so long has hung up. */
  private static final Duration CALLERS_PATIENCE = Duration.ofSeconds(20);

  /** After an entry that so many waited for, more are on their way, and the next waits for them. */
  private static final int CROWD = 3;

  /** An entry costs the leader as much as dozens of commands, so 1,000 members get 30 a second. */
  private static final Duration GAP_PER_MEMBER = Duration.ofNanos(30_000);

  /**
   * An empty command stands for a reader who waits for the next entry.
   *
   * @param plainBytes the command's size before it was compressed
   */
  private record Proposal(
      byte[] command, boolean grows, int plainBytes, CompletableFuture<CommandOutcome> outcome) {}

  private final LockedState state;
  private final StateLimit limit;
  private final CommandBacklog backlog;
  private final Duration patience;
  private final Function<byte[], List<CommandOutcome>> log;
  private final BlockingDeque<Proposal> queue = new LinkedBlockingDeque<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private List<Proposal> inFlight = List.of();
  private boolean ended;

  /** The {@code log} commits an entry, applies it to {@code state} and returns its outcomes. */
  LeaderSession(LockedState state, Function<byte[], List<CommandOutcome>> log) {
    this(state, log, Runtime.getRuntime().maxMemory(), CALLERS_PATIENCE);
  }

  LeaderSession(
      LockedState state, Function<byte[], List<CommandOutcome>> log, long heap, Duration patience) {
    this.backlog = new CommandBacklog(heap);
    this.patience = patience;
    this.state = state;
    this.log = log;
    limit = new StateLimit(state);
    threads.add(Threads.repeat("log-writer", Duration.ZERO, this::writeEntry));
  }

  @Override
  public <R> CompletableFuture<R> propose(Command<R> command) {
    // Callers' continuations may block, so they must not run on the writer's thread.
    CompletableFuture<R> answer = new CompletableFuture<>();
    var _ =
        enqueue(Wire.encode(command))
            .whenCompleteAsync(
                (outcome, problem) -> settle(answer, command, outcome, problem),
                Thread::startVirtualThread);
    return answer;
  }

  private static <R> void settle(
      CompletableFuture<R> answer,
      Command<R> command,
      CommandOutcome outcome,
      @Nullable Throwable problem) {
    if (problem != null) {
      answer.completeExceptionally(problem);
      return;
    }
    try {
      answer.complete(outcome.open(command.answerType()));
    } catch (RuntimeException refusal) {
      answer.completeExceptionally(refusal);
    }
  }

  @Override
  public <R> R read(Function<ClusterState, R> reader) {
    return state.read(reader);
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Logs a caller's command. It throws NOT_NOW at once if too many wait, and takes the command back
   * if the log has not reached it by the time that its caller gives up.
   */
  CommandOutcome submit(byte[] command) {
    try (var _ = backlog.enter(command.length)) {
      CompletableFuture<CommandOutcome> outcome = enqueue(command);
      if (!Threads.await(outcome, patience) && withdraw(outcome)) {
        throw Failure.notNow("the leader's log stands still");
      }
      return Threads.get(outcome);
    }
  }

  /** False if the writer has taken the proposal. */
  @SuppressWarnings("UndefinedEquals") // A future equals only itself.
  private synchronized boolean withdraw(CompletableFuture<CommandOutcome> outcome) {
    return queue.stream()
        .filter(proposal -> proposal.outcome().equals(outcome))
        .findFirst()
        .map(queue::remove)
        .orElse(false);
  }

  CommandOutcome query(Query<?> query) {
    confirm();
    return answer(query);
  }

  /** Only for a caller that has made sure, since the query came, that this node still leads. */
  CommandOutcome answer(Query<?> query) {
    return CommandOutcome.of(() -> state.read(current -> Wire.encode(query.read(current))));
  }

  /**
   * Returns once an entry written after this call has been applied, so the state holds all that was
   * confirmed before. Ratis's own linearizable read is not used: it asks the followers only once
   * per commit index, so a deposed leader goes on answering.
   */
  void confirm() {
    submit(new byte[0]);
  }

  /** Runs a duty until the term ends, and again if it fails. */
  synchronized void start(String name, Consumer<Leadership> duty) {
    if (!ended) {
      threads.add(Thread.ofPlatform().daemon().name(name).start(() -> perform(name, duty)));
    }
  }

  /** Repeats a step until the term ends. */
  synchronized void repeat(String name, Duration pause, Runnable step) {
    if (!ended) {
      threads.add(Threads.repeat(name, pause, step));
    }
  }

  private void perform(String name, Consumer<Leadership> duty) {
    for (boolean done = false; !done && !ended(); ) {
      done = Retry.attempt(name, () -> duty.accept(this));
    }
  }

  synchronized boolean ended() {
    return ended;
  }

  synchronized void end() {
    ended = true;
    threads.forEach(Thread::interrupt);
    // The writer may be waiting for a lock in Ratis, where no interrupt reaches it.
    inFlight.forEach(proposal -> proposal.outcome().completeExceptionally(deposed()));
    for (Proposal proposal; (proposal = queue.poll()) != null; ) {
      proposal.outcome().completeExceptionally(deposed());
    }
  }

  /** A command that cannot be read is refused here, since in the log it would stop every voter. */
  private CompletableFuture<CommandOutcome> enqueue(byte[] command) {
    byte[] logged = command;
    boolean grows;
    try {
      if (command.length > BATCH_BYTES) {
        logged = compressed(command);
      }
      grows = command.length > 0 && LockedState.command(command).grows();
    } catch (Failure tooLarge) {
      return CompletableFuture.failedFuture(tooLarge);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(
          new Failure(Failure.Kind.INTERNAL, "a command cannot be read: " + e.getMessage()));
    }
    return enqueueChecked(new Proposal(logged, grows, command.length, new CompletableFuture<>()));
  }

  /** Makes a long command fit an entry, or throws BAD_INPUT. */
  private byte[] compressed(byte[] command) {
    int most = state.read(now -> new BatchLimit(now.members().all())).commandBytes();
    byte[] frame =
        command.length > most ? command : Compression.compress(command, 0, command.length);
    if (frame.length > BATCH_BYTES) {
      throw Failure.badInput(
          ("this job or load is too large, so split it: its %d bytes of metadata are over the"
                  + " limit of %d, or of %d when compressed")
              .formatted(command.length, most, BATCH_BYTES));
    }
    return frame;
  }

  private synchronized CompletableFuture<CommandOutcome> enqueueChecked(Proposal proposal) {
    if (ended) {
      return CompletableFuture.failedFuture(deposed());
    }
    queue.add(proposal);
    return proposal.outcome();
  }

  private void writeEntry() {
    List<Proposal> batch = nextBatch();
    try (var _ = Supervisor.watch("the log writer")) {
      write(batch);
    }
  }

  private void write(List<Proposal> batch) {
    List<byte[]> commands =
        batch.stream().map(Proposal::command).filter(command -> command.length > 0).toList();
    try {
      Iterator<CommandOutcome> outcomes = log.apply(LockedState.entry(commands, now())).iterator();
      for (Proposal proposal : batch) {
        proposal
            .outcome()
            .complete(proposal.command().length > 0 ? outcomes.next() : CommandOutcome.NOTHING);
      }
    } catch (RuntimeException e) {
      LOG.info("an entry was not confirmed: {}", e.getMessage());
      batch.forEach(proposal -> proposal.outcome().completeExceptionally(deposed()));
    }
    if (!commands.isEmpty()) {
      listeners.forEach(Runnable::run);
    }
    if (batch.size() >= CROWD) {
      Threads.sleep(GAP_PER_MEMBER.multipliedBy(state.read(now -> now.members().all().size())));
    }
  }

  private List<Proposal> nextBatch() {
    List<Proposal> batch = new ArrayList<>(List.of(nextAdmitted()));
    int bytes = batch.getFirst().command().length;
    synchronized (this) {
      for (Proposal next; batch.size() < BATCH_COMMANDS && (next = queue.peek()) != null; ) {
        bytes += next.command().length;
        if (bytes > BATCH_BYTES || (next.grows() && !limit.hasRoom())) {
          break;
        }
        limit.admit(next.grows(), next.plainBytes());
        batch.add(queue.remove());
      }
      inFlight = batch;
    }
    return batch;
  }

  /** Waits for a proposal that the limit lets in, and refuses those before it. */
  private Proposal nextAdmitted() {
    while (true) {
      Proposal next;
      try {
        next = queue.take();
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      }
      try {
        limit.admit(next.grows(), next.plainBytes());
        return next;
      } catch (RuntimeException refusal) {
        next.outcome().completeExceptionally(refusal);
      }
    }
  }

  static Failure deposed() {
    return Failure.notNow("the cluster has no leader at the moment");
  }

  @Override
  public long now() {
    return state.now();
  }

  @Override
  public long lastChange() {
    return state.lastChange();
  }
}
