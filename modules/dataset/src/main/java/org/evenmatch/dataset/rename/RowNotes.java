package org.evenmatch.dataset.rename;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.segment.Segment;

/** Notes on any number of a snapshot's rows, kept so that each segment is read only once. */
public final class RowNotes {
  /** One segment's notes. */
  public interface Notes {
    /** Gives each note with its row in the segment, in no order. */
    void forEach(ObjIntConsumer<List<String>> notes);
  }

  /** Takes the place of a segment's first row. */
  public interface Visitor {
    void accept(RecordLookup.Place start, Segment segment, Notes notes);
  }

  private final List<Batch> batches;
  private final List<int[]> starts;

  /** The bucket of each batch's first segment. */
  private final int[] firsts;

  private final TextBuckets buckets;
  private final BitSet used = new BitSet();

  public RowNotes(Snapshot snapshot, RunSpool spool) {
    batches = snapshot.batches();
    starts = batches.stream().map(Batch::segmentStarts).toList();
    firsts = new int[batches.size() + 1];
    for (int batch = 0; batch < batches.size(); batch++) {
      firsts[batch + 1] = firsts[batch] + starts.get(batch).length;
    }
    buckets = new TextBuckets(spool, firsts[batches.size()]);
  }

  public void add(RecordLookup.Place place, List<String> note) {
    int[] own = starts.get(place.batch());
    int segment = Batch.segmentOf(own, place.row());
    List<String> row = new ArrayList<>(note);
    row.add(Integer.toString(place.row() - own[segment]));
    buckets.add(firsts[place.batch()] + segment, row);
    used.set(firsts[place.batch()] + segment);
  }

  /** Visits each segment that has notes. */
  public void drain(Visitor visitor) {
    for (int batch = 0; batch < batches.size(); batch++) {
      for (int segment = 0; segment < starts.get(batch).length; segment++) {
        int bucket = firsts[batch] + segment;
        if (used.get(bucket)) {
          visitor.accept(
              new RecordLookup.Place(batch, starts.get(batch)[segment]),
              batches.get(batch).segments().get(segment),
              notes -> drain(bucket, notes));
        }
      }
    }
  }

  private void drain(int bucket, ObjIntConsumer<List<String>> notes) {
    buckets.drain(
        bucket,
        rows ->
            rows.forEach(
                row ->
                    notes.accept(row.subList(0, row.size() - 1), Integer.parseInt(row.getLast()))));
  }
}
