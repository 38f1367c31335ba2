package org.evenmatch.task;

/** A range of partitions from a range of an earlier stage's tasks. Ends are exclusive. */
public record Input(
    String stage, int firstTask, int endTask, int firstPartition, int endPartition) {}
