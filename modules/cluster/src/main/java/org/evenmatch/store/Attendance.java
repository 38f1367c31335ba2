package org.evenmatch.store;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Threads;

/**
 * Which storage nodes answer calls. A small round is over before the failure detector notices a
 * death, so a node's copies count for a commit only if it has answered a call that began no earlier
 * than the round, and in the last 2 s. While rounds go on, the roll is called often enough for
 * that, so a commit seldom waits. See journal/commits-that-wait-for-little.md.
 */
final class Attendance {
  /** Rolls begin at least this far apart for each node: three a second among 1,000 nodes. */
  private static final long GAP_NANOS_PER_NODE = 300_000;

  private static final long OLDEST_NANOS = 2_000_000_000L;

  /** With this, a node's last answer is recent enough for a second of silence. */
  private static final long REFRESH_NANOS = 750_000_000L;

  /** By then a round's next commit has come, or its run logs its steps and calls for itself. */
  private static final long ROUND_NANOS = 3_000_000_000L;

  /** Rounds and waiting commits call the roll more often than this. */
  private static final long ABSENCE_NANOS = 5_000_000_000L;

  /** After this, the last few nodes are worth a look at whether the commit needs them. */
  private static final Duration STRAGGLING = Duration.ofMillis(50);

  private static final int NODES_PER_STRAGGLER = 50;
  private static final int NOTED_RUNS = 256;

  private final Function<Set<String>, Map<String, CompletableFuture<Boolean>>> callRoll;
  private final LongSupplier nanoClock;
  private final long silenceNanos;
  private final long origin;
  private final SequencedMap<String, Long> starts = new LinkedHashMap<>();
  private final Map<String, Seat> seats = new HashMap<>();
  private long nextRollAt;
  private long refreshUntil;

  /**
   * The function calls some nodes, and tells of each whether it answers.
   *
   * @param silence a node that has left a call unanswered for so long is absent
   */
  Attendance(
      Function<Set<String>, Map<String, CompletableFuture<Boolean>>> callRoll,
      Duration silence,
      LongSupplier nanoClock) {
    this.silenceNanos = silence.toNanos();
    this.callRoll = callRoll;
    this.nanoClock = nanoClock;
    this.origin = nanoClock.getAsLong() - ABSENCE_NANOS;
  }

  /** Notes that a run begins, and calls these processes, by their nodes' ids, in the background. */
  synchronized void begin(String run, Map<String, String> boots) {
    starts.putLast(run, now());
    if (starts.size() > NOTED_RUNS) {
      starts.pollFirstEntry();
    }
    var _ = since(List.of(run), boots);
  }

  /** Calls the roll again if that is due, and a round is under way. */
  synchronized void refresh(Map<String, String> boots) {
    if (now() < refreshUntil) {
      var _ = callUnlessAskedSince(now() - REFRESH_NANOS, boots);
    }
  }

  /** The roll for a commit of some runs: since the latest of them began, or else since now. */
  synchronized Roll since(List<String> runs, Map<String, String> boots) {
    long now = now();
    Long start =
        runs.stream().map(starts::get).filter(Objects::nonNull).max(Long::compare).orElse(null);
    if (start != null) {
      refreshUntil = now + ROUND_NANOS;
    }
    return callUnlessAskedSince(start == null ? now : Math.max(start, now - OLDEST_NANOS), boots);
  }

  /** The nodes that are absent, or were a moment ago, and for how long each has not answered. */
  synchronized Map<String, Duration> absent() {
    long now = now();
    Map<String, Duration> absent = new HashMap<>();
    seats.forEach(
        (node, seat) -> {
          if (seat.isAbsent(now)) {
            absent.put(node, Duration.ofNanos(seat.knownUntil(now) - seat.silentSince));
          }
        });
    return absent;
  }

  private Roll callUnlessAskedSince(long from, Map<String, String> boots) {
    seats.entrySet().removeIf(it -> !it.getValue().boot.equals(boots.get(it.getKey())));
    Map<String, Seat> due = new HashMap<>();
    boots.forEach(
        (node, boot) -> {
          Seat seat = seats.computeIfAbsent(node, _ -> new Seat(boot));
          if (seat.askedAt < from) {
            due.put(node, seat);
          }
        });
    if (!due.isEmpty()) {
      long now = now();
      long begins = Math.max(now, nextRollAt);
      nextRollAt = begins + GAP_NANOS_PER_NODE * due.size();
      due.values().forEach(seat -> seat.ask(begins));
      Thread.startVirtualThread(() -> call(due, begins, Duration.ofNanos(begins - now)));
    }
    return new Roll(Map.copyOf(seats), from);
  }

  private void call(Map<String, Seat> due, long begins, Duration pause) {
    Map<String, CompletableFuture<Boolean>> answers = Map.of();
    try {
      Threads.sleep(pause);
      answers = callRoll.apply(due.keySet());
    } catch (Failure _) {
      // The members have just changed, and the next roll has the new ones.
    } finally {
      for (Map.Entry<String, Seat> asked : due.entrySet()) {
        var _ =
            answers
                .getOrDefault(asked.getKey(), CompletableFuture.completedFuture(false))
                .thenAccept(answered -> note(asked.getValue(), begins, answered));
      }
    }
  }

  private synchronized void note(Seat seat, long begun, boolean answered) {
    seat.note(begun, answered, now());
    notifyAll();
  }

  /** Above zero, which stands for never. */
  private long now() {
    return nanoClock.getAsLong() - origin;
  }

  /** The answers that count for one commit. */
  final class Roll {
    private final Map<String, Seat> asked;
    private final long from;

    private Roll(Map<String, Seat> asked, long from) {
      this.asked = asked;
      this.from = from;
    }

    /** The nodes that are present, once all but a few stragglers are present or absent. */
    Set<String> afterMost() {
      return await(asked.keySet(), Math.ceilDiv(asked.size(), NODES_PER_STRAGGLER));
    }

    /** The nodes that are present, once each of these is present or absent. */
    Set<String> after(Collection<String> nodes) {
      return await(nodes, 0);
    }

    private Set<String> await(Collection<String> nodes, int stragglers) {
      long start = System.nanoTime();
      synchronized (Attendance.this) {
        while (undecided(nodes) > (Threads.passed(STRAGGLING, start) ? stragglers : 0)) {
          try {
            Attendance.this.wait(STRAGGLING.toMillis());
          } catch (InterruptedException e) {
            throw Failure.interrupted(e);
          }
        }
        long now = now();
        return asked.entrySet().stream()
            .filter(it -> it.getValue().vouchedAt >= from && !it.getValue().isAbsent(now))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
      }
    }

    private int undecided(Collection<String> nodes) {
      long now = now();
      int count = 0;
      for (String node : nodes) {
        Seat seat = asked.get(node);
        if (seat != null && seat.vouchedAt < from && seat.mayAnswer(now)) {
          count++;
        }
      }
      return count;
    }
  }

  /** The calls to one process. */
  private final class Seat {
    final String boot;

    /** When the latest call began, and the latest that it has answered. */
    long askedAt;

    long vouchedAt;
    long silentSince;

    /** When a call last failed, unless it has answered since. */
    long failedAt;

    int open;

    /** Since when calls have been open without a break. */
    long openSince;

    Seat(String boot) {
      this.boot = boot;
    }

    void ask(long begins) {
      if (open == 0 && !isAbsent(begins)) {
        silentSince = begins;
        failedAt = 0;
      }
      openSince = open == 0 ? begins : openSince;
      askedAt = begins;
      open++;
    }

    void note(long begun, boolean answered, long now) {
      open--;
      if (answered) {
        vouchedAt = Math.max(vouchedAt, begun);
        silentSince = now;
        failedAt = 0;
      } else if (begun >= vouchedAt) {
        failedAt = Math.max(now, begun);
      }
    }

    /** One whose calls had all failed gets its time again, as it may have come back since. */
    boolean mayAnswer(long now) {
      return open > 0 && (!isAbsent(now) || now - openSince < silenceNanos);
    }

    long knownUntil(long now) {
      return open > 0 ? now : failedAt;
    }

    boolean isAbsent(long now) {
      return failedAt > 0
          ? now - knownUntil(now) <= ABSENCE_NANOS
          : open > 0 && now - silentSince >= silenceNanos;
    }
  }
}
