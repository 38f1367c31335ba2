package org.evenmatch.api;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.evenmatch.result.PairBatch;

/** How many pairs a record is in, and the other records of those that score highest. */
record RecordNeighbours(long pairs, List<Neighbour> best) {
  private static final int SHOWN = 20;
  private static final Comparator<Neighbour> BEST_FIRST =
      Comparator.comparingDouble(Neighbour::score).reversed().thenComparing(Neighbour::id);

  record Neighbour(String id, double score) {}

  /** Reads a source that gives exactly the record's pairs. */
  static RecordNeighbours of(String record, Consumer<Consumer<PairBatch>> source) {
    TreeSet<Neighbour> best = new TreeSet<>(BEST_FIRST);
    AtomicLong pairs = new AtomicLong();
    source.accept(
        batch -> {
          pairs.addAndGet(batch.size());
          for (int i = 0; i < batch.size(); i++) {
            String left = batch.ids().text(batch.left()[i]);
            String other = left.equals(record) ? batch.ids().text(batch.right()[i]) : left;
            best.add(new Neighbour(other, batch.scores()[i]));
            if (best.size() > SHOWN) {
              best.removeLast();
            }
          }
        });
    return new RecordNeighbours(pairs.get(), List.copyOf(best));
  }
}
