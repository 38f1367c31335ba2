package org.evenmatch.entity;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Works on one shard of a level. Where a vertex lies in stars that differ, it joins their labels
 * into the stars of the next level. It notes the questions that it got, and asks the next level
 * about the labels on which their answers depend. On the first level, every vertex is a question.
 */
record Contract(Level level, int shard, Level next) implements Work<Sent> {
  @Override
  public Sent run(TaskContext context) {
    TaskContext.Partitions input = context.input(0);
    LevelWriter out = new LevelWriter(context, next);
    LinkTable firsts = joinLabels(input, out);
    context.progress(0);
    Id vertex = new Id();
    Link known = new Link();
    Level.readQuestions(
        input,
        shard,
        vertex,
        asker -> {
          if (firsts.find(vertex, known)) {
            note(known, asker, out);
          }
        });
    return out.sent();
  }

  private void note(Link first, int asker, LevelWriter out) {
    out.note(first, asker);
    out.askOnce(first.label, shard);
  }

  private LinkTable joinLabels(TaskContext.Partitions input, LevelWriter out) {
    LinkTable firsts = new LinkTable();
    Stars stars = new Stars();
    Link link = new Link();
    Link first = new Link();
    Runnable join =
        () -> {
          if (firsts.add(link, first)) {
            if (level.number() == 0) {
              note(link, 0, out);
            }
          } else if (!(first.label.same(link.label) && first.least.same(link.least))) {
            stars.unite(stars.add(first.label, first.least), stars.add(link.label, link.least));
            // Sending early repeats labels, so later levels, whose size is known, do not.
            if (level.number() == 0 && stars.heapBytes() > next.memory()) {
              stars.send(next, out);
            }
          }
        };
    input.read(Level.links(shard), in -> firsts.forEach(in, link::read, join));
    stars.send(next, out);
    return firsts;
  }
}
