package org.evenmatch.task;

/** A stage's accepted and total tasks, planned comparisons and planned cost. */
public record StageProgress(
    String name,
    int tasksDone,
    int tasks,
    long comparisonsDone,
    long comparisons,
    double costDone,
    double cost) {}
