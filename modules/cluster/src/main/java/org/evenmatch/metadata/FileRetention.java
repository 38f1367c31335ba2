package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * The garbage that stays on the disks for now. A recovery may go back to the last checkpoint, so
 * files that the checkpoint needs are deleted only after the next one.
 */
public final class FileRetention {
  /** Before this format, a drop freed its files at once. */
  private static final int HOLDS_DROPPED = 7;

  /** Before this format, so did the end of a backup. */
  private static final int HOLDS_AFTER_BACKUP = 8;

  /** The compactions that have taken effect, and how many of them a checkpoint covers. */
  @JsonProperty private long compactions;

  @JsonProperty private long checkpointed;
  @JsonProperty private List<String> checkpointHolders = List.of();

  /** What the compactions since the last checkpoint have made garbage, or null if not noted. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable TreeSet<String> compacted;

  /** Null until a log's first {@code ReleaseBatches}. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable HeldFiles held;

  /** That of the log entry that is being applied. It is not stored. */
  private int format = Integer.MAX_VALUE;

  /** Whether the state after the last compaction has been copied. */
  public boolean checkpointed() {
    return checkpointed == compactions;
  }

  public long compactions() {
    return compactions;
  }

  /** The garbage that waits for a checkpoint by itself. Until holding starts, none is noted. */
  public HeldFiles held() {
    return held == null ? new HeldFiles() : held;
  }

  public void startHolding() {
    held = held();
  }

  public void stamp(int entryFormat) {
    format = entryFormat;
  }

  /** Holds the files that only a backup has kept. */
  void holdAfterBackup(List<FileRef> files) {
    if (format >= HOLDS_AFTER_BACKUP && !files.isEmpty()) {
      startHolding();
      held().hold(HeldFiles.DROPPED, files);
    }
  }

  /** Holds the files of a dropped data set. The published ones do not count as dropped yet. */
  void holdDropped(String dataset, List<FileRef> files, Set<String> published) {
    if (format >= HOLDS_DROPPED && !files.isEmpty()) {
      startHolding();
      held().hold(files, file -> published.contains(file.name()) ? dataset : HeldFiles.DROPPED);
    }
  }

  /** Holds the files of a dropped run, and notes its drop. */
  void holdDropped(String run, List<FileRef> files) {
    if (format >= HOLDS_DROPPED && !files.isEmpty()) {
      startHolding();
      held().noteDrop(run, null, false);
      held().hold(HeldFiles.DROPPED, files);
    }
  }

  /** Notes a data set's drop, which is about to take this position. */
  public void noteDrop(String dataset, long position, boolean keepsOverrides) {
    if (format >= HOLDS_DROPPED) {
      startHolding();
      held().noteDrop(dataset, position, keepsOverrides);
    }
  }

  /** The files that a data set has let go earlier now count as dropped too. */
  public void markDropped(String dataset) {
    if (format >= HOLDS_DROPPED) {
      held().markDropped(dataset);
    } else {
      held().free(dataset);
    }
  }

  /** Rises with each change that makes garbage of files that an older log lists. */
  public long checkpointProgress() {
    return compactions + held().releases();
  }

  public List<String> checkpointHolders() {
    return checkpointHolders;
  }

  public void countCompaction() {
    compactions++;
    compacted = null;
  }

  /** Counts one whose garbage is known, so that no other garbage has to wait for a checkpoint. */
  public void countCompaction(Set<String> garbage) {
    TreeSet<String> waiting = checkpointed() ? new TreeSet<>() : compacted;
    countCompaction();
    if (waiting != null) {
      waiting.addAll(garbage);
      compacted = waiting;
    }
  }

  /** Whether all the garbage that waits for a checkpoint is {@link #awaitsCheckpoint named}. */
  public boolean namesWhatWaits() {
    return checkpointed() || compacted != null;
  }

  public boolean awaitsCheckpoint(String name) {
    return held().names().contains(name) || (compacted != null && compacted.contains(name));
  }

  public void markCheckpoint(long covered, List<String> holders) {
    checkpointed = Math.clamp(covered, checkpointed, compactions);
    compacted = checkpointed() ? null : compacted;
    checkpointHolders = holders;
  }
}
