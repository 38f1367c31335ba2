package org.evenmatch.entity;

import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/** Answers to questions, as links from a vertex to its entity's id. Partition s goes to shard s. */
final class Answers {
  private final TaskContext.PartitionWriter output;
  private final ByteWriter record = new ByteWriter();
  private final Link link = new Link();
  private long count;

  Answers(TaskContext context, Level askers) {
    output = context.output(askers.shards());
  }

  void send(int asker, Id vertex, Id entity) {
    link.set(vertex, entity).write(record);
    output.write(asker, record.array(), 0, record.size());
    record.truncate(0);
    count++;
  }

  long count() {
    return count;
  }
}
