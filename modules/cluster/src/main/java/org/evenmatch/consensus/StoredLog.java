package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FileLookups;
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

  /** The exception of a failed read names no file. */
  private Path reading;

  private StoredLog(Path root, @Nullable LockedState state) {
    reading = root;
    this.state = state;
  }

  /**
   * Reads as far as the bytes allow. Throws NOT_NOW if the disk fails a call, which proves nothing.
   *
   * @param state if given, it is brought to the end of the log, uncommitted entries included
   */
  static LogSummary read(Path parent, LogName name, @Nullable LockedState state) {
    Path root = parent.resolve(name.folder());
    StoredLog log = new StoredLog(root, state);
    try {
      Path group = group(root);
      log.readSnapshot(group.resolve("sm"));
      log.readEntries(group.resolve("current"));
      log.reading = root;
      if (log.index < ConfirmedIndex.read(root)) {
        throw new CorruptedFileException(root.toFile(), "later entries were confirmed");
      }
    } catch (CorruptedFileException | RuntimeException e) {
      LOG.warn("the log in {} is damaged after entry {}: {}", root, log.index, e.toString());
      log.health = Health.DAMAGED;
    } catch (IOException e) {
      throw new Failure(
          Failure.Kind.NOT_NOW,
          "the Raft log " + log.reading + " cannot be read just now: " + e,
          e);
    }
    return new LogSummary(name, log.term, log.index, log.voters, log.health);
  }

  /** The group is named after the cluster that wrote the log, which may be a former one. */
  private static Path group(Path root) throws IOException {
    for (String name : FileLookups.names(root)) {
      Path group = root.resolve(name);
      if (FileLookups.isFolder(group) && FileLookups.isFolder(group.resolve("sm"))) {
        return group;
      }
    }
    throw new CorruptedFileException(root.toFile(), "it has no snapshot");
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

  /**
   * Writes a snapshot, with the digest that Ratis needs to send it to a follower. It is read back,
   * since the entries that it replaces are deleted next.
   */
  static MD5Hash save(Path file, SyncedFiles.Content snapshot) throws IOException {
    MessageDigest digest = MD5FileUtil.newMD5();
    SyncedFiles.write(file, out -> snapshot.writeTo(new DigestOutputStream(out, digest)));
    MD5Hash written = MD5Hash.newInstance(digest.digest());
    if (!written.equals(MD5FileUtil.computeMd5ForFile(file.toFile()))) {
      Files.delete(file);
      throw new IOException(file + " does not read back as it was written");
    }
    MD5FileUtil.saveMD5File(file.toFile(), written);
    return written;
  }

  static void delete(Path folder) throws IOException {
    FileUtils.deleteFully(folder);
  }

  /** The newest comes first. */
  static List<Path> snapshots(Path folder) throws IOException {
    return FileLookups.names(folder).stream()
        .filter(SimpleStateMachineStorage.SNAPSHOT_REGEX.asMatchPredicate())
        .map(folder::resolve)
        .sorted(Comparator.comparing(StoredLog::position).reversed())
        .toList();
  }

  private void readSnapshot(Path folder) throws IOException {
    Path newest =
        snapshots(folder).stream()
            .findFirst()
            .orElseThrow(() -> new CorruptedFileException(folder.toFile(), "it has no snapshot"));
    reading = newest;
    RaftSnapshot snapshot = RaftSnapshot.read(newest);
    if (state != null) {
      state.restore(snapshot.state());
    }
    voters = snapshot.voters();
    term = position(newest).getTerm();
    index = position(newest).getIndex();
  }

  private void readEntries(Path folder) throws IOException {
    reading = folder;
    for (StoredSegment.Name segment : StoredSegment.list(folder)) {
      if (segment.last() > index) {
        reading = segment.file();
        Health end = StoredSegment.read(segment, this::accept);
        if (end == Health.DAMAGED) {
          throw new CorruptedFileException(segment.file().toFile(), "an entry is bad or missing");
        }
        if (end == Health.TORN) {
          LOG.warn("{} ends badly after entry {}", segment.file(), index);
          health = Health.TORN;
        }
      }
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
}
