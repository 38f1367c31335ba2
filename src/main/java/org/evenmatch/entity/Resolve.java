package org.evenmatch.entity;

import org.evenmatch.task.TaskContext;

/**
 * Finds the entities of the questions that one {@link Contract} task noted. The task's first input
 * is those notes, and its second, if the next level had any links, is that level's answers. A label
 * without an answer met no other star, so its own least is final.
 */
record Resolve(int shard, Level next, boolean answered) {
  /** Takes a noted question. */
  interface Visitor {
    void resolved(int asker, Id vertex, Id entity);
  }

  /** How many of its task's inputs this reads. */
  int inputs() {
    return answered ? 2 : 1;
  }

  void run(TaskContext context, Visitor visitor) {
    LinkTable answers = new LinkTable();
    Link link = new Link();
    Link answer = new Link();
    if (answered) {
      link.readAll(context.input(1), shard, _ -> answers.add(link, answer));
    }
    context.progress(0);
    link.readAll(
        context.input(0),
        next.notes(),
        in ->
            visitor.resolved(
                in.readVarInt(),
                link.vertex,
                answers.find(link.label, answer) ? answer.least : link.least));
  }
}
