package org.evenmatch.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.metadata.BatchList.Entry;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of live records that follow from a data set's current entries, with no file read.
 * Each is null if it does not follow.
 */
public final class LiveCounts {
  private final List<Entry> sourceless = new ArrayList<>();

  /** Each source's entries, among those without a source that reach into it. */
  private final Map<String, List<Entry>> bySource = new TreeMap<>();

  public LiveCounts(List<Entry> entries) {
    for (Entry entry : entries) {
      String source = entry.batch().source();
      if (source == null) {
        sourceless.add(entry);
        bySource.forEach((name, own) -> addIfReaching(entry, name, own));
      } else {
        bySource.computeIfAbsent(source, this::reaching).add(entry);
      }
    }
  }

  public @Nullable Long total() {
    if (!sourceless.isEmpty()) {
      return bySource.isEmpty() ? of(null, sourceless) : null;
    }
    long total = 0;
    for (String source : bySource.keySet()) {
      Long live = of(source);
      if (live == null) {
        return null;
      }
      total += live;
    }
    return total;
  }

  public @Nullable Long of(String source) {
    return of(source, bySource.getOrDefault(source, List.of()));
  }

  public @Nullable HeldCount held(String source) {
    return HeldCount.of(source, bySource.getOrDefault(source, List.of()));
  }

  /** A source's count, given the entries that may hold its ids. */
  public static @Nullable Long of(@Nullable String source, List<Entry> entries) {
    if (entries.isEmpty()) {
      return 0L;
    }
    BatchInfo info = entries.getLast().info();
    Batch last = entries.getLast().batch();
    if (!Objects.equals(last.source(), source)) {
      return null;
    }
    if (last.replaces() || entries.size() == 1) {
      return (long) last.rows() - last.displaced();
    }
    return info == null ? null : info.live();
  }

  /** Whether it has no source, and may add or end one of this source's records. */
  static boolean reaches(Entry entry, String source) {
    return entry.batch().source() == null && entry.batch().affects(IdRange.ofSource(source));
  }

  private List<Entry> reaching(String source) {
    List<Entry> reaching = new ArrayList<>();
    sourceless.forEach(entry -> addIfReaching(entry, source, reaching));
    return reaching;
  }

  private static void addIfReaching(Entry entry, String source, List<Entry> list) {
    if (reaches(entry, source)) {
      list.add(entry);
    }
  }
}
