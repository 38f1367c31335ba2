package org.evenmatch.entity;

import java.util.function.Function;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** Solves a whole level that fits one task, and answers its questions. */
record Finish(Level level, Level askers) implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    TaskContext.Partitions input = context.input(0);
    Stars stars = new Stars();
    Link link = new Link();
    for (int shard = 0; shard < level.shards(); shard++) {
      link.readAll(
          input,
          Level.links(shard),
          _ -> stars.unite(stars.add(link.vertex), stars.add(link.label, link.least)));
    }
    Function<Id, @Nullable Id> entities = stars.leastOfVertex();
    Answers answers = new Answers(context, askers);
    for (int shard = 0; shard < level.shards(); shard++) {
      context.progress(0);
      Level.readQuestions(
          input,
          shard,
          link.vertex,
          asker -> {
            Id entity = entities.apply(link.vertex);
            if (entity != null) {
              answers.send(asker, link.vertex, entity);
            }
          });
    }
    return answers.count();
  }
}
