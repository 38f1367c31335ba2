package org.evenmatch.entity;

import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/** Answers to questions: a vertex and the id of its entity. Partition s goes to shard s. */
final class Answers {
  private final TaskContext.PartitionWriter output;
  private final ByteWriter record = new ByteWriter();
  private long count;

  Answers(TaskContext context, Level askers) {
    output = context.output(askers.shards());
  }

  void send(int asker, Id vertex, Id entity) {
    vertex.write(record);
    entity.writeAfter(vertex, record);
    output.write(asker, record.array(), 0, record.size());
    record.truncate(0);
    count++;
  }

  long count() {
    return count;
  }
}
