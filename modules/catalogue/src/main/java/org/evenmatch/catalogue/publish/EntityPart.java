package org.evenmatch.catalogue.publish;

import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.TaskContext;

/** One part of a job's entities: the records of a span of hashes, in no order. */
public record EntityPart(FileRef directory, int part, int parts) {
  private static final int HEAP_BYTES_PER_BYTE = 4;

  HashSpan span() {
    return HashSpan.part(part, parts);
  }

  /** Gives a row for each record, whose value is the first record id of its entity. */
  public void read(TaskContext context, Consumer<KeyedRow> rows) {
    HashSpan span = span();
    EntitySet set =
        context.cached(
            "entities",
            EntitySet.class,
            () -> EntitySet.read(context.files(), directory),
            _ -> (long) HEAP_BYTES_PER_BYTE * directory.size());
    set.readPart(
        context.files(),
        part,
        (ids, firsts) -> {
          context.progress(0);
          for (int at = 0; at < ids.rows(); at++) {
            KeyedRow row = new KeyedRow(ByteSlice.of(ids, at), ByteSlice.of(firsts, at));
            if (!span.holds(row.hash())) {
              throw new Failure(
                  Failure.Kind.INTERNAL, row.key() + " is in the wrong part of the entities");
            }
            rows.accept(row);
          }
        });
  }
}
