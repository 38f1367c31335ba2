package org.evenmatch.entity;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Stores the records of one shard of the first level, with their entities. The input that follows
 * those of the {@link Resolve} is the shard's ids. A record without a link is its own entity.
 */
record SaveEntities(Resolve resolve, int pages) implements Work<SaveEntities.Counts> {
  record Counts(long records, long entities) {}

  @Override
  public Counts run(TaskContext context) {
    LinkTable joined = new LinkTable();
    Link link = new Link();
    Link known = new Link();
    resolve.run(
        context,
        (_, id, entity) -> {
          if (!entity.same(id)) {
            joined.add(link.set(id, entity), known);
          }
        });
    EntityFile.Writer file = new EntityFile.Writer(pages);
    Id id = new Id();
    context
        .input(resolve.inputs())
        .read(
            resolve.shard(),
            in -> {
              while (in.hasMore()) {
                file.add(id.read(in), joined.find(id, known) ? known.least : id);
              }
            });
    return file.save(context.sink());
  }
}
