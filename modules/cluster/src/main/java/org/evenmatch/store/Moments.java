package org.evenmatch.store;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Ids;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.BackupTable;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.restore.BackupHolds;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.TransferTurn;
import org.jspecify.annotations.Nullable;

/**
 * Streams one moment of the cluster from the leader: its state, and the files that a backup holds.
 * The state may fill a quarter of the heap. So the leader has one compressed copy at a time, and no
 * other node has any in its heap.
 */
public final class Moments {
  /** Comes first. The compressed state follows, and then the lists of files. */
  public record Head(BackupHolds.Hold hold, int stateBytes, int lists, long listBytes) {}

  /** A moment that is arriving. The caller reads the state from {@code in}, and then the files. */
  public record Arriving(Head head, DataInputStream in) implements AutoCloseable {
    public Stream<FileRef> files() {
      return IntStream.range(0, head.lists)
          .mapToObj(_ -> readSized(in, FileRef[].class))
          .flatMap(Stream::of);
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }

  private record Copy(FrameParts state, List<byte[]> lists) {
    static Copy of(ClusterState state) {
      return new Copy(
          FrameParts.of(state),
          state.files().holdable(BackupTable.HOLD_PREFIX).stream()
              .map(name -> state.files().find(name).orElseThrow())
              .gather(Gatherers.windowFixed(FindFiles.NAMES_PER_MESSAGE))
              .map(Wire::compress)
              .toList());
    }

    boolean isHeldBy(String id, ClusterState now) {
      return lists.stream()
          .flatMap(list -> Stream.of(Wire.decode(list, FileRef[].class)))
          .allMatch(file -> now.files().keeps(BackupTable.HOLD_PREFIX + id, file.name()));
    }
  }

  private static final Operation<String, Rpc.Nothing> TAKE =
      new Operation<>("store.moment", String.class, Rpc.Nothing.class);
  private static final Duration WAIT_FOR_TURN = Duration.ofSeconds(20);
  private static final Duration IDLE = Duration.ofMinutes(1);
  private static final int ATTEMPTS = 5;

  private final Cluster cluster;
  private final Rpc rpc;
  private final ReplicaDisk disk;
  private final Supplier<@Nullable Leadership> leadership;
  private final String epoch = Ids.next();
  private final TransferTurn turn = new TransferTurn();

  Moments(Cluster cluster, Rpc rpc, ReplicaDisk disk, Supplier<@Nullable Leadership> leadership) {
    this.disk = disk;
    this.cluster = cluster;
    this.rpc = rpc;
    this.leadership = leadership;
    rpc.serveDownload(TAKE, this::sendInTurn);
  }

  /** Takes a moment, whose files the backup of this id then holds. */
  public Arriving take(String id) {
    String leader = cluster.leader().orElseThrow(Moments::noLeader).member().address();
    DataInputStream in = new DataInputStream(rpc.download(leader, TAKE, id, IDLE));
    try {
      Head head = readSized(in, Head.class);
      // The leader's turn ends here, however slowly the caller reads.
      return new Arriving(
          head, new DataInputStream(disk.spool(in, head.stateBytes + head.listBytes)));
    } catch (RuntimeException e) {
      IOUtils.closeQuietly(in);
      throw e;
    }
  }

  /** Taking turns also gives the later of two moments the higher number. */
  private void sendInTurn(String id, OutputStream out) throws IOException {
    try (var held =
        turn.take(WAIT_FOR_TURN, "the leader is sending its metadata to another backup")) {
      send(id, new DataOutputStream(held.to(out)));
    }
  }

  private void send(String id, DataOutputStream out) throws IOException {
    Leadership term = leadership.get();
    if (term == null) {
      throw noLeader();
    }
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      if (trySend(term, id, out)) {
        return;
      }
    }
    throw Failure.notNow("files kept going while the backup began; run it again");
  }

  /**
   * The hold comes after the copy, so it also proves that this node still led. It gives false if a
   * file went in between. For the next attempt, all but the newest files are held already.
   */
  private boolean trySend(Leadership term, String id, DataOutputStream out) throws IOException {
    Copy copy = term.read(Copy::of);
    BackupHolds.Hold hold = Threads.get(term.propose(new BackupHolds.Begin(id, epoch)));
    if (!term.read(now -> copy.isHeldBy(id, now))) {
      return false;
    }
    writeSized(
        out,
        Wire.encode(
            new Head(
                hold,
                Math.toIntExact(copy.state.bytes()),
                copy.lists.size(),
                copy.lists.stream().mapToLong(list -> list.length).sum())));
    for (byte[] part : copy.state.parts()) {
      out.write(part);
    }
    for (byte[] list : copy.lists) {
      writeSized(out, list);
    }
    return true;
  }

  private static void writeSized(DataOutputStream out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  private static <T> T readSized(DataInputStream in, Class<T> type) {
    try {
      return Wire.decode(in.readNBytes(in.readInt()), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Failure noLeader() {
    return Failure.notNow("the cluster has no leader at the moment");
  }
}
