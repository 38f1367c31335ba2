package org.evenmatch.entity.patch;

import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.stored.EntityFile.Listing;
import org.evenmatch.entity.stored.EntitySizes;
import org.evenmatch.entity.stored.SaveEntities;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends the new rows of one home's dirty records to their parts, and the sizes of their entities to
 * the parts of the entities' ids. The few dirty records need far fewer homes than a set has parts.
 */
public record SendDirtyRows(SaveEntities rows, int parts) implements Work<Long> {
  public static final int PARTITIONS_EACH = 2;

  /** Each row follows its page's number. */
  static int rowsOf(int part) {
    return PARTITIONS_EACH * part;
  }

  static int sizesOf(int part) {
    return rowsOf(part) + 1;
  }

  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(PARTITIONS_EACH * parts));
    EntitySizes.Runs sizes = EntitySizes.Runs.sending(out, entity -> sizesOf(partOf(entity)));
    rows.forEachRow(
        context,
        (listing, id, group) -> {
          out.bytes.writeVar(listing.pageOf(group, rows.pages()));
          id.write(out.bytes);
          group.writeAfter(id, out.bytes);
          out.send(rowsOf(partOf(id)));
          if (listing == Listing.ENTITIES) {
            sizes.add(id, group);
          }
        });
    sizes.flush();
    return out.count();
  }

  private int partOf(IdView id) {
    return IdView.partition(id.hash(), parts);
  }
}
