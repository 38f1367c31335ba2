package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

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

  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final List<RecentDrop> drops = new ArrayList<>();

  /** Those of all releases. It is made when it is needed, as every audit asks. */
  private @Nullable Set<String> names;

  /** How many there have ever been. */
  public long releases() {
    return releases;
  }

  /** About what one copy of each takes. It is 0 only if none is held. */
  public long bytes() {
    return waiting.stream().mapToLong(Release::bytes).sum();
  }

  /** How many names wait. A file that several have let go counts several times. */
  public int count() {
    return waiting.stream().mapToInt(each -> each.names().size()).sum();
  }

  /** Whether files have gone that no checkpoint covers yet. */
  public boolean owesCheckpoint() {
    return freedEarly > 0;
  }

  Set<String> names() {
    if (names == null) {
      names =
          waiting.stream()
              .flatMap(each -> each.names().stream())
              .collect(Collectors.toCollection(HashSet::new));
    }
    return names;
  }

  /** Holds files of a data set, or of the reference with this {@link Reference#pin pin}. */
  public void hold(String dataset, List<FileRef> files) {
    hold(files, _ -> dataset);
  }

  /** Holds files in one release, each for its own holder. */
  void hold(List<FileRef> files, Function<FileRef, String> holder) {
    releases += files.isEmpty() ? 0 : 1;
    files.stream()
        .collect(Collectors.groupingBy(holder, TreeMap::new, Collectors.toList()))
        .forEach(this::add);
  }

  private void add(String holder, List<FileRef> files) {
    waiting.add(
        new Release(
            releases,
            holder,
            files.stream().map(FileRef::name).sorted().toList(),
            files.stream().mapToLong(file -> Math.max(file.size(), LEAST_BYTES)).sum()));
    if (names != null) {
      names.addAll(waiting.getLast().names());
    }
  }

  /** The data set or reference for which a file waits, or else {@link #DROPPED}. */
  String holderOf(String list) {
    Stream<Release> holding = names().contains(list) ? waiting.stream() : Stream.empty();
    return holding
        .filter(each -> Collections.binarySearch(each.names(), list) >= 0)
        .map(Release::dataset)
        .filter(holder -> !holder.equals(DROPPED))
        .findFirst()
        .orElse(DROPPED);
  }

  /** What was dropped since the last checkpoint. */
  public List<RecentDrop> drops() {
    return List.copyOf(drops);
  }

  /** Comes before the release of its files. See {@link RecentDrop} for the arguments. */
  public void noteDrop(String name, @Nullable Long position, boolean keepsOverrides) {
    if (position != null) {
      drops.removeIf(earlier -> earlier.position() != null && earlier.name().equals(name));
    }
    drops.add(new RecentDrop(releases, name, position, keepsOverrides));
  }

  public void freeUpTo(long release) {
    drops.removeIf(drop -> drop.releases() < release);
    freeIf(each -> each.number() <= release);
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
    freeIf(each -> each.dataset().equals(DROPPED) && each.number() <= release);
    freedEarly = Math.max(freedEarly, release);
  }

  public void markDropped(String dataset) {
    waiting.replaceAll(
        each ->
            each.dataset().equals(dataset)
                ? new Release(each.number(), DROPPED, each.names(), each.bytes())
                : each);
  }

  void free(String dataset) {
    freeIf(each -> each.dataset().equals(dataset));
  }

  private void freeIf(Predicate<Release> which) {
    if (waiting.removeIf(which)) {
      names = null;
    }
  }
}
