package org.evenmatch.entity;

import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/** One task's output to a level. */
final class LevelWriter {
  private final Level level;
  private final TaskContext.PartitionWriter output;
  private final ByteWriter record = new ByteWriter();
  private final long[] recent = new long[1 << 12];
  private final LinkTable repeated = new LinkTable();
  private final Link question = new Link();
  private final Link known = new Link();
  private long links;
  private long questions;

  LevelWriter(TaskContext context, Level level) {
    this.level = level;
    this.output = context.output(level.notes() + 1);
  }

  void link(Link link) {
    link.write(record);
    send(Level.links(Id.partition(link.vertex.hash(), level.shards())));
    links++;
  }

  /** Asks for a vertex's entity on behalf of a shard of the level before. */
  private void ask(Id vertex, int asker) {
    vertex.write(record);
    record.writeVar(asker);
    send(Level.questions(Id.partition(vertex.hash(), level.shards())));
    questions++;
  }

  /**
   * Asks, but not again and again, which spares the shard that holds a giant star's label. Only a
   * vertex whose hash was seen lately is worth remembering.
   */
  void askOnce(Id vertex, int asker) {
    long hash = vertex.hash();
    int slot = (int) hash & (recent.length - 1);
    if (recent[slot] != hash || repeated.add(question.set(vertex, vertex), known)) {
      recent[slot] = hash;
      ask(vertex, asker);
    }
  }

  /** Notes a question that this task will answer later, with the link of its vertex. */
  void note(Link link, int asker) {
    link.write(record);
    record.writeVar(asker);
    send(level.notes());
  }

  Sent sent() {
    return new Sent(links, questions);
  }

  private void send(int partition) {
    output.write(partition, record.array(), 0, record.size());
    record.truncate(0);
  }
}
