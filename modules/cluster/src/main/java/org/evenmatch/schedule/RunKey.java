package org.evenmatch.schedule;

/** One epoch of a run. Within it, a task's name fixes its output. */
public record RunKey(String id, int epoch) {
  public String name() {
    return id + "#" + epoch;
  }
}
