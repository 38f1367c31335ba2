package org.evenmatch.stage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunJournal;
import org.evenmatch.metadata.Tally;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.task.RunEvent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A run's figures as the leader gathers them, and those that the log has yet to get. */
final class Chronicle {
  private static final Logger LOG = LoggerFactory.getLogger(Chronicle.class);
  private static final int MAX_TEXT = 300;

  /** The log gets one tally in this time at most. Workers repeat theirs to a new leader. */
  private static final long NANOS_A_TALLY = 5_000_000;

  private final RunJournal all = new RunJournal();
  private final Map<String, Tally> newTallies = new LinkedHashMap<>();
  private final List<RunEvent> newEvents = new ArrayList<>();
  private final Set<String> workers = new HashSet<>();

  private @Nullable Crew enrolled;
  private long talliesTakenAt = System.nanoTime();

  synchronized void restore(RunFigures logged) {
    all.add(logged);
  }

  /** Lists the workers that the run could use, even if they stay idle. */
  @SuppressWarnings("ReferenceEquality") // The coordinator keeps one crew until it changes.
  synchronized void enrol(Crew crew) {
    if (crew == enrolled) {
      return;
    }
    enrolled = crew;
    for (Scheduler.Node node : crew.nodes()) {
      if (node.up() && node.computes() && workers.add(node.name())) {
        count(new Tally(node.name(), node.boot(), 0, 0, 0, 0));
      }
    }
  }

  synchronized void count(Tally tally) {
    if (workers.contains(tally.name()) || tally.busyNanos() > 0) {
      newTallies.merge(tally.key(), tally, Tally::max);
    }
  }

  synchronized void note(RunEvent.Type type, String text) {
    String brief = text.length() > MAX_TEXT ? text.substring(0, MAX_TEXT) + "..." : text;
    RunEvent event = new RunEvent(System.currentTimeMillis(), type, brief);
    if (all.add(event)) {
      newEvents.add(event);
      LOG.info("{}: {}", type.name().toLowerCase(Locale.ROOT).replace('_', ' '), brief);
    }
  }

  synchronized boolean hasNewEvents() {
    return !newEvents.isEmpty();
  }

  synchronized RunFigures takeNews() {
    List<Tally> tallies = List.of();
    long now = System.nanoTime();
    if (now - talliesTakenAt >= newTallies.size() * NANOS_A_TALLY) {
      tallies = List.copyOf(newTallies.values());
      tallies.forEach(all::add);
      newTallies.clear();
      talliesTakenAt = now;
    }
    RunFigures news = new RunFigures(tallies, List.copyOf(newEvents));
    newEvents.clear();
    return news;
  }

  synchronized RunFigures all() {
    newTallies.values().forEach(all::add);
    return all.figures();
  }
}
