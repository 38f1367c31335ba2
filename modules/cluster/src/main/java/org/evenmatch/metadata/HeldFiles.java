package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.files.FileRef;

/**
 * The files that batches, runs and named references have let go. An older log still lists them, so
 * they stay on the disks until a checkpoint can take the place of that log.
 */
public final class HeldFiles {
  /** A file counts as at least so large, which bounds the number of names too. */
  private static final int LEAST_BYTES = 16 << 10;

  /** Stands for the data set in a release of what users have dropped. */
  static final String DROPPED = "";

  record Release(long number, String dataset, List<String> names, long bytes) {}

  @JsonProperty private long releases;
  @JsonProperty private final List<Release> waiting = new ArrayList<>();

  /** The latest release that was freed without a checkpoint, or 0 once one covers it. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private long freedEarly;

  /** How many there have ever been. */
  public long releases() {
    return releases;
  }

  /** About what one copy of each takes. It is 0 only if none is held. */
  public long bytes() {
    return waiting.stream().mapToLong(Release::bytes).sum();
  }

  /** Whether files have gone that no checkpoint covers yet. */
  public boolean owesCheckpoint() {
    return freedEarly > 0;
  }

  Set<String> names() {
    return waiting.stream().flatMap(each -> each.names().stream()).collect(Collectors.toSet());
  }

  /** Holds files of a data set, or of the reference with this {@link Reference#pin pin}. */
  public void hold(String dataset, List<FileRef> files) {
    if (!files.isEmpty()) {
      waiting.add(
          new Release(
              ++releases,
              dataset,
              files.stream().map(FileRef::name).sorted().toList(),
              files.stream().mapToLong(file -> Math.max(file.size(), LEAST_BYTES)).sum()));
    }
  }

  public void freeUpTo(long release) {
    waiting.removeIf(each -> each.number() <= release);
    freedEarly = freedEarly <= release ? 0 : freedEarly;
  }

  public void freeEarly(long release) {
    freeUpTo(release);
    freedEarly = Math.max(freedEarly, release);
  }

  /** Whether any of the files are of something that was dropped. */
  public boolean hasDropped() {
    return waiting.stream().anyMatch(each -> each.dataset().equals(DROPPED));
  }

  /** Frees only those, without a checkpoint. */
  public void freeDroppedEarly(long release) {
    waiting.removeIf(each -> each.dataset().equals(DROPPED) && each.number() <= release);
    freedEarly = Math.max(freedEarly, release);
  }

  void markDropped(String dataset) {
    waiting.replaceAll(
        each ->
            each.dataset().equals(dataset)
                ? new Release(each.number(), DROPPED, each.names(), each.bytes())
                : each);
  }

  void free(String dataset) {
    waiting.removeIf(each -> each.dataset().equals(dataset));
  }
}
