package org.evenmatch.entity;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.EntityFile.Listing;
import org.evenmatch.files.FileRef;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Compares the new rows of one home's dirty records with their earlier rows, and stores the part's
 * next patch if any differ. Its last input is what {@link FindDirtyRecords} kept.
 *
 * @param rows gives the new rows, also of records that passed the filter without being dirty
 */
record PatchEntities(SaveEntities rows, @Nullable FileRef patch)
    implements Work<SaveEntities.Counts> {
  @Override
  public SaveEntities.Counts run(TaskContext context) {
    TaskContext.Partitions kept = context.input(rows.inputs());
    Dictionary dirty = new Dictionary(1024);
    IdView view = new IdView();
    RecordWriter.readEach(kept, FindDirtyRecords.IDS, in -> view.read(in).addTo(dirty));
    Changes changes = new Changes(rows.pages());
    RecordWriter.readEach(kept, FindDirtyRecords.ROWS, in -> changes.addEarlier(in, dirty));
    rows.forEachRow(
        context,
        (listing, id, group) -> {
          if (id.findIn(dirty) >= 0) {
            changes.add(listing, id, group);
          }
        });
    return changes.save(context, patch);
  }

  /** The rows that come and go. */
  private static final class Changes {
    private static final List<Listing> LISTINGS = List.of(Listing.values());

    private final int pages;
    private final EntityFile.Tally tally = new EntityFile.Tally();
    private final PatchedPart.Row row = new PatchedPart.Row();
    private final ByteWriter key = new ByteWriter();

    /** Each earlier row after its page's number. */
    private final Dictionary earlier = new Dictionary(1024);

    private final IntArrayList places = new IntArrayList();
    private final BitSet staying = new BitSet();
    private final List<ByteWriter> added;

    /** By how many dead and added rows the patch grows. */
    private long growth;

    Changes(int pages) {
      this.pages = pages;
      added = eachPage(() -> new ByteWriter(Long.BYTES));
    }

    void addEarlier(ByteReader in, Dictionary dirty) {
      int place = in.readInt();
      int start = in.position();
      in.readVarInt();
      if (row.read(in).id.findIn(dirty) >= 0) {
        earlier.add(in.array(), start, in.position());
        places.add(place);
      }
    }

    void add(Listing listing, IdView id, IdView group) {
      int page = listing.firstPage(pages) + EntityFile.pageOf(group, pages);
      row.id.set(id);
      row.group.set(group);
      key.truncate(0);
      key.writeVar(page);
      row.write(key);
      int found = earlier.find(key.array(), 0, key.size());
      if (found >= 0) {
        staying.set(found);
      } else {
        row.write(added.get(page));
        tally.count(listing, id, group, 1);
        growth++;
      }
    }

    SaveEntities.Counts save(TaskContext context, @Nullable FileRef patch) {
      if (growth > 0 || staying.cardinality() < earlier.size()) {
        EntityFile.save(
            nextPages(new EntityFile.Pages(context.files(), patch, 0, added.size())),
            context.sink());
      }
      return tally.counts(growth);
    }

    private List<ByteWriter> nextPages(EntityFile.Pages patch) {
      List<BitSet> inFile = eachPage(BitSet::new);
      List<BitSet> inPatch = eachPage(BitSet::new);
      for (int gone = staying.nextClearBit(0);
          gone < earlier.size();
          gone = staying.nextClearBit(gone + 1)) {
        ByteReader in =
            new ByteReader(
                earlier.bytes(), earlier.start(gone), earlier.end(gone) - earlier.start(gone));
        int page = in.readVarInt();
        tally.count(LISTINGS.get(page / pages), row.read(in).id, row.group, -1);
        int place = places.getInt(gone);
        (place < 0 ? inPatch : inFile).get(page).set(place < 0 ? ~place : place);
        growth += place < 0 ? -1 : 1;
      }
      List<ByteWriter> next = eachPage(() -> new ByteWriter(Long.BYTES));
      for (int page = 0; page < next.size(); page++) {
        ByteReader in = patch.get(page);
        inFile.get(page).or(PatchedPart.readDead(in));
        PatchedPart.writeDead(inFile.get(page), next.get(page));
        for (int place = 0; in.hasMore(); place++) {
          row.read(in);
          if (!inPatch.get(page).get(place)) {
            row.write(next.get(page));
          }
        }
        next.get(page).write(added.get(page).array(), 0, added.get(page).size());
      }
      return next;
    }

    private <T> List<T> eachPage(Supplier<T> value) {
      return Stream.generate(value).limit((long) LISTINGS.size() * pages).toList();
    }
  }
}
