package org.evenmatch.catalogue.search;

import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.evenmatch.analysis.Key;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Segment;

/** Makes the keys of every stored row again, for a publication without usable tables. */
record ScannedPartners(PublishedRecords published) implements PartnerSource {
  @Override
  public void find(
      NewRecordScorer asked,
      BitSet watched,
      double minScore,
      WorkingMemory memory,
      Listener listener) {
    PublishedRules rules = published.rules();
    List<String> fields = List.copyOf(rules.job().loadedFields());
    long[] lows = asked.blocks().keySet().stream().mapToLong(Key::low).sorted().toArray();
    published.visit(
        published.segments().stream()
            .map(segment -> new SegmentSearch.WithKeys(segment, fields, rules.jobFile(), lows))
            .toList(),
        (segment, found) -> {
          int[] live = liveRows(segment, found);
          if (live.length > 0) {
            listener.records(Chunks.select(found.chunk(), live));
          }
          return true;
        });
  }

  private int[] liveRows(Segment segment, FoundRows found) {
    int count = found.rows().length;
    BiPredicate<Segment, Integer> live =
        published.liveAmong(
            IntStream.range(0, count).mapToObj(found.ids()::text).distinct().toList());
    return IntStream.range(0, count).filter(row -> live.test(segment, found.rows()[row])).toArray();
  }
}
