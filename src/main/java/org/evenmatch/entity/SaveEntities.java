package org.evenmatch.entity;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Stores the records of one shard of the first level, with their entities. */
record SaveEntities(Resolve resolve, int pages) implements Work<SaveEntities.Counts> {
  record Counts(long records, long entities) {}

  @Override
  public Counts run(TaskContext context) {
    EntityFile.Writer file = new EntityFile.Writer(pages);
    resolve.run(context, (_, id, entity) -> file.add(id, entity));
    return file.save(context.sink());
  }
}
