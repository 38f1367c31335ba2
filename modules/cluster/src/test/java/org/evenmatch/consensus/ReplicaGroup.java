package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Mark;
import org.evenmatch.rpc.FreePorts;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.jspecify.annotations.Nullable;

/** Real replicas in this process. */
final class ReplicaGroup implements AutoCloseable {
  private static final int MOST_READINGS = 10;

  /**
   * Tiny batches, segments and snapshots, so that what takes a cluster days happens in seconds.
   *
   * @param batch entries in a request
   * @param snapshotEvery entries between snapshots
   * @param kept entries that stay in the log after a snapshot
   */
  record Sizes(int batch, int segmentBytes, int pieceBytes, int snapshotEvery, int kept)
      implements Consumer<RaftProperties> {
    @Override
    public void accept(RaftProperties settings) {
      Log.Appender.setBufferElementLimit(settings, batch);
      Log.Appender.setBufferByteLimit(settings, SizeInBytes.valueOf("16k"));
      Log.Appender.setSnapshotChunkSizeMax(settings, SizeInBytes.valueOf(pieceBytes));
      Log.setWriteBufferSize(settings, SizeInBytes.valueOf("32k"));
      Log.setSegmentSizeMax(settings, SizeInBytes.valueOf(segmentBytes));
      Log.setPreallocatedSize(settings, SizeInBytes.valueOf(segmentBytes));
      Log.setPurgePreservationLogNum(settings, kept);
      RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(settings, snapshotEvery);
    }
  }

  private static final Set<Integer> TAKEN_PORTS = ConcurrentHashMap.newKeySet();
  private static final AtomicInteger VOTER_IDS = new AtomicInteger();

  private final Path dir;
  private final Credentials keys;
  private final Consumer<RaftProperties> settings;
  private final Consumer<RaftReplica> onStart;
  private final List<RaftReplica> replicas = new CopyOnWriteArrayList<>();
  private final List<Integer> ports = new CopyOnWriteArrayList<>();

  ReplicaGroup(
      Path dir,
      Credentials keys,
      Consumer<RaftProperties> settings,
      Consumer<RaftReplica> onStart) {
    this.dir = dir;
    this.keys = keys;
    this.settings = settings;
    this.onStart = onStart;
  }

  /** A voter with a port of its own, and an id that is unique in this JVM. */
  Voter newVoter(String name) {
    int port;
    synchronized (TAKEN_PORTS) {
      port = FreePorts.find(1, TAKEN_PORTS);
      TAKEN_PORTS.add(port);
    }
    ports.add(port);
    return new Voter(name + "." + VOTER_IDS.incrementAndGet(), "127.0.0.1:" + (port - 1));
  }

  /** Starts one of the initial voters, or a recruit if there are none. */
  RaftReplica start(Voter voter, Voters initialVoters) {
    LogName log = new LogName(1, voter.id());
    RaftNodeManager.Setup setup =
        new RaftNodeManager.Setup(
            voter.name(), voter.address(), Address.parse(voter.address()), keys);
    try {
      Files.createDirectories(dir);
      if (initialVoters.stable()) {
        FrameParts state = FrameParts.of(ClusterState.tolerating(2));
        StoredLog.create(
            dir, log, "cluster", FrameParts.of(new RaftSnapshot(initialVoters, state)));
      }
      RaftReplica replica =
          new RaftReplica(dir, log, "cluster", initialVoters, setup, () -> {}, settings);
      onStart.accept(replica);
      replicas.add(replica);
      return replica;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every replica that was ever started. */
  List<RaftReplica> replicas() {
    return List.copyOf(replicas);
  }

  List<RaftReplica> leaders() {
    return replicas.stream().filter(replica -> replica.leadingTerm().isPresent()).toList();
  }

  RaftReplica replica(Voter voter) {
    return replicas.stream().filter(r -> r.name().id().equals(voter.id())).findAny().orElseThrow();
  }

  /** What a replica's disk holds now. It reads again if the running log renames a listed file. */
  LogSummary stored(RaftReplica replica, @Nullable LockedState state) {
    for (int reading = 1; ; reading++) {
      try {
        return StoredLog.read(dir, replica.name(), state);
      } catch (Failure failure) {
        if (!(failure.getCause() instanceof NoSuchFileException) || reading == MOST_READINGS) {
          throw failure;
        }
      }
    }
  }

  static void write(RaftReplica leader, String mark) {
    leader.append(LockedState.entry(List.of(Wire.encode(Mark.of(mark)))));
  }

  static boolean has(LockedState state, String mark) {
    return state.read(new Mark.Find(mark)::read);
  }

  static void await(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      Threads.sleep(Duration.ofMillis(5));
    }
  }

  static Credentials keys(Path dir) {
    Issuer.create(dir.resolve("keys"), List.of());
    return Credentials.load(dir.resolve("keys"), Role.NODE);
  }

  static void neverStand(RaftProperties settings) {
    RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(600_000));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(700_000));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(settings, millis(600_000));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, millis(700_000));
  }

  static void shortenTimeouts(RaftProperties settings) {
    RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(200));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(400));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(settings, millis(200));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, millis(400));
    RaftServerConfigKeys.Rpc.setRequestTimeout(settings, millis(1000));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, millis(600));
    RaftServerConfigKeys.setStagingTimeout(settings, millis(1000));
    Log.Appender.setRetryPolicy(settings, "10ms,2, 60ms,1000000000");
  }

  private static TimeDuration millis(long count) {
    return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    replicas.stream()
        .map(replica -> CompletableFuture.runAsync(replica::close, Thread::startVirtualThread))
        .toList()
        .forEach(
            closed ->
                assertThat(closed).as("a replica stops").succeedsWithin(RaftNodeManager.TIMEOUT));
    ports.forEach(TAKEN_PORTS::remove);
  }
}
