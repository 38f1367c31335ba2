package org.evenmatch.schedule;

/**
 * One epoch of a run. Within it, a task's name fixes its output.
 *
 * @param play tells apart the tries that began without the log, whose decisions may differ; else 0
 */
public record RunKey(String id, int epoch, long play) {
  public RunKey(String id, int epoch) {
    this(id, epoch, 0);
  }

  public String name() {
    return id + "#" + epoch + (play == 0 ? "" : "-" + Long.toHexString(play));
  }
}
