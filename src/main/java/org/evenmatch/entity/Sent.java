package org.evenmatch.entity;

import java.util.List;
import org.evenmatch.task.Stage;

/**
 * What a task sent on to a level.
 *
 * @param questions the vertices whose entity it asked for
 */
record Sent(long links, long questions) {
  static Sent total(List<Stage.Accepted<Sent>> tasks) {
    return new Sent(
        tasks.stream().mapToLong(task -> task.summary().links()).sum(),
        tasks.stream().mapToLong(task -> task.summary().questions()).sum());
  }
}
