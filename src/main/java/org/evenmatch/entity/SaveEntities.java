package org.evenmatch.entity;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Stores the records of one shard of the first level, with their entities. The input that follows
 * those of the {@link Resolve} is the shard's ids. A record without a link is its own entity.
 */
record SaveEntities(Resolve resolve, int pages) implements Work<SaveEntities.Counts> {
  private static final int PENDING_BYTES = 8192;

  record Counts(long records, long entities) {}

  @Override
  public Counts run(TaskContext context) {
    LinkTable joined = joined(context);
    EntityFile.Writer file = new EntityFile.Writer(pages);
    Id id = new Id();
    Link known = new Link();
    Runnable addRow = () -> file.add(id, joined.find(id, known) ? known.least : id);
    context
        .input(resolve.inputs())
        .read(resolve.shard(), in -> joined.forEach(in, id::read, addRow));
    return file.save(context.sink());
  }

  /** The records that are not the first of their entities. */
  private LinkTable joined(TaskContext context) {
    LinkTable joined = new LinkTable();
    Link link = new Link();
    Link known = new Link();
    ByteWriter pending = new ByteWriter();
    Runnable addPending =
        () -> {
          ByteReader in = new ByteReader(pending.array(), 0, pending.size());
          joined.forEach(in, link::read, () -> joined.add(link, known));
          pending.truncate(0);
        };
    resolve.run(
        context,
        (_, id, entity) -> {
          if (!entity.same(id)) {
            link.set(id, entity).write(pending);
          }
          if (pending.size() >= PENDING_BYTES) {
            addPending.run();
          }
        });
    addPending.run();
    return joined;
  }
}
