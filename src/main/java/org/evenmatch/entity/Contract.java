package org.evenmatch.entity;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Works on one shard of a level. Where a vertex lies in stars that differ, it joins their labels
 * into the stars of the next level. It notes the questions that it got, and asks the next level
 * about the labels on which their answers depend.
 */
record Contract(Level level, int shard, Level next) implements Work<Sent> {
  @Override
  public Sent run(TaskContext context) {
    TaskContext.Partitions input = context.input(0);
    LevelWriter out = new LevelWriter(context, next);
    FirstLinks firsts = new FirstLinks();
    Stars stars = new Stars();
    Link link = new Link();
    Link first = new Link();
    link.readAll(
        input,
        Level.links(shard),
        _ -> {
          int vertex = firsts.addIfNew(link);
          if (vertex != IdTable.ABSENT) {
            firsts.get(vertex, first);
            if (!first.label.same(link.label) || !first.least.same(link.least)) {
              stars.unite(stars.add(first.label, first.least), stars.add(link.label, link.least));
              // Sending early repeats labels, so later levels, whose size is known, do not.
              if (level.number() == 0 && stars.heapBytes() > next.memory()) {
                stars.send(next, out);
              }
            }
          }
        });
    stars.send(next, out);
    context.progress(0);

    BitSet asked = new BitSet();
    Level.readQuestions(
        input,
        shard,
        link.vertex,
        asker -> {
          int vertex = firsts.vertices.find(link.vertex);
          if (vertex != IdTable.ABSENT) {
            firsts.get(vertex, link);
            out.note(link, asker);
            int label = firsts.labelAndLeast.getInt(2 * vertex);
            if (!asked.get(label)) {
              asked.set(label);
              out.ask(link.label, shard);
            }
          } else if (level.number() == 0) {
            link.label.set(link.vertex);
            link.least.set(link.vertex);
            out.note(link, asker);
          }
        });
    return out.sent();
  }

  /** The first link of each vertex. */
  private static final class FirstLinks {
    private final IdTable vertices = new IdTable();
    private final IdTable names = new IdTable();
    private final IntArrayList labelAndLeast = new IntArrayList();

    /** Keeps the link of a new vertex. Returns the number of a known one. */
    int addIfNew(Link link) {
      int known = vertices.size();
      int vertex = vertices.add(link.vertex);
      if (vertex < known) {
        return vertex;
      }
      int label = names.add(link.label);
      labelAndLeast.add(label);
      labelAndLeast.add(link.least.same(link.label) ? label : names.add(link.least));
      return IdTable.ABSENT;
    }

    void get(int vertex, Link link) {
      names.get(labelAndLeast.getInt(2 * vertex), link.label);
      names.get(labelAndLeast.getInt(2 * vertex + 1), link.least);
    }
  }
}
