package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The reads under way, which keep a dropped run's files until they end.
 *
 * <p>Time passes here only in ticks that the leader logs. So no clock decides, a new leader goes on
 * counting, and time without a leader is not held against a reader.
 */
@JsonIgnoreProperties("empty") // Formats 2 and 3 hold it.
public final class ReaderTable {
  /** The reader that stands for all who give no name. It is never released, and only lapses. */
  public static final String ANYONE = "";

  /** A hold lapses after more ticks than this without a renewal. */
  public static final int SILENT_TICKS = 6;

  /** A dropped run goes after more ticks than this, whoever reads it. */
  public static final int DROPPED_TICKS = 8_640;

  /** Further readers of one run count as {@link #ANYONE}. */
  static final int MOST_NAMES = 1_000;

  @JsonProperty private long ticks;

  /** By run and reader, the tick of the last renewal. */
  @JsonProperty private final TreeMap<String, TreeMap<String, Long>> holds = new TreeMap<>();

  /** The runs that only their readers still see, with the tick of the drop. */
  @JsonProperty private final TreeMap<String, Long> dropped = new TreeMap<>();

  public long ticks() {
    return ticks;
  }

  public boolean isEmpty() {
    return holds.isEmpty();
  }

  public boolean isDropped(String run) {
    return dropped.containsKey(run);
  }

  public boolean isHeld(String run) {
    return holds.containsKey(run) && !holds.get(run).isEmpty();
  }

  public long countHeld(String prefix) {
    return holds.keySet().stream().filter(run -> run.startsWith(prefix)).count();
  }

  /** Whether a reader of this name may have begun before now. */
  public boolean knows(String run, String reader) {
    TreeMap<String, Long> readers = holds.get(run);
    return readers != null
        && !reader.equals(ANYONE)
        && (readers.containsKey(reader) || readers.size() > MOST_NAMES);
  }

  public boolean renewedInThisTick(String run, String reader) {
    TreeMap<String, Long> readers = holds.get(run);
    return readers != null && Objects.equals(readers.get(reader), ticks);
  }

  public void hold(String run, String reader) {
    TreeMap<String, Long> readers = holds.computeIfAbsent(run, _ -> new TreeMap<>());
    readers.put(
        readers.size() < MOST_NAMES || readers.containsKey(reader) ? reader : ANYONE, ticks);
  }

  public void release(String run, String reader) {
    TreeMap<String, Long> readers = holds.get(run);
    if (readers != null) {
      readers.remove(reader);
    }
  }

  void drop(String run) {
    dropped.put(run, ticks);
  }

  public void tick() {
    ticks++;
    holds.values().forEach(readers -> readers.values().removeIf(at -> ticks - at > SILENT_TICKS));
    holds.keySet().removeIf(run -> ticks - dropped.getOrDefault(run, ticks) > DROPPED_TICKS);
  }

  /** Forgets the dropped runs that nobody reads or has as input any more, and returns them. */
  public List<String> takeUnread(Set<String> inputs) {
    holds.values().removeIf(Map::isEmpty);
    List<String> unread =
        dropped.keySet().stream()
            .filter(run -> !holds.containsKey(run) && !inputs.contains(run))
            .toList();
    unread.forEach(dropped::remove);
    return unread;
  }
}
