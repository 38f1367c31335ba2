package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FileLookups;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.security.Credentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in Raft: the logs on its disk, and at most one running server.
 *
 * <p>A node cannot tell that its disk was rolled back, so no server ever starts on an old log. The
 * node either is recruited into the running group under a new id, or helps to bootstrap a new
 * generation from the best of the old logs. A node that never had a log does not load Ratis.
 */
final class RaftNodeManager implements AutoCloseable {
  record Setup(String name, String address, Address listen, Credentials credentials) {}

  /** Stop, and promise to take no part in older generations. */
  record Seal(Hello hello, long generation) {}

  /** Start as one of a generation's first voters. The first snapshot follows. */
  record Bootstrap(Hello hello, LogName log, Voters voters) {}

  /** Start empty, and wait for the leader to send its snapshot. */
  record Recruit(Hello hello, Ancestry ancestry, LeaderRef leader, String id) {}

  /** Give up logs that the leader has no more use for. */
  record Discard(Hello hello, Ancestry ancestry, List<LogName> logs) {}

  /** Like {@link #SEAL}, it fails with NOT_NOW while one of the node's logs cannot be read. */
  static final Operation<Hello, RaftNodeReport> INSPECT =
      new Operation<>("seat.inspect", Hello.class, RaftNodeReport.class).underAnyAddress();

  /**
   * For a leader, which needs only the names of stopped logs. It and the operations after {@link
   * #SEAL} read none, so a voter gets a new log even if its old one can never be read again.
   */
  static final Operation<Hello, RaftNodeReport> STATUS =
      new Operation<>("seat.status", Hello.class, RaftNodeReport.class);

  static final Operation<Seal, RaftNodeReport> SEAL =
      new Operation<>("seat.seal", Seal.class, RaftNodeReport.class);
  static final Operation<Bootstrap, RaftNodeReport> BOOTSTRAP =
      new Operation<>("seat.found", Bootstrap.class, RaftNodeReport.class);
  static final Operation<Recruit, RaftNodeReport> RECRUIT =
      new Operation<>("seat.recruit", Recruit.class, RaftNodeReport.class);
  static final Operation<Discard, RaftNodeReport> DISCARD =
      new Operation<>("seat.discard", Discard.class, RaftNodeReport.class);

  /** For the operations that change something: starting or stopping a server can take seconds. */
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(RaftNodeManager.class);
  private static final Duration WATCH_PERIOD = Duration.ofSeconds(1);

  /** A disk with less room takes neither a snapshot nor a new segment of the log. */
  private static final int FULL_DISK_BYTES = 64 << 10;

  private static final String LOGS = "raft";
  private static final String SUPERSEDED = "superseded";
  private static final String CALLER = "the calling node";

  private interface Change {
    void make() throws IOException;
  }

  private record Replayed(LogSummary log, byte[] state) {}

  private final Setup setup;
  private final DataFolder folder;
  private final Path root;
  private final BooleanSupplier led;
  private final Runnable onRoleChange;
  private final Set<LogName> logs = ConcurrentHashMap.newKeySet();
  private final Map<LogName, LogSummary> summaries = new HashMap<>();
  private final Ballast ballast;
  private final IntPredicate hasRoom;
  private final ServerStop stopping;
  private final Thread watcher;
  private long promised;
  private boolean closed;
  private volatile @Nullable RaftReplica replica;

  /** Kept until a server starts, or else slow starts could outbid each other for ever. */
  private volatile @Nullable Replayed replayed;

  RaftNodeManager(
      Setup setup,
      DataFolder folder,
      IntPredicate hasRoom,
      BooleanSupplier led,
      Runnable onRoleChange) {
    this.hasRoom = hasRoom;
    this.setup = setup;
    this.folder = folder;
    this.root = folder.path().resolve(LOGS);
    this.led = led;
    stopping = new ServerStop(setup.name());
    this.onRoleChange = onRoleChange;
    for (String file : files(root)) {
      LogName.parse(file).ifPresent(logs::add);
      if (file.matches("promised-\\d{1,18}")) {
        promised = Math.max(promised, Long.parseLong(file.substring("promised-".length())));
      }
    }
    logs.forEach(log -> promised = Math.max(promised, log.generation()));
    ballast = new Ballast(root, () -> DiskSpace.of(folder.path()).free());
    folder
        .disk()
        .alsoAwait(
            () ->
                replica().ifPresent(it -> LogFlush.await(it.division().getRaftLog(), it::voting)));
    watcher = Threads.repeat("raft-watch", WATCH_PERIOD, this::watch);
    if (!logs.isEmpty()) {
      // This node will probably vote again, and has to wait for the others first.
      Thread.ofPlatform().daemon().start(() -> RatisSettings.loadTls(setup.credentials()));
    }
  }

  void serve(Rpc rpc) {
    rpc.serve(INSPECT, this::inspect);
    rpc.serve(STATUS, caller -> change(caller, () -> {}));
    rpc.serve(SEAL, seal -> change(seal.hello(), () -> seal(seal), this::summary));
    rpc.serve(RECRUIT, recruit -> change(recruit.hello(), () -> recruit(recruit)));
    rpc.serve(DISCARD, discard -> change(discard.hello(), () -> discard(discard)));
    rpc.serveUpload(
        BOOTSTRAP,
        (request, body) -> {
          // The bytes must be garbage before the server loads them again.
          Queue<FrameParts> snapshot =
              new ArrayDeque<>(List.of(FrameParts.read(body, Long.MAX_VALUE)));
          return change(request.hello(), () -> bootstrap(request, snapshot::remove));
        });
  }

  RaftNodeReport inspect(Hello caller) {
    return change(caller, () -> {}, this::summary);
  }

  Ancestry.Position logEnd() {
    return inspect(folder.hello()).bestLog().map(LogSummary::end).orElse(Ancestry.NONE.last());
  }

  /** Passes to a cluster that a forced recovery has begun, unless this node has a leader. */
  void enter(String cluster) {
    change(
        folder.hello(),
        () -> {
          if (led.getAsBoolean()) {
            throw Failure.notNow(setup.name() + " has a leader in its own cluster");
          }
          stop();
          if (holdsLog()) {
            ballast.makeRoom();
          }
          folder.enter(cluster);
          LOG.warn("this node now belongs to the recovered cluster {}", cluster);
        });
  }

  /** The generation of the newest log in a folder, or 0. */
  static long newestLog(DataFolder folder) {
    return files(folder.path().resolve(LOGS)).stream()
        .flatMap(file -> LogName.parse(file).stream())
        .mapToLong(LogName::generation)
        .max()
        .orElse(0);
  }

  private static List<String> files(Path root) {
    try {
      return FileLookups.names(root);
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "cannot list " + root + ": " + e, e);
    }
  }

  Optional<RaftReplica> replica() {
    return Optional.ofNullable(replica);
  }

  boolean holdsLog() {
    return !logs.isEmpty();
  }

  private void watch() {
    if (holdsLog()) {
      ballast.step();
    }
    if (cannotWrite()) {
      stopIfItCannotWrite();
    }
    if (superseded()) {
      stopIfSuperseded();
    }
    if (stopping.hasFailed()) {
      stopAgain();
    }
    replica().filter(RaftReplica::voting).ifPresent(RaftReplica::snapshotIfSlowToReplay);
  }

  private synchronized void stopAgain() {
    stopping.requireDone();
  }

  private boolean superseded() {
    RaftReplica running = replica;
    return running != null && folder.disowns(running.name().generation());
  }

  /** Voters confirm nothing more once they hear that the cluster has gone on without them. */
  private synchronized void stopIfSuperseded() {
    if (superseded()) {
      stop();
    }
  }

  private boolean cannotWrite() {
    RaftReplica running = replica;
    return running != null
        && (!running.alive() || (!running.voting() && !hasRoom.test(FULL_DISK_BYTES)));
  }

  /** Such a server still answers heartbeats, and a leader gives up only on a silent recruit. */
  private synchronized void stopIfItCannotWrite() {
    if (cannotWrite()) {
      stop();
    }
  }

  /**
   * The state at the end of a stopped log, which must still be as it was reported. It holds no lock
   * meanwhile, as the others would take a silent node for absent and start without it.
   */
  byte[] replay(LogSummary expected) {
    Replayed earlier = replayed;
    if (earlier != null && earlier.log().equals(expected)) {
      return earlier.state();
    }
    LockedState state = new LockedState();
    LogSummary bootstrap;
    try {
      bootstrap = read(expected.name(), state);
    } catch (Failure unreadable) {
      // Otherwise this node would stay the only one that may start, and fail each time.
      forget(expected.name());
      throw unreadable;
    }
    if (!bootstrap.equals(expected)) {
      correct(bootstrap);
      throw Failure.notNow("the log " + expected.name().folder() + " has changed");
    }
    byte[] encoded = state.encode();
    replayed = new Replayed(expected, encoded);
    return encoded;
  }

  private synchronized void forget(LogName log) {
    summaries.remove(log);
  }

  private synchronized void correct(LogSummary summary) {
    if (logs.contains(summary.name())) {
      summaries.put(summary.name(), summary);
    }
  }

  private LogSummary summary(LogName stopped) {
    return summaries.computeIfAbsent(stopped, _ -> read(stopped, null));
  }

  /** The files of a folder that is unmounted just now are not lost. */
  private LogSummary read(LogName stopped, @Nullable LockedState state) {
    try {
      folder.requirePresent();
      LogSummary summary = StoredLog.read(root, stopped, state);
      folder.requirePresent();
      return summary;
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, setup.name() + " cannot read its Raft log: " + e, e);
    }
  }

  private RaftNodeReport change(Hello caller, Change change) {
    return change(caller, change, LogSummary::unreadable);
  }

  /** Makes one change at a time, on a thread that no caller can interrupt in mid-write. */
  private RaftNodeReport change(Hello caller, Change change, Function<LogName, LogSummary> stored) {
    folder.check(caller, CALLER);
    var done = new FutureTask<>(() -> changeNow(change, stored));
    Thread.ofPlatform().daemon().name("raft-node").start(done);
    return Threads.get(done);
  }

  private synchronized RaftNodeReport changeNow(Change change, Function<LogName, LogSummary> stored)
      throws IOException {
    if (closed) {
      throw Failure.notNow("this node is stopping");
    }
    stopping.requireDone();
    stopIfItCannotWrite();
    change.make();
    RaftReplica running = replica;
    List<LogSummary> all = new ArrayList<>();
    for (LogName log : logs) {
      all.add(
          running != null && running.name().equals(log) ? running.summary() : stored.apply(log));
    }
    return new RaftNodeReport(
        folder.hello(),
        setup.name(),
        setup.address(),
        promised,
        folder.restored().generation(),
        led.getAsBoolean(),
        running == null ? null : running.name(),
        running != null && running.voting(),
        running != null && running.upToDate(),
        all,
        folder.stores());
  }

  private void seal(Seal seal) throws IOException {
    if (seal.generation() <= promised) {
      throw Failure.notNow(setup.name() + " has promised itself to a later start");
    }
    promise(seal.generation());
    // A start passes over a log only for damage that it has just seen.
    summaries.values().removeIf(log -> log.health() != LogSummary.Health.WHOLE);
    stop();
  }

  private void bootstrap(Bootstrap request, Supplier<FrameParts> snapshot) throws IOException {
    if (request.log().generation() != promised || replica != null || logs.contains(request.log())) {
      throw Failure.notNow(setup.name() + " has promised itself to another start");
    }
    folder.adopt(request.hello(), CALLER);
    ballast.makeRoom();
    StoredLog.create(root, request.log(), folder.hello().cluster(), snapshot.get());
    start(request.log(), request.voters());
  }

  private void recruit(Recruit recruit) throws IOException {
    LeaderRef leader = recruit.leader();
    LogName log = new LogName(leader.generation(), recruit.id());
    RaftReplica running = replica;
    boolean deposed =
        running != null
            && running.name().generation() == leader.generation()
            && running.term() > leader.term();
    if (deposed || logs.contains(log) || newestGeneration() > leader.generation()) {
      throw Failure.notNow(setup.name() + " knows of a later leader");
    }
    folder.ancestry().follow(recruit.ancestry());
    folder.adopt(recruit.hello(), CALLER);
    // A promise to a start that failed must not keep this node from the group that still runs.
    // Its new id counts only once that group commits it, which a sealed majority prevents.
    promise(Math.max(promised + 1, leader.generation()));
    stop();
    ballast.makeRoom();
    start(log, Voters.NONE);
  }

  private long newestGeneration() {
    return replica()
        .filter(RaftReplica::voting)
        .map(running -> running.name().generation())
        .orElse(0L);
  }

  private void discard(Discard request) throws IOException {
    folder.ancestry().follow(request.ancestry());
    for (LogName log : request.logs()) {
      if (logs.contains(log)) {
        if (replica().filter(running -> running.name().equals(log)).isPresent()) {
          stop();
        }
        summaries.remove(log);
        if (log.generation() < request.ancestry().forced()) {
          setAside(log);
        } else {
          StoredLog.delete(root.resolve(log.folder()));
        }
        logs.remove(log);
      }
    }
  }

  /** The log may have entries that the forced start lacks, so the operator can still use it. */
  private void setAside(LogName log) throws IOException {
    Path kept = Files.createDirectories(root.resolve(SUPERSEDED)).resolve(log.folder());
    // An earlier try may have failed only in its sync.
    if (FileLookups.exists(root.resolve(log.folder()))) {
      StoredLog.delete(kept);
      SyncedFiles.rename(root.resolve(log.folder()), kept);
    }
    LOG.warn("a recovery has superseded a log, which is kept in {}", kept);
  }

  /** The promise is the name of an empty file, so it can be made on a full disk too. */
  private void promise(long generation) throws IOException {
    if (!folder.stores()) {
      throw Failure.notNow(setup.name() + " is a compute node, and takes no vote");
    }
    // No log is begun without a promise, and this release writes none that an older one could run.
    folder.raiseFormat(FormatVersion.current());
    Path old = folder.part(LOGS).resolve("promised-" + promised);
    if (Files.notExists(old)) {
      Files.createFile(old);
      SyncedFiles.sync(folder.path());
    }
    SyncedFiles.rename(old, root.resolve("promised-" + generation));
    promised = generation;
  }

  private void start(LogName log, Voters initialVoters) throws IOException {
    LOG.info("starting as the voter {} in generation {}", log.id(), log.generation());
    logs.add(log);
    try {
      replica =
          new RaftReplica(root, log, folder.hello().cluster(), initialVoters, setup, onRoleChange);
    } catch (IOException | RuntimeException e) {
      LOG.error("cannot start as a voter", e);
      throw e;
    }
    replayed = null;
    onRoleChange.run();
  }

  private void stop() {
    RaftReplica running = replica;
    if (running == null) {
      return;
    }
    LOG.info("stopping as the voter {}", running.name().id());
    replica = null;
    onRoleChange.run();
    stopping.begin(
        () -> {
          running.close();
          running.state().release();
        });
  }

  @Override
  public synchronized void close() {
    closed = true;
    watcher.interrupt();
    stop();
  }
}
