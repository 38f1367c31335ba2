package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The {@link Reference references}' values, and when each changed. {@link FileReferences} has their
 * files, and {@link DatasetTable} their snapshots.
 */
public final class NamedReferences {
  /** A value, with the position and key of the swap that set it. */
  record Entry(byte[] value, long position, String key) {}

  /** The number of swaps so far. */
  @JsonProperty private long position;

  /** A removed name leaves no entry, so every absent name counts as changed at this position. */
  @JsonProperty private long lastRemoval;

  /** No swap may state an earlier time. */
  @JsonProperty private long sealed;

  /** The swaps up to this position came with a backup. */
  @JsonProperty private long restoredUpTo;

  @JsonProperty private final TreeMap<String, Entry> entries = new TreeMap<>();

  public long position() {
    return position;
  }

  public long sealed() {
    return sealed;
  }

  /** Returns the sealed time, which never falls. */
  public long seal(long time) {
    sealed = Math.max(sealed, time);
    return sealed;
  }

  /** The names that start with a prefix, in order. */
  public List<String> names(String prefix) {
    return entries.tailMap(prefix).keySet().stream()
        .takeWhile(name -> name.startsWith(prefix))
        .toList();
  }

  public boolean contains(String name) {
    return entries.containsKey(name);
  }

  public byte[] value(String name) {
    return Objects.requireNonNull(entries.get(name)).value();
  }

  public boolean wasSetBy(String name, String key) {
    Entry entry = entries.get(name);
    return entry != null && entry.key().equals(key);
  }

  public boolean changedAfter(String name, long seen) {
    Entry entry = entries.get(name);
    return (entry == null ? lastRemoval : entry.position()) > seen;
  }

  void noteRestore() {
    restoredUpTo = position;
  }

  /** Whether a reference is still as a backup had it. */
  public boolean isRestored(String name) {
    return !changedAfter(name, restoredUpTo);
  }

  public void swap(String key, List<Reference> puts, List<String> removals) {
    position++;
    puts.forEach(put -> entries.put(put.name(), new Entry(put.value(), position, key)));
    if (entries.keySet().removeAll(Set.copyOf(removals))) {
      lastRemoval = position;
    }
  }
}
