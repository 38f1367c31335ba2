package org.evenmatch.entity.patch;

import java.util.BitSet;
import java.util.List;
import org.evenmatch.entity.component.IdFilter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.stored.EntityFile.Listing;
import org.evenmatch.entity.stored.PatchedPart;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Looks one home's touched ids up in its earlier entities, and sends their components' ids to an
 * {@link IdFilter}. It keeps the touched ids in one more partition.
 */
public record FindDirtyComponents(int home, PatchedPart part, int pages) implements Work<Long> {
  public static final int TOUCHED = IdFilter.PARTITIONS;

  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(TOUCHED + 1));
    Dictionary touched = new Dictionary(1024);
    IdView id = new IdView();
    RecordWriter.readEach(
        context.input(0),
        home,
        in -> {
          if (id.read(in).addIfNew(touched)) {
            id.write(out.bytes);
            out.send(TOUCHED);
          }
        });
    Dictionary components = new Dictionary(1024);
    BitSet found = new BitSet();
    // A record's entity is its component, unless it is listed as split.
    for (Listing listing : List.of(Listing.SPLIT, Listing.ENTITIES)) {
      context.progress(0);
      part.read(
          context.files(),
          listing.firstPage(pages),
          listing.firstPage(pages) + pages,
          row -> {
            int number = row.id.findIn(touched);
            if (number >= 0 && !found.get(number)) {
              found.set(number);
              if (row.group.addIfNew(components)) {
                IdFilter.send(row.group, 0, out);
              }
            }
          });
    }
    return (long) components.size();
  }
}
