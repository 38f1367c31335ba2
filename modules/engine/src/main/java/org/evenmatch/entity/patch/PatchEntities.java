package org.evenmatch.entity.patch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.stored.EntityFile;
import org.evenmatch.entity.stored.EntityFile.Listing;
import org.evenmatch.entity.stored.EntitySizes;
import org.evenmatch.entity.stored.LargestEntities.Sized;
import org.evenmatch.entity.stored.PatchedPart;
import org.evenmatch.entity.stored.SaveEntities;
import org.evenmatch.files.FileRef;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Compares the new rows of one part's dirty records with their earlier rows, and stores the part's
 * next patch if any differ. Its inputs are from {@link FindDirtyRecords} and {@link SendDirtyRows}.
 * The second also has records that passed the filter without being dirty.
 *
 * @param ranked those of the earlier {@code LargestEntities} whose ids are in this part
 * @param last where that ranking ended
 */
public record PatchEntities(
    int part, int pages, @Nullable FileRef patch, List<Sized> ranked, @Nullable Sized last)
    implements Work<PatchEntities.Patched> {
  /** {@code largest} are the part's entities that rank no lower than {@code last}. */
  public record Patched(SaveEntities.Counts counts, List<Sized> largest) {}

  @Override
  public Patched run(TaskContext context) {
    TaskContext.Partitions kept = context.input(0);
    Dictionary dirty = new Dictionary(1024);
    IdView view = new IdView();
    RecordWriter.readEach(kept, FindDirtyRecords.IDS, in -> view.read(in).addTo(dirty));
    Changes changes = new Changes(pages);
    RecordWriter.readEach(kept, FindDirtyRecords.ROWS, in -> changes.addEarlier(in, dirty));
    TaskContext.Partitions sent = context.input(1);
    RecordWriter.readEach(sent, SendDirtyRows.rowsOf(part), in -> changes.add(in, dirty));

    EntitySizes sizes = new EntitySizes(last);
    ranked.stream()
        .filter(entity -> IdView.of(entity.entityId()).findIn(dirty) < 0)
        .forEach(sizes::offer);
    sizes.read(sent, SendDirtyRows.sizesOf(part), entity -> entity.findIn(dirty) >= 0);
    return new Patched(changes.save(context, patch), sizes.largest().entities());
  }

  /** The rows that come and go. */
  private static final class Changes {
    private static final List<Listing> LISTINGS = List.of(Listing.values());

    private final int pages;
    private final EntityFile.Tally tally = new EntityFile.Tally();
    private final PatchedPart.Row row = new PatchedPart.Row();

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

    void add(ByteReader in, Dictionary dirty) {
      int start = in.position();
      int page = in.readVarInt();
      if (row.read(in).id.findIn(dirty) < 0) {
        return;
      }
      int found = earlier.find(in.array(), start, in.position());
      if (found >= 0) {
        staying.set(found);
      } else {
        row.write(added.get(page));
        tally.count(LISTINGS.get(page / pages), row.id, row.group, 1);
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
