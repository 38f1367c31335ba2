package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.membership.Threads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine that Ratis drives: it applies entries, and writes and loads snapshots.
 *
 * <p>An entry is CBOR {@code {format, commands}}. Each command is a byte string holding a CBOR map,
 * whose {@code @c} is its tag. An entry of over 4 KiB is in a zstd frame. An entry without commands
 * confirms the leader for a read.
 *
 * <p>A voter writes a snapshot every 8,192 entries, or sooner if they took 3 s to apply or had 32
 * MiB, which keeps a start short. It keeps the last two, and deletes the segments that are more
 * than 256 entries older.
 */
final class MetadataStateMachine extends BaseStateMachine {
  /** An entry's outcomes. They never leave the leader's process in this form. */
  record Outcomes(List<CommandOutcome> list) implements Message {
    @Override
    public ByteString getContent() {
      return ByteString.EMPTY;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(MetadataStateMachine.class);

  /** A start of the cluster applies the entries after the last snapshot again. */
  private static final Duration LONGEST_REPLAY = Duration.ofSeconds(3);

  /** Snapshots so close spare the {@link StateLimit} of large nodes all measuring of its own. */
  private static final long MOST_BYTES = 32 << 20;

  private record Draft(TermIndex last, Voters voters, CompletableFuture<FrameParts> state) {}

  private final AtomicLong nanosSinceSnapshot = new AtomicLong();
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final SimpleStateMachineStorage snapshots = new SnapshotFolder();
  private final LockedState state = new LockedState();
  private final boolean founding;
  private final Runnable onRoleChange;
  private volatile Voters voters = Voters.NONE;
  private volatile boolean logFailed;
  private volatile @Nullable Draft draft;
  private volatile @Nullable IOException snapshotFailure;

  MetadataStateMachine(boolean founding, Runnable onRoleChange) {
    this.founding = founding;
    this.onRoleChange = onRoleChange;
  }

  LockedState state() {
    return state;
  }

  /** The voters as far as entries have been committed and applied here. */
  Voters voters() {
    return voters;
  }

  boolean logFailed() {
    return logFailed;
  }

  /** Whether a snapshot waits to be stored, or the entries since the last were slow or long. */
  boolean claimSnapshot() {
    Draft pending = draft;
    if (pending != null) {
      return pending.state.isDone();
    }
    long most = LONGEST_REPLAY.toNanos();
    return nanosSinceSnapshot.getAndUpdate(nanos -> nanos < most ? nanos : 0) >= most
        || bytesSinceSnapshot.getAndUpdate(bytes -> bytes < MOST_BYTES ? bytes : 0) >= MOST_BYTES;
  }

  /**
   * Waits until the next {@link #takeSnapshot} can store the snapshot that is under way, if any.
   */
  void awaitDraft() {
    Draft pending = draft;
    if (pending != null) {
      var _ = Threads.get(pending.state.handle((_, _) -> true));
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    reinitialize();
    if (founding && snapshots.getLatestSnapshot() == null) {
      throw new IOException("the generation's first snapshot is missing");
    }
  }

  @Override
  public void pause() {
    getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
    getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::load, IOException.class);
  }

  private void load() throws IOException {
    SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
    if (latest == null) {
      return;
    }
    // Ratis does not sync a snapshot that it has received, nor the folders that it makes.
    Path file = latest.getFile().getPath();
    for (String level : List.of("", "..", "../..", "../../..")) {
      SyncedFiles.sync(file.resolveSibling(level));
    }
    SyncedFiles.sync(file);
    RaftSnapshot snapshot = RaftSnapshot.read(file);
    draft = null;
    state.restore(snapshot.state());
    voters = snapshot.voters();
    setLastAppliedTermIndex(latest.getTermIndex());
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    long start = System.nanoTime();
    long before = state.logged();
    List<CommandOutcome> outcomes =
        state.apply(
            entry.getStateMachineLogEntry().getLogData().toByteArray(),
            transaction.getClientRequest() != null);
    if (!outcomes.isEmpty()) {
      state.changedAt(entry.getIndex());
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    nanosSinceSnapshot.addAndGet(System.nanoTime() - start);
    bytesSinceSnapshot.addAndGet(state.logged() - before);
    return CompletableFuture.completedFuture(new Outcomes(outcomes));
  }

  /**
   * No entry is applied during this call. So a large state is only frozen in it, and encoded on
   * another thread. A later call stores it.
   */
  @Override
  public long takeSnapshot() {
    try {
      snapshotFailure = null;
      return storeSnapshot();
    } catch (IOException e) {
      // Ratis would leave the request for it, and all later ones, unanswered until its time-out.
      LOG.warn("cannot write a snapshot: {}", e.toString());
      snapshotFailure = e;
      return RaftLog.INVALID_LOG_INDEX;
    }
  }

  /** Throws NOT_NOW, or DISK_FULL, if the last try at a snapshot has failed. */
  void requireSnapshot() {
    IOException e = snapshotFailure;
    if (e != null) {
      Failure.Kind kind = DiskSpace.ranOut(e) ? Failure.Kind.DISK_FULL : Failure.Kind.NOT_NOW;
      throw new Failure(kind, "cannot write a snapshot: " + e, e);
    }
  }

  private long storeSnapshot() throws IOException {
    Draft pending = draft;
    if (pending == null) {
      pending = beginSnapshot();
      draft = pending;
    }
    if (!pending.state.isDone()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    draft = null;
    if (pending.state.isCompletedExceptionally()) {
      throw new IOException("the state cannot be encoded", pending.state.exceptionNow());
    }
    TermIndex last = pending.last;
    Path file = snapshots.getSnapshotFile(last.getTerm(), last.getIndex()).toPath();
    RaftSnapshot snapshot = new RaftSnapshot(pending.voters, pending.state.join());
    FileInfo stored = new FileInfo(file, StoredLog.save(file, snapshot::writeTo));
    snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(stored, last));
    return last.getIndex();
  }

  private Draft beginSnapshot() {
    nanosSinceSnapshot.set(0);
    bytesSinceSnapshot.set(0);
    FrozenState frozen = state.freeze();
    return new Draft(
        getLastAppliedTermIndex(),
        voters,
        frozen.isLarge()
            ? CompletableFuture.supplyAsync(
                frozen::encode, Thread.ofPlatform().daemon().name("snapshot")::start)
            : CompletableFuture.completedFuture(frozen.encode()));
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto stored) {
    voters = RatisSettings.voters(stored);
  }

  @Override
  public void notifyLeaderReady() {
    onRoleChange.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    onRoleChange.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    logFailed = true;
    onRoleChange.run();
  }
}
