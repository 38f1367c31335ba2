package org.evenmatch.entity;

import java.util.List;
import org.evenmatch.task.Stage;

/**
 * What a task sent on to a level.
 *
 * @param unshared the links of which the homes got no copy
 * @param answers the questions that it answered
 */
record Sent(long links, long unshared, long questions, long answers) {
  static Sent total(List<Stage.Accepted<Sent>> tasks) {
    return tasks.stream().map(Stage.Accepted::summary).reduce(new Sent(0, 0, 0, 0), Sent::plus);
  }

  private Sent plus(Sent other) {
    return new Sent(
        links + other.links,
        unshared + other.unshared,
        questions + other.questions,
        answers + other.answers);
  }
}
