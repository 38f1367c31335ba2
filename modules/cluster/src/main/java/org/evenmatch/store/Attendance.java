package org.evenmatch.store;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.evenmatch.base.Waits;
import org.evenmatch.membership.Threads;
import org.jspecify.annotations.Nullable;

/**
 * Which storage nodes answer a call. A small round is over before the failure detector notices a
 * death, so its commits rest on a roll call that began no earlier than the round. That call runs
 * beside the round's work.
 */
final class Attendance {
  /** Rolls begin at least this far apart for each node: three a second among 1,000 nodes. */
  private static final long GAP_NANOS_PER_NODE = 300_000;

  /** A round that lasts longer calls the roll again. */
  private static final long OLDEST_NANOS = 2_000_000_000L;

  /** Rounds and waiting commits call the roll more often than this. */
  private static final long ABSENCE_NANOS = 5_000_000_000L;

  private static final int NOTED_RUNS = 256;

  private record Roll(Map<String, String> boots, long begins, Future<Set<String>> present) {}

  private record Absence(Set<String> nodes, long noticed) {}

  private final UnaryOperator<Set<String>> callRoll;
  private final LongSupplier nanoClock;
  private final SequencedMap<String, Long> starts = new LinkedHashMap<>();
  private @Nullable Roll ended;
  private @Nullable Roll latest;
  private volatile Absence absence = new Absence(Set.of(), 0);

  /** The function calls some nodes, and returns those that answer. */
  Attendance(UnaryOperator<Set<String>> callRoll, LongSupplier nanoClock) {
    this.callRoll = callRoll;
    this.nanoClock = nanoClock;
  }

  /** Notes that a run begins, and calls these processes, by their nodes' ids, in the background. */
  synchronized void begin(String run, Map<String, String> boots) {
    starts.putLast(run, nanoClock.getAsLong());
    if (starts.size() > NOTED_RUNS) {
      starts.pollFirstEntry();
    }
    var _ = rollSince(List.of(), boots);
  }

  /** The processes that have answered since the latest of some runs began, or else since now. */
  Set<String> since(List<String> runs, Map<String, String> boots) {
    return Waits.result(rollSince(runs, boots).present);
  }

  /** The nodes that have missed the roll which ended last, if that was a moment ago. */
  Set<String> absent() {
    Absence last = absence;
    return nanoClock.getAsLong() - last.noticed <= ABSENCE_NANOS ? last.nodes : Set.of();
  }

  private Set<String> call(Set<String> asked) {
    Set<String> present = callRoll.apply(asked);
    absence =
        new Absence(
            Set.copyOf(DiskAudit.except(List.copyOf(asked), present)), nanoClock.getAsLong());
    return present;
  }

  private synchronized Roll rollSince(List<String> runs, Map<String, String> boots) {
    long now = nanoClock.getAsLong();
    long age =
        runs.stream()
            .map(starts::get)
            .filter(Objects::nonNull)
            .mapToLong(start -> now - start)
            .min()
            .orElse(0);
    Roll last = latest;
    Predicate<Roll> counts =
        roll -> roll.boots.equals(boots) && now - roll.begins <= Math.min(age, OLDEST_NANOS);
    if (last != null && last.present.isDone()) {
      ended = last;
    }
    // Rounds overlap, and a commit need not wait for the roll of the next one.
    if (ended != null && counts.test(ended)) {
      return ended;
    }
    if (last != null && counts.test(last)) {
      return last;
    }
    long pause =
        last == null ? 0 : Math.max(0, last.begins + GAP_NANOS_PER_NODE * boots.size() - now);
    Map<String, String> asked = Map.copyOf(boots);
    FutureTask<Set<String>> present =
        new FutureTask<>(
            () -> {
              Threads.sleep(Duration.ofNanos(pause));
              return call(asked.keySet());
            });
    Thread.startVirtualThread(present);
    latest = new Roll(asked, now + pause, present);
    return latest;
  }
}
