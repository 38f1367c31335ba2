package org.evenmatch.dataset;

import java.lang.ref.WeakReference;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * The size of each field of a batch, in a few bytes a field. Every voter holds all batches, and
 * thousands of them have the same fields, so equal names and equal lists of names exist once.
 */
final class FieldSizes extends AbstractMap<String, Long> {
  private static final Map<List<String>, WeakReference<List<String>>> LISTS = new WeakHashMap<>();

  private final List<String> names;
  private final byte[] sizes;

  /** Takes names that are {@link #shared}, and a variable-length number for each. */
  FieldSizes(List<String> names, byte[] sizes) {
    this.names = names;
    this.sizes = sizes;
  }

  static FieldSizes copyOf(Map<String, Long> fields) {
    if (fields instanceof FieldSizes same) {
      return same;
    }
    ByteWriter sizes = new ByteWriter();
    fields.values().forEach(sizes::writeVar);
    return new FieldSizes(shared(List.copyOf(fields.keySet())), sizes.toArray());
  }

  /** The one list that equals this. */
  static synchronized List<String> shared(List<String> names) {
    WeakReference<List<String>> known = LISTS.get(names);
    List<String> list = known == null ? null : known.get();
    if (list == null) {
      list = names.stream().map(String::intern).toList();
      LISTS.put(list, new WeakReference<>(list));
    }
    return list;
  }

  List<String> names() {
    return names;
  }

  byte[] sizes() {
    return sizes;
  }

  @Override
  public Set<Entry<String, Long>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return names.size();
      }

      @Override
      public Iterator<Entry<String, Long>> iterator() {
        ByteReader in = new ByteReader(sizes);
        return names.stream().map(name -> Map.entry(name, in.readVar())).iterator();
      }
    };
  }
}
