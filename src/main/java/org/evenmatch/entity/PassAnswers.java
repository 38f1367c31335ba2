package org.evenmatch.entity;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Answers the questions that one shard got from the level before. */
record PassAnswers(Resolve resolve, Level askers) implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    Answers answers = new Answers(context, askers);
    resolve.run(context, answers::send);
    return answers.count();
  }
}
