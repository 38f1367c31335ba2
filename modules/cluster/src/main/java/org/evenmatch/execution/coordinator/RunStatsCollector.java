package org.evenmatch.execution.coordinator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunJournal;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.record.Text;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.task.RunEvent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** A run's figures as the leader gathers them, and those that the log has yet to get. */
final class RunStatsCollector {
  private static final Logger LOG = LoggerFactory.getLogger(RunStatsCollector.class);
  private static final int MAX_TEXT = 300;
  private static final int FEW_WORKERS = 16;

  /** The log gets one tally in this time at most. Workers repeat theirs to a new leader. */
  private static final long NANOS_PER_TALLY = 5_000_000;

  private final LongSupplier clock;
  private final RunJournal all = new RunJournal();
  private final Map<String, WorkerCounters> newTallies = new LinkedHashMap<>();
  private final List<RunEvent> newEvents = new ArrayList<>();
  private final Set<String> workers = new HashSet<>();

  private @Nullable WorkerSet enrolled;
  private boolean small;
  private boolean omitted;
  private long talliesTakenAt = System.nanoTime();

  RunStatsCollector(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Several small runs a second would flood the node's log with stages, and Raft's with tallies.
   */
  synchronized void setSmall(boolean on) {
    small = on;
  }

  private boolean omitsIdle(WorkerSet workerSet) {
    omitted = small && workerSet.nodes().size() > FEW_WORKERS;
    return omitted;
  }

  synchronized void restore(RunFigures logged) {
    all.add(logged);
  }

  /** Lists the workers that the run could use, even if they stay idle. */
  @SuppressWarnings("ReferenceEquality") // The coordinator keeps one worker set until it changes.
  synchronized void enrol(WorkerSet workerSet) {
    if (workerSet == enrolled || omitsIdle(workerSet)) {
      return;
    }
    enrolled = workerSet;
    for (Scheduler.Node node : workerSet.nodes()) {
      if (node.up() && node.computes() && workers.add(node.name())) {
        count(new WorkerCounters(node.name(), node.boot(), 0, 0, 0, 0));
      }
    }
  }

  synchronized void count(WorkerCounters tally) {
    if (workers.contains(tally.name()) || tally.busyNanos() > 0) {
      newTallies.merge(tally.key(), tally, WorkerCounters::max);
    }
  }

  synchronized void note(RunEvent.Type type, String text) {
    String start = Text.first(text, MAX_TEXT);
    String brief = start.equals(text) ? text : start + "...";
    add(new RunEvent(clock.getAsLong(), type, brief));
  }

  synchronized void noteTakeover() {
    add(RunEvent.takeoverAt(clock.getAsLong()));
  }

  private void add(RunEvent event) {
    if (all.add(event)) {
      newEvents.add(event);
      LOG.atLevel(!small || event.type() == RunEvent.Type.RETRY ? Level.INFO : Level.DEBUG)
          .log(
              "{}: {}",
              event.type().name().toLowerCase(Locale.ROOT).replace('_', ' '),
              event.text());
    }
  }

  synchronized boolean hasNewEvents() {
    return !newEvents.isEmpty();
  }

  synchronized RunFigures takeNews() {
    List<WorkerCounters> tallies = List.of();
    long now = System.nanoTime();
    if (now - talliesTakenAt >= newTallies.size() * NANOS_PER_TALLY) {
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
    RunFigures figures = all.figures();
    return new RunFigures(figures.tallies(), figures.events(), omitted ? true : null);
  }
}
