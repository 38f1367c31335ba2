package org.evenmatch.entity.component;

import java.util.List;
import org.evenmatch.task.Stage;

/**
 * What a task sent on to a level.
 *
 * @param unshared the links of which the homes got no copy
 * @param answers the questions that it answered
 */
public record LevelOutput(long links, long unshared, long questions, long answers) {

  static LevelOutput total(List<Stage.Accepted<LevelOutput>> tasks) {
    return tasks.stream()
        .map(Stage.Accepted::summary)
        .reduce(new LevelOutput(0, 0, 0, 0), LevelOutput::plus);
  }

  private LevelOutput plus(LevelOutput other) {
    return new LevelOutput(
        links + other.links,
        unshared + other.unshared,
        questions + other.questions,
        answers + other.answers);
  }
}
