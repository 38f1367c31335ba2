package org.evenmatch.entity.component;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.score.measure.Dictionary;

/**
 * The matches of the stars that each id labels. Every match is in one star, so the sum over a
 * component's members is the number of its matches.
 */
final class MatchCounts {
  private final Dictionary labels = new Dictionary(1024);
  private final LongArrayList counts = new LongArrayList();

  void add(IdView label, long matches) {
    int number = label.addTo(labels);
    if (number == counts.size()) {
      counts.add(0);
    }
    counts.set(number, counts.getLong(number) + matches);
  }

  long of(IdView id) {
    int number = counts.isEmpty() ? -1 : id.findIn(labels);
    return number < 0 ? 0 : counts.getLong(number);
  }
}
