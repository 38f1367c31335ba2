package org.evenmatch.service.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader's list of the changes that later ones have kept from being confirmed. While such a
 * change has a turn, the changes that concern it and began from some position on wait.
 *
 * <p>A turn only delays. The log still checks every change, so a turn may run out or be lost with
 * the leader. It never holds up an older change, so no two wait for each other.
 */
final class ChangeTurns {
  /** How long a turn outlasts the last sign of its client or its node. */
  static final Duration LEASE = Duration.ofSeconds(2);

  private static final int MOST_TURNS = 1024;

  /** An upload, and what it changes. */
  record Change(String upload, String dataset, @Nullable String source) {
    private static final String OVERRIDE = "override ";

    static Change ofOverride(String dataset, @Nullable String source, String key) {
      return new Change(OVERRIDE + dataset + "/" + source + "/" + key, dataset, source);
    }

    /** Overrides are too short to wait for each other. */
    boolean concerns(Change other) {
      return !upload.equals(other.upload)
          && !(upload.startsWith(OVERRIDE) && other.upload.startsWith(OVERRIDE))
          && dataset.equals(other.dataset)
          && (source == null || other.source == null || source.equals(other.source));
    }
  }

  private record Turn(Change change, long from, long until) {}

  private final Map<String, Turn> turns = new HashMap<>();

  /** Gives a change a turn against those that began at this position or later, or extends it. */
  synchronized void give(Change change, long from, Duration lease) {
    Turn earlier = turns.get(change.upload());
    if (earlier != null || turns.size() < MOST_TURNS) {
      long first = earlier == null ? from : Math.min(from, earlier.from());
      turns.put(change.upload(), new Turn(change, first, System.nanoTime() + lease.toNanos()));
    }
  }

  /** False if it has none. */
  synchronized boolean renew(Change change) {
    boolean has = turns.containsKey(change.upload());
    if (has) {
      give(change, Long.MAX_VALUE, LEASE);
    }
    return has;
  }

  synchronized void end(String upload) {
    turns.remove(upload);
  }

  /** Whether a change that began at a position must wait. */
  synchronized boolean holdUp(Change change, long began) {
    long now = System.nanoTime();
    turns.values().removeIf(turn -> now - turn.until() > 0);
    return turns.values().stream()
        .anyMatch(turn -> began >= turn.from() && turn.change().concerns(change));
  }
}
