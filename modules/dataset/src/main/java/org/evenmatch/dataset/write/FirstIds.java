package org.evenmatch.dataset.write;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.record.Column;

/** The start of a list of ids, so that those of them can be named that an index knows by hash. */
public final class FirstIds {
  private static final int MOST_IDS = 50_000;
  private static final int MOST_BYTES = 2 << 20;

  private final List<String> ids = new ArrayList<>();
  private final Map<Long, Integer> places = new HashMap<>();
  private final BitSet marked = new BitSet();
  private long bytes;

  /** The same as an earlier one that had these {@link #ids}. */
  public static FirstIds of(List<String> ids) {
    FirstIds first = new FirstIds();
    ids.forEach(
        id -> {
          byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
          first.add(utf8, 0, utf8.length);
        });
    return first;
  }

  public List<String> ids() {
    return List.copyOf(ids);
  }

  public void add(Column column) {
    for (int row = 0; row < column.rows() && ids.size() < MOST_IDS && bytes < MOST_BYTES; row++) {
      add(column.bytes(), column.start(row), column.length(row));
    }
  }

  private void add(byte[] utf8, int start, int length) {
    long hash = IdHash.of(utf8, start, length).brief();
    if (places.putIfAbsent(hash, ids.size()) == null) {
      ids.add(new String(utf8, start, length, StandardCharsets.UTF_8));
      bytes += length;
    }
  }

  /** Marks the id with this {@link IdHash#brief}. Any thread may, once all ids are added. */
  public void mark(long hash) {
    Integer place = places.get(hash);
    if (place != null) {
      synchronized (marked) {
        marked.set(place);
      }
    }
  }

  /** The first marked ids, in the order of the list. It clears the marks. */
  public List<String> takeMarked(int most) {
    synchronized (marked) {
      List<String> first = marked.stream().limit(most).mapToObj(ids::get).toList();
      marked.clear();
      return first;
    }
  }
}
