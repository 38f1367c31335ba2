package org.evenmatch.dataset.rename;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.write.BatchUnion;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * A source's stored records as a load finds them once its renamings have applied. It is the
 * source's batches and some more, so that all that judges a load can stay as it is.
 *
 * <p>A renamed record that the load has an entry for is never read, so it is there with only its
 * id. Any other is copied.
 */
public final class RenamedSource {
  /** Tells rows apart. It knows batches by their places. */
  public interface RowTest {
    boolean has(int batch, int row);
  }

  /** Where a renaming reads, writes and sorts. */
  public record Workspace(FileSource files, FileSink sink, Path scratch, ChunkSlots slots) {}

  private final Workspace workspace;
  private final FileWork.Runner runner;
  private final Batch load;
  private final List<Batch> batches;
  private final RowTest heldBefore;
  private final Map<Integer, BitSet> held = new HashMap<>();
  private final @Nullable LongSet ends;
  private final LongSet newEnds = new LongOpenHashSet();
  private final List<Renaming> steps = new ArrayList<>();
  private @Nullable Batch unmet;

  /**
   * Starts with no renaming.
   *
   * @param held tells the records that a dump holds
   * @param ends the hashes of the ids that ended files, which it keeps up to date; null if any may
   *     have
   */
  public RenamedSource(
      Workspace workspace, Snapshot before, Batch load, RowTest held, @Nullable LongSet ends) {
    this.workspace = workspace;
    this.load = load;
    this.ends = ends;
    heldBefore = held;
    batches = new ArrayList<>(before.batches());
    runner = FileWork.Runner.here(workspace.files());
  }

  public Snapshot batches() {
    return new Snapshot(List.copyOf(batches));
  }

  /** The renamings that changed any id, each with just those rows. */
  public List<Renaming> steps() {
    return List.copyOf(steps);
  }

  public boolean isHeld(int batch, int row) {
    BitSet rows = held.get(batch);
    return rows == null ? heldBefore.has(batch, row) : rows.get(row);
  }

  /** The {@link IdHash#brief}s that the records which ended files now have, or null for any. */
  public @Nullable LongSet ends() {
    return ends;
  }

  /** The hashes of the new ids of the records that ended files. */
  public List<Long> newEnds() {
    return newEnds.longStream().sorted().boxed().toList();
  }

  /** How many held records were renamed. */
  public long renamedHeld() {
    return held.values().stream().mapToLong(BitSet::cardinality).sum();
  }

  /** A load that replaces no source, with all that its one renaming does beside it. */
  public Batch completedLoad() {
    return unmet == null
        ? load
        : BatchUnion.of(load, unmet, workspace.files(), workspace.sink())
            .withMarcReader(Batch.oldestReader(Stream.of(load, unmet)));
  }

  /** Applies a table's rows whose old ids are live. Throws BAD_INPUT if they clash. */
  public void rename(Renaming table) {
    Snapshot before = batches();
    Renaming.Writer applied = new Renaming.Writer(workspace.sink());
    try (RunSpool spool = new RunSpool(workspace.scratch());
        Layer met = new Layer();
        Layer others = new Layer()) {
      TextBuckets byOld = new TextBuckets(spool, table.pairs().size());
      table.forEach(
          workspace.files(), (oldId, newId) -> byOld.add(byOld.of(oldId), List.of(oldId, newId)));
      TextBuckets byId = new TextBuckets(spool, table.pairs().size());
      LongSet renamedEnds = new LongOpenHashSet();
      for (int bucket = 0; bucket < byOld.count(); bucket++) {
        findLive(
            byOld,
            bucket,
            before,
            (pair, place) -> {
              applied.accept(pair.getFirst(), pair.getLast());
              byId.add(byId.of(pair.getFirst()), List.of(pair.getFirst()));
              byId.add(
                  byId.of(pair.getLast()),
                  new Arrival(pair.getLast(), pair.getFirst(), place).texts());
              if (ends != null && ends.remove(IdHash.of(pair.getFirst()).brief())) {
                renamedEnds.add(IdHash.of(pair.getLast()).brief());
              }
            });
      }
      if (ends != null) {
        ends.addAll(renamedEnds);
      }
      newEnds.addAll(renamedEnds);
      RowNotes copies = new RowNotes(before, spool);
      for (int bucket = 0; bucket < byId.count(); bucket++) {
        settle(byId, bucket, before, met, others, copies);
      }
      copies.drain(others::copy);
      met.finish();
      unmet = others.finish();
    }
    Renaming step = applied.finish(table.source());
    if (step.rows() > 0) {
      steps.add(step);
    }
  }

  /** A record that takes an id. */
  private record Arrival(String id, String oldId, RecordLookup.Place place) {
    static Arrival of(List<String> texts) {
      return new Arrival(
          texts.getFirst(),
          texts.get(1),
          new RecordLookup.Place(Integer.parseInt(texts.get(2)), Integer.parseInt(texts.get(3))));
    }

    List<String> texts() {
      return List.of(id, oldId, Integer.toString(place.batch()), Integer.toString(place.row()));
    }
  }

  /** Gives each pair of one bucket once, if it changes the id of a live record. */
  private void findLive(
      TextBuckets byOld,
      int bucket,
      Snapshot before,
      BiConsumer<List<String>, RecordLookup.Place> pairs) {
    Map<String, String> seen = new HashMap<>();
    byOld.drain(
        bucket,
        rows -> {
          Map<String, RecordLookup.Place> live =
              RecordLookup.places(runner, before, rows.stream().map(List::getFirst).toList());
          for (List<String> pair : rows) {
            RecordLookup.Place place = live.get(pair.getFirst());
            String other = place == null ? null : seen.putIfAbsent(pair.getFirst(), pair.getLast());
            if (other != null && !other.equals(pair.getLast())) {
              throw clash(
                  "%s would become both %s and %s"
                      .formatted(pair.getFirst(), other, pair.getLast()));
            }
            if (place != null && other == null && !pair.getFirst().equals(pair.getLast())) {
              pairs.accept(pair, place);
            }
          }
        });
  }

  /** Checks one bucket of the ids that records leave or take, and gives each its entry. */
  private void settle(
      TextBuckets byId, int bucket, Snapshot before, Layer met, Layer others, RowNotes copies) {
    Set<String> left = new HashSet<>();
    Map<String, Arrival> arrivals = new HashMap<>();
    byId.drain(
        bucket,
        rows -> {
          for (List<String> row : rows) {
            if (row.size() == 1) {
              left.add(row.getFirst());
            } else {
              arrivals.merge(
                  row.getFirst(),
                  Arrival.of(row),
                  (one, other) -> {
                    throw clash(
                        "both %s and %s would become %s".formatted(one.oldId, other.oldId, one.id));
                  });
            }
          }
        });
    List<String> fresh = arrivals.keySet().stream().filter(id -> !left.contains(id)).toList();
    String taken = RecordLookup.liveIds(runner, before, fresh).stream().findAny().orElse(null);
    if (taken != null) {
      throw clash(
          "%s would become %s, which another record has and keeps"
              .formatted(Objects.requireNonNull(arrivals.get(taken)).oldId, taken));
    }
    List<String> ids = Stream.concat(left.stream(), fresh.stream()).toList();
    Set<String> lacking = new HashSet<>(RecordLookup.lacking(runner, load, ids));
    for (String id : ids) {
      Arrival arrival = arrivals.get(id);
      if (arrival != null && lacking.contains(id)) {
        copies.add(arrival.place, List.of(id));
      } else {
        (lacking.contains(id) ? others : met).add(id, arrival == null ? null : arrival.place);
      }
    }
  }

  private static Failure clash(String what) {
    return Failure.badInput("the renamed ids clash: " + what + "; nothing was changed");
  }

  /** Writes one more batch. */
  private final class Layer implements AutoCloseable {
    private final BatchWriter writer =
        new BatchWriter(workspace.sink(), workspace.scratch(), workspace.slots());
    private final BitSet heldRows = new BitSet();
    private final BitSet origins = new BitSet();
    private ColumnBuilder ids = new ColumnBuilder();
    private BitSet deletions = new BitSet();
    private int rows;

    /** Adds a row with only an id for a stored record, or for null a deletion. */
    void add(String id, RecordLookup.@Nullable Place record) {
      if (record == null) {
        deletions.set(ids.rows());
      } else {
        heldRows.set(rows++, isHeld(record.batch(), record.row()));
      }
      ids.add(id);
      ids.endRow();
      if (ids.rows() == RecordChunk.MAX_ROWS || ids.byteSize() > RecordChunk.TARGET_BYTES) {
        flush();
      }
    }

    /** Adds rows of a segment under their new ids. A reader's digest stands for the old id. */
    void copy(RecordLookup.Place start, Segment segment, RowNotes.Notes notes) {
      flush();
      SortedMap<Integer, List<String>> newIds = new TreeMap<>();
      notes.forEach((id, row) -> newIds.put(row, id));
      int[] some = newIds.keySet().stream().mapToInt(Integer::intValue).toArray();
      RecordChunk stored =
          segment.read(workspace.files(), name -> !name.equals(KnownRecords.DIGESTS), some);
      writer.accept(
          new RecordChunk(
              Column.of(List.copyOf(newIds.values())),
              stored.fields(),
              new BitSet(),
              stored.originals()));
      for (int row : some) {
        heldRows.set(rows++, isHeld(start.batch(), start.row() + row));
      }
      origins.set(start.batch());
    }

    /** Puts the batch after the others, unless it is empty. */
    @Nullable Batch finish() {
      flush();
      Batch batch =
          writer
              .finish(load.source(), false)
              .withMarcReader(Batch.oldestReader(origins.stream().mapToObj(batches::get)));
      if (batch.ids() == null) {
        return null;
      }
      held.put(batches.size(), heldRows);
      batches.add(batch);
      return batch;
    }

    private void flush() {
      if (ids.rows() > 0) {
        writer.accept(new RecordChunk(ids.build(), Map.of(), deletions));
        ids = new ColumnBuilder();
        deletions = new BitSet();
      }
    }

    @Override
    public void close() {
      writer.close();
    }
  }
}
