package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.consensus.LogSummary.Health;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the files of a Raft server that is not running: its snapshot and the entries after it. */
final class StoredLog {
  private static final Logger LOG = LoggerFactory.getLogger(StoredLog.class);

  private final @Nullable LockedState state;
  private Voters voters = Voters.NONE;
  private long term;
  private long index = -1;
  private Health health = Health.WHOLE;

  private StoredLog(@Nullable LockedState state) {
    this.state = state;
  }

  /**
   * Reads as far as the files allow.
   *
   * @param state if given, it is brought to the end of the log, uncommitted entries included
   */
  static LogSummary read(Path parent, LogName name, @Nullable LockedState state) {
    StoredLog log = new StoredLog(state);
    Path root = parent.resolve(name.folder());
    try {
      // The group is named after the cluster that wrote the log, which may be a former one.
      Path group =
          list(root).stream()
              .filter(it -> Files.isDirectory(it.resolve("sm")))
              .findAny()
              .orElseThrow(() -> new IOException("it has no snapshot"));
      log.readSnapshot(group.resolve("sm"));
      log.readEntries(group.resolve("current"));
      if (log.index < ConfirmedIndex.read(root)) {
        throw new IOException("later entries were confirmed");
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("the log in {} cannot be read past entry {}: {}", root, log.index, e.toString());
      log.health = Health.DAMAGED;
    }
    return new LogSummary(name, log.term, log.index, log.voters, log.health);
  }

  /** Makes the first log of a generation, which is one snapshot, whole or not at all. */
  static void create(Path parent, LogName name, String cluster, FrameParts snapshot)
      throws IOException {
    Path partial = parent.resolve("partial");
    delete(partial);
    Path root = partial.resolve(name.group(cluster).toString());
    // Ratis empties a folder that it has not formatted, snapshots included.
    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(root.toFile())
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .setLogCorruptionPolicy(CorruptionPolicy.EXCEPTION)
            .build()) {
      storage.initialize();
    }
    save(
        root.resolve("sm").resolve(SimpleStateMachineStorage.getSnapshotFileName(1, 1)),
        snapshot::writeTo);
    SyncedFiles.sync(root);
    SyncedFiles.sync(partial);
    SyncedFiles.rename(partial, parent.resolve(name.folder()));
  }

  /** Writes a snapshot, with the digest that Ratis needs to send it to a follower. */
  static void save(Path file, SyncedFiles.Content snapshot) throws IOException {
    SyncedFiles.write(file, snapshot);
    MD5FileUtil.saveMD5File(file.toFile(), MD5FileUtil.computeMd5ForFile(file.toFile()));
  }

  static void delete(Path folder) throws IOException {
    FileUtils.deleteFully(folder);
  }

  private void readSnapshot(Path folder) throws IOException {
    Path newest =
        list(folder).stream()
            .filter(
                f ->
                    SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(f.toFile().getName())
                        .matches())
            .max(Comparator.comparing(StoredLog::position))
            .orElseThrow(() -> new IOException("it has no snapshot"));
    RaftSnapshot snapshot = RaftSnapshot.read(newest);
    if (state != null) {
      state.restore(snapshot.state());
    }
    voters = snapshot.voters();
    term = position(newest).getTerm();
    index = position(newest).getIndex();
  }

  private void readEntries(Path folder) throws IOException {
    List<LogSegmentPath> segments =
        list(folder).stream()
            // Ratis would delete an open segment that is still empty.
            .filter(file -> !isOpen(file) || file.toFile().length() > 0)
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    for (LogSegmentPath segment : segments) {
      // The names of closed files end in the index of their last entry.
      String name = segment.getPath().toFile().getName();
      boolean open = isOpen(segment.getPath());
      long end = open ? Long.MAX_VALUE : Long.parseLong(name.substring(name.indexOf('-') + 1));
      if (end > index) {
        readSegment(segment, open);
        if (!open && index < end) {
          throw new IOException(name + " is cut short");
        }
      }
    }
  }

  private static boolean isOpen(Path segment) {
    return segment.toFile().getName().contains("inprogress");
  }

  private void readSegment(LogSegmentPath segment, boolean open) throws IOException {
    try {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RatisSettings.ENTRY_LIMIT,
          CorruptionPolicy.EXCEPTION,
          null,
          this::accept);
    } catch (IOException e) {
      if (!open) {
        throw e;
      }
      LOG.warn("{} ends badly after entry {}: {}", segment.getPath(), index, e.toString());
      health = Health.TORN;
    }
    // Ratis also stops in silence, as at a length that reaches past the end of the file.
    if (open && SegmentDamage.isIn(Files.readAllBytes(segment.getPath()), index)) {
      throw new IOException(segment.getPath() + " has a damaged entry");
    }
  }

  private void accept(LogEntryProto entry) {
    if (entry.getIndex() <= index) {
      return;
    }
    if (entry.getIndex() != index + 1) {
      throw new IllegalStateException("the next entry is " + entry.getIndex());
    }
    if (entry.hasConfigurationEntry()) {
      voters = RatisSettings.voters(entry.getConfigurationEntry());
    } else if (entry.hasStateMachineLogEntry() && state != null) {
      state.apply(entry.getStateMachineLogEntry().getLogData().toByteArray(), false);
    }
    term = entry.getTerm();
    index = entry.getIndex();
  }

  private static TermIndex position(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }

  private static List<Path> list(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
