package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FileLookups;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.base.Wire;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.RecentDrop;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What was dropped since the last checkpoint, for disks that are too full for the next. The files
 * go once enough nodes have this note, and a forced recovery drops the same again.
 *
 * <p>A node has two files, and overwrites the older in place, so their room is never free. Each
 * holds a note's length, its CRC32C and its CBOR, and then anything.
 */
final class DropNotes {
  record Note(long generation, long releases, List<RecentDrop> drops) {
    static final Note NONE = new Note(-1, -1, List.of());
    static final Comparator<Note> PROGRESS =
        Comparator.comparingLong(Note::generation).thenComparingLong(Note::releases);
  }

  record Save(Hello hello, String node, Note note) {}

  static final Operation<Save, Boolean> SAVE =
      new Operation<>("drops.save", Save.class, Boolean.class);

  private static final Operation<Hello, Note[]> READ =
      new Operation<>("drops.read", Hello.class, Note[].class).underAnyAddress();

  private static final Logger LOG = LoggerFactory.getLogger(DropNotes.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final String CALLER = "the calling node";

  /** About two thousand drops. A longer note needs free blocks. */
  private static final int ROOM_BYTES = 128 << 10;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Rpc rpc;
  private final DataFolder folder;
  private final List<Path> files;

  DropNotes(Rpc rpc, DataFolder folder) {
    this.rpc = rpc;
    this.folder = folder;
    files = List.of(folder.path().resolve("drops-1"), folder.path().resolve("drops-2"));
    rpc.serve(SAVE, this::keep);
    rpc.serve(READ, this::read);
  }

  /** Sets the room aside, unless that would take the last from the Raft log. */
  synchronized void reserve() {
    for (Path file : files) {
      if (file.toFile().length() < ROOM_BYTES
          && DiskSpace.of(folder.path()).free() >= 8L * ROOM_BYTES) {
        ReservedFile.grow(file, ROOM_BYTES);
      }
    }
  }

  /**
   * Has the nodes that are up keep a note, and returns whether enough know of the drops now.
   *
   * @param informed the ids of the nodes that have taken the checkpoint
   */
  boolean save(
      Leadership term,
      long generation,
      List<Peer> takers,
      Collection<String> informed,
      DurabilityPolicy policy) {
    Note note =
        term.read(
            state ->
                new Note(
                    generation, state.files().held().releases(), state.files().held().drops()));
    Set<String> holders = new HashSet<>(informed);
    Threads.askAll(
            takers.stream().map(Peer::member).toList(),
            node ->
                rpc.call(node.address(), SAVE, new Save(folder.hello(), node.id(), note), TIMEOUT))
        .forEach(
            (node, kept) -> {
              if (kept) {
                holders.add(node.id());
              }
            });
    return policy.isDurable(holders);
  }

  /** The notes of these nodes. It fails if one of them cannot tell. */
  List<Note> collect(Collection<String> addresses) {
    Threads.Poll<String, Note[]> poll =
        Threads.poll(addresses, address -> rpc.call(address, READ, folder.hello(), TIMEOUT));
    if (!poll.failures().isEmpty()) {
      throw LogSearch.leftOut(
          poll.failures().entrySet().stream()
              .map(it -> it.getKey() + " may know of a drop: " + it.getValue().getMessage())
              .toList());
    }
    return poll.answers().values().stream().flatMap(Arrays::stream).distinct().toList();
  }

  /** Drops what the notes name and the state still lists, as its files are gone. */
  static void repeat(List<Note> notes, long logged, ClusterState state) {
    // A checkpoint may be of a later generation than the log.
    long generation = Math.max(logged, state.members().ancestry().last().generation());
    Set<RecentDrop> missed =
        notes.stream()
            .filter(note -> note.generation() >= generation)
            .flatMap(note -> note.drops().stream())
            .filter(drop -> drop.follows(state))
            .collect(Collectors.toSet());
    for (RecentDrop drop : missed) {
      String name = drop.name();
      if (drop.position() != null) {
        if (state.datasets().contains(name)) {
          LOG.warn("the data set {} was dropped after the end of the log", name);
          DropDatasetOnce.drop(name, Long.MAX_VALUE, drop.keepsOverrides(), state);
        }
      } else if (state.runs().find(name).isPresent() && !state.runs().readers().isDropped(name)) {
        LOG.warn("{} was dropped after the end of the log", name);
        var _ = new AbortRun(name, null, RunFigures.NONE, 0).apply(state);
        var _ = new DropRun(name).apply(state);
      }
    }
  }

  /** A deposed leader's late note never takes the place of the newest. */
  private synchronized boolean keep(Save save) {
    folder.check(save.hello(), CALLER);
    if (!save.node().equals(folder.nodeId())) {
      return false;
    }
    int older = Note.PROGRESS.compare(stored(files.get(0)), stored(files.get(1))) <= 0 ? 0 : 1;
    byte[] note = Wire.encode(save.note());
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + note.length);
    bytes.putInt(note.length).putInt(check(note)).put(note).flip();
    try (FileChannel out = SyncedFiles.openPrivate(files.get(older))) {
      while (bytes.hasRemaining()) {
        out.write(bytes);
      }
      out.force(true);
      SyncedFiles.sync(folder.path());
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "cannot write " + files.get(older) + ": " + e, e);
    }
    return true;
  }

  private synchronized Note[] read(Hello caller) {
    folder.check(caller, CALLER);
    return new Note[] {stored(files.get(0)), stored(files.get(1))};
  }

  /** An unused, torn or damaged file counts as none, since other nodes have the same. */
  private Note stored(Path file) {
    byte[] content;
    try {
      content = FileLookups.bytes(file).orElse(new byte[0]);
      folder.requirePresent();
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, file + " cannot be read just now: " + e, e);
    }
    ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(content, HEADER_BYTES));
    int length = header.getInt();
    if (length <= 0 || length > content.length - HEADER_BYTES) {
      return Note.NONE;
    }
    byte[] note = Arrays.copyOfRange(content, HEADER_BYTES, HEADER_BYTES + length);
    return check(note) == header.getInt() ? Wire.decode(note, Note.class) : Note.NONE;
  }

  private static int check(byte[] note) {
    CRC32C crc = new CRC32C();
    crc.update(note);
    return (int) crc.getValue();
  }
}
