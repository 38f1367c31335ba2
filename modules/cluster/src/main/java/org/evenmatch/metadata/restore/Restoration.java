package org.evenmatch.metadata.restore;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.FileOwners;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.IdGaps.Numbers;
import org.evenmatch.metadata.PendingRestore;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.AgeReaders;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.FinishCompaction;
import org.jspecify.annotations.Nullable;

/**
 * The commands of a restore. The backup's state waits in a {@link PendingRestore}, and its files
 * live and are healed, but users see none of that until {@link Finish} replaces the tables in one
 * log entry.
 *
 * <p>Restored files keep their names, as other files name them. Their owners are closed from the
 * start, so whatever a failed restore leaves on a disk is garbage. While a restore is on its way,
 * no garbage is deleted but what {@link Abandon} names.
 */
public final class Restoration {
  private static final long RUNS_PER_SECOND = 100;
  private static final long CHANGES_PER_SECOND = 10_000;

  private Restoration() {}

  /**
   * A backup as a cluster takes it.
   *
   * @param id a hash of the state that will be installed
   * @param commands begin the restore, if they are submitted in this order
   * @param files the names of the files that must arrive
   * @param credentials how many credentials of sources the backup has
   */
  public record Plan(
      String id, List<Command<Boolean>> commands, List<String> files, int credentials) {
    /** Ends the work that was under way in a backup's state, which it changes. */
    public static Plan of(ClusterState backup) {
      settle(backup);
      FileTable files = backup.files();
      List<byte[]> parts = FrameParts.of(backup).parts();
      ByteArrayOutputStream hashes = new ByteArrayOutputStream();
      parts.forEach(part -> hashes.writeBytes(StrongHash.of(part, 0, part.length).toByteArray()));
      HashValue128 hash = StrongHash.of(hashes.toByteArray(), 0, hashes.size());
      String id =
          "%016x%016x".formatted(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
      int count = parts.size();
      List<Command<Boolean>> commands = new ArrayList<>();
      commands.add(new Begin(id, count, files.snapshotOwners(), backup.numbers().skipped(), null));
      for (int part = 0; part < count; part++) {
        commands.add(new AddPart(id, part, parts.get(part)));
      }
      return new Plan(
          id,
          commands,
          files.locations().namesWhere(_ -> true),
          backup.credentials().find(null, null).size());
    }

    /** The commands that free those of an earlier attempt's files which this backup lacks. */
    public List<Abandon> freeing(List<String> earlier) {
      Set<String> needed = earlier.isEmpty() ? Set.of() : Set.copyOf(files);
      return earlier.stream()
          .filter(name -> !needed.contains(name))
          .gather(Gatherers.windowFixed(FindFiles.NAMES_PER_MESSAGE))
          .map(names -> new Abandon(id, names))
          .toList();
    }

    private static void settle(ClusterState state) {
      finishCompaction(state);
      while (!state.runs().idle()) {
        String run = state.runs().unfinished().getFirst();
        RunInfo ended =
            new AbortRun(run, "it had not ended when the backup was made", RunFigures.NONE, 0)
                .apply(state);
        // Other runs are started again by whoever needs them.
        if (!ended.kind().equals(Compactions.JOB)) {
          new DropRun(run).apply(state);
        }
      }
      while (!state.runs().readers().isEmpty()) {
        new AgeReaders(state.runs().readers().ticks()).apply(state);
      }
      ReleaseBatches.release(
          state.datasets().uploads().stream().map(DatasetTable.Upload::id).toList(), state);
      state.runs().recoveredAt = null;
    }
  }

  /** Throws BAD_INPUT unless the cluster can take a restore. */
  public record RequireEmpty() implements Query<Boolean> {
    @Override
    public Boolean read(ClusterState state) {
      PendingRestore.requireEmpty(state);
      return true;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /**
   * Takes the place of any other restore.
   *
   * @param unused the cluster's own ids skip to these, which are past the backup's
   * @param epochSecond gave those ids up to format 7
   */
  record Begin(
      String id, int parts, FileOwners owners, @Nullable Numbers unused, @Nullable Long epochSecond)
      implements Command<Boolean> {
    @Override
    public Boolean apply(ClusterState state) {
      PendingRestore.begin(state, id, parts);
      finishCompaction(state);
      ReleaseBatches.release(List.of(), state);
      state.skipTo(unused != null ? unused : ofSecond(Objects.requireNonNull(epochSecond)));
      state.files().snapshotOwners().closeThoseOf(owners);
      return true;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** Logs a part of the state, which may be too large for one entry. */
  record AddPart(String id, int part, byte[] bytes) implements Command<Boolean> {
    @Override
    public Boolean apply(ClusterState state) {
      PendingRestore.current(state, id).addPart(part, bytes);
      return true;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** The names of all files that this attempt, or an earlier one, has sent. */
  public record ListSent(String id) implements Query<String[]> {
    @Override
    public String[] read(ClusterState state) {
      return PendingRestore.current(state, id).arrivedFiles().toArray(String[]::new);
    }

    @Override
    public Class<String[]> answerType() {
      return String[].class;
    }
  }

  /** Frees files that came with another backup. */
  public record Abandon(String id, List<String> names) implements Command<Boolean> {
    @Override
    public Boolean apply(ClusterState state) {
      PendingRestore.current(state, id).abandon(names, state.files());
      return true;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** Throws unless the restore is on its way, and the file can be one of the backup's. */
  public record TakesFile(String id, String name) implements Query<Boolean> {
    @Override
    public Boolean read(ClusterState state) {
      var _ = PendingRestore.current(state, id);
      if (!state.files().isClosed(FileNames.owner(name))) {
        throw Failure.badInput("the backup has no file " + name);
      }
      return true;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** Lets a file live whose copies are written. */
  public record AddFile(String id, FileRef file) implements Command<Boolean> {
    @Override
    public Boolean apply(ClusterState state) {
      PendingRestore restore = PendingRestore.current(state, id);
      state.files().revive(file);
      return restore.noteArrival(file.name());
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }

    @Override
    public boolean grows() {
      return true;
    }
  }

  /** The files that have arrived and still have a holder. None once the restore has finished. */
  public record ListArrived(String id) implements Query<FileRef[]> {
    @Override
    public FileRef[] read(ClusterState state) {
      if (PendingRestore.hasFinished(state, id)) {
        return new FileRef[0];
      }
      return PendingRestore.current(state, id)
          .arrivedFiles()
          .flatMap(name -> state.files().find(name).stream())
          .filter(file -> !file.holders().isEmpty())
          .toArray(FileRef[]::new);
    }

    @Override
    public Class<FileRef[]> answerType() {
      return FileRef[].class;
    }
  }

  /**
   * Makes the backup's state the cluster's, if all its files have their copies.
   *
   * @param credentials whether the backup's credentials of sources are registered
   * @param epochSecond gave the next ids up to format 7
   * @param merges null in format 6, where they replaced the cluster's own
   */
  public record Finish(
      String id, boolean credentials, @Nullable Long epochSecond, @Nullable Boolean merges)
      implements Command<Boolean> {
    public Finish(String id, boolean credentials) {
      this(id, credentials, null, true);
    }

    @Override
    public Boolean apply(ClusterState state) {
      if (PendingRestore.hasFinished(state, id)) {
        return true;
      }
      ClusterState backup = PendingRestore.current(state, id).decode();
      Numbers own = state.numbers();
      backup.skipTo(
          epochSecond == null
              ? new Numbers(own.run() + 1, own.position() + 1)
              : ofSecond(Math.max(epochSecond, secondAfter(own))));
      state.takeOver(backup, credentials && merges == null);
      if (credentials) {
        state.credentials().addAll(backup.credentials());
      }
      state.backups().restoring = null;
      state.backups().restored = id;
      state.backups().noteGoingBack();
      return true;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** Up to format 7, ids came from a clock, and the logs of those formats must replay alike. */
  private static Numbers ofSecond(long second) {
    return new Numbers(second * RUNS_PER_SECOND, second * CHANGES_PER_SECOND);
  }

  private static long secondAfter(Numbers used) {
    return 1 + Math.max((used.run() + 1) / RUNS_PER_SECOND, used.position() / CHANGES_PER_SECOND);
  }

  /** The open compaction is known by the latest number, which another history may raise. */
  private static void finishCompaction(ClusterState state) {
    Compactions.open(state).ifPresent(run -> new FinishCompaction(run.id()).apply(state));
  }
}
