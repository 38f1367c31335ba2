package org.evenmatch.dataset.read;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;

/**
 * The sources whose holdings later batches replace. A source's own earlier batches leave the data
 * set, but a batch without a source may also hold ids that start with {@code source:}.
 */
public record ReplacedSources(List<String> sources) {
  private static final ReplacedSources NONE = new ReplacedSources(List.of());

  /** For each batch, the replaced sources that may have rows in it. */
  public static List<ReplacedSources> of(List<Batch> batches) {
    Map<String, IdRange> later = new TreeMap<>();
    List<ReplacedSources> all = new ArrayList<>();
    for (Batch batch : batches.reversed()) {
      String source = batch.source();
      if (source == null && batch.rows() > 0) {
        all.add(
            new ReplacedSources(
                later.entrySet().stream()
                    .filter(entry -> batch.overlaps(entry.getValue()))
                    .map(Map.Entry::getKey)
                    .toList()));
      } else {
        all.add(NONE);
      }
      if (source != null && batch.replaces()) {
        later.put(source, IdRange.ofSource(source));
      }
    }
    return all.reversed();
  }

  public boolean any() {
    return !sources.isEmpty();
  }

  boolean covers(String id) {
    int colon = id.indexOf(':');
    return colon > 0 && Collections.binarySearch(sources, id.substring(0, colon)) >= 0;
  }

  /** The segment's rows that belong to these sources. */
  public IntStream rowsOf(Segment segment, FileSource files) {
    Column ids = segment.read(files, _ -> false).ids();
    return IntStream.range(0, ids.rows()).filter(row -> covers(ids.text(row)));
  }
}
