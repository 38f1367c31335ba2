package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.task.StageProgress;

/** A stage's tasks and how many of them the log has accepted. */
final class StageState {
  final String name;
  final int order;

  final List<TaskState> tasks = new ArrayList<>();
  final Set<StageState> readers = new LinkedHashSet<>();
  final List<AcceptedAttempt> accepted = new ArrayList<>();
  int finished;

  long comparisons;
  long comparisonsLogged;
  double cost;
  double costLogged;

  /** The planned cost of the tasks whose times were measured, and those times. */
  double costTimed;

  double threadNanos;
  boolean hasPartitions;

  /** The number of ranges of this stage that a wanted task reads. */
  int neededRanges;

  boolean released;
  boolean dropped;

  StageState(String name, int order) {
    this.name = name;
    this.order = order;
  }

  boolean complete() {
    return accepted.size() == tasks.size();
  }

  StageProgress progress() {
    return new StageProgress(
        name, accepted.size(), tasks.size(), comparisonsLogged, comparisons, costLogged, cost);
  }
}
