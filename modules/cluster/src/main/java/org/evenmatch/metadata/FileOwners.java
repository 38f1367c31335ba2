package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evenmatch.files.FileNames;

/**
 * The uploads and runs that write files. An owner is open, then closed for ever. Most closed owners
 * need no entry, as their ids tell that their time has passed.
 */
public final class FileOwners {
  private static final Pattern RUN_ID = Pattern.compile("(.+)-([1-9][0-9]{0,17})");

  @JsonProperty private final TreeSet<String> open = new TreeSet<>();
  @JsonProperty private final TreeSet<String> closed = new TreeSet<>();

  /** An upload whose id sorts before this is closed unless it is open, and needs no entry. */
  @JsonProperty private String horizon = UploadIds.LEAST;

  /** For each kind of run, the latest number. Up to it, an id that is not open is closed. */
  @JsonProperty private final TreeMap<String, Long> latestRuns = new TreeMap<>();

  /** Lets an owner write files. Does nothing if the owner is, or ever was, open. */
  void open(String owner) {
    FileNames.checkOwner(owner);
    if (!isClosed(owner)) {
      open.add(owner);
    }
  }

  /** Opens the owner {@code kind-number}, and returns it. A kind's numbers must rise. */
  String openRun(String kind, long number) {
    String id = kind + "-" + number;
    open(id);
    latestRuns.put(kind, number);
    closed.subSet(kind + "-", kind + ".").removeIf(this::isPastRun);
    return id;
  }

  long latestRun(String kind) {
    return latestRuns.getOrDefault(kind, 0L);
  }

  boolean isOpen(String owner) {
    return open.contains(owner);
  }

  boolean isClosed(String owner) {
    return closed.contains(owner) || (!isOpen(owner) && (isPastUpload(owner) || isPastRun(owner)));
  }

  private boolean isPastUpload(String owner) {
    return owner.startsWith(UploadIds.LEAST) && owner.compareTo(horizon) < 0;
  }

  private boolean isPastRun(String owner) {
    Matcher id = RUN_ID.matcher(owner);
    return id.matches() && Long.parseLong(id.group(2)) <= latestRun(id.group(1));
  }

  /** False only for an upload from this position on, or a run with a higher number. */
  static boolean precedes(String owner, long position, long run) {
    if (owner.startsWith(UploadIds.LEAST)) {
      return owner.compareTo(UploadIds.before(position)) < 0;
    }
    Matcher id = RUN_ID.matcher(owner);
    return !id.matches() || Long.parseLong(id.group(2)) <= run;
  }

  /** Closes the uploads of earlier positions that have yet to open. */
  void closeUploadsBefore(long position) {
    horizon = Collections.max(List.of(horizon, UploadIds.before(position)));
    closed.subSet(UploadIds.LEAST, horizon).clear();
  }

  void close(String owner) {
    open.remove(owner);
    if (!isClosed(owner)) {
      closed.add(owner);
    }
  }

  /** Closes the owners of another history, but for those that are open here. */
  public void closeThoseOf(FileOwners other) {
    horizon = Collections.max(List.of(horizon, other.horizon));
    other.latestRuns.forEach((kind, number) -> latestRuns.merge(kind, number, Math::max));
    Stream.concat(other.closed.stream(), other.open.stream())
        .filter(owner -> !isOpen(owner))
        .forEach(this::close);
  }

  boolean anyOpen() {
    return !open.isEmpty();
  }
}
