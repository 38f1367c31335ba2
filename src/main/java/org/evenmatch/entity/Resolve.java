package org.evenmatch.entity;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/**
 * Finds the entities of the questions that one {@link Contract} task noted. The task's first input
 * is those notes, and its second, if the next level had any links, is that level's answers.
 */
record Resolve(int shard, Level next, boolean answered) {

  /** Takes a noted question. */
  interface Visitor {
    void resolved(int asker, Id vertex, Id entity);
  }

  void run(TaskContext context, Visitor visitor) {
    IdTable labels = new IdTable();
    ByteWriter entities = new ByteWriter();
    IntArrayList ends = IntArrayList.of(0);
    Link link = new Link();
    if (answered) {
      context
          .input(1)
          .read(
              shard,
              in -> {
                while (in.hasMore()) {
                  labels.add(link.vertex.read(in));
                  Id entity = link.least.readAfter(link.vertex, in);
                  entities.write(entity.bytes, entity.start, entity.length);
                  ends.add(entities.size());
                }
              });
    }
    context.progress(0);
    link.readAll(
        context.input(0),
        next.notes(),
        in -> {
          int label = labels.find(link.label);
          if (label != IdTable.ABSENT) {
            link.least.set(
                entities.array(), ends.getInt(label), ends.getInt(label + 1) - ends.getInt(label));
          }
          visitor.resolved(in.readVarInt(), link.vertex, link.least);
        });
  }
}
