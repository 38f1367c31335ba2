package org.evenmatch.schedule;

/** Names a task for all time. */
public record TaskKey(RunKey run, String stage, int index) {}
