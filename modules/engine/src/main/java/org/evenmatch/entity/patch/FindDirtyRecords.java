package org.evenmatch.entity.patch;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.component.IdFilter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.stored.EntityFile.Listing;
import org.evenmatch.entity.stored.PatchedPart;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Finds one home's dirty records: the touched ones, which are its input, and the members of dirty
 * components. It sends their ids to an {@link IdFilter}, and keeps them and their earlier rows.
 *
 * @param components a component that passes by chance does so at every home, and is just redone
 */
public record FindDirtyRecords(PatchedPart part, int pages, IdFilter components)
    implements Work<Long> {
  public static final int IDS = IdFilter.PARTITIONS;

  /** Each row follows its place and page. There may be some of records that are not dirty. */
  public static final int ROWS = IDS + 1;

  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(ROWS + 1));
    Predicate<IdView> isDirty = IdFilter.open(context, components);
    Dictionary dirty = new Dictionary(1024);
    Consumer<PatchedPart.Row> keep =
        row -> {
          row.id.addTo(dirty);
          out.bytes.writeInt(row.place);
          out.bytes.writeVar(row.page);
          row.write(out.bytes);
          out.send(ROWS);
        };
    ByteWriter cleanSplit = new ByteWriter();
    Dictionary dirtySplit = new Dictionary(1024);
    read(
        context,
        Listing.SPLIT,
        row -> {
          if (isDirty.test(row.group)) {
            row.id.addTo(dirtySplit);
            keep.accept(row);
          } else {
            row.id.write(cleanSplit);
          }
        });
    for (Listing listing : List.of(Listing.SPLIT_WITH_SOURCE, Listing.ENTITIES)) {
      read(
          context,
          listing,
          row -> {
            if (isDirty.test(row.group)
                || (dirtySplit.size() > 0 && row.id.findIn(dirtySplit) >= 0)) {
              keep.accept(row);
            }
          });
    }
    IdView id = new IdView();
    RecordWriter.readEach(
        context.input(0), FindDirtyComponents.TOUCHED, in -> id.read(in).addTo(dirty));
    // One entity of a clean component may have passed by chance, and must not be redone alone.
    BitSet clean = new BitSet();
    for (ByteReader in = new ByteReader(cleanSplit.array(), 0, cleanSplit.size()); in.hasMore(); ) {
      int number = id.read(in).findIn(dirty);
      if (number >= 0) {
        clean.set(number);
      }
    }
    for (int number = clean.nextClearBit(0);
        number < dirty.size();
        number = clean.nextClearBit(number + 1)) {
      id.set(dirty, number).write(out.bytes);
      out.send(IDS);
      IdFilter.send(id, 0, out);
    }
    return (long) dirty.size() - clean.cardinality();
  }

  private void read(TaskContext context, Listing listing, Consumer<PatchedPart.Row> rows) {
    context.progress(0);
    part.read(context.files(), listing.firstPage(pages), listing.firstPage(pages) + pages, rows);
  }
}
