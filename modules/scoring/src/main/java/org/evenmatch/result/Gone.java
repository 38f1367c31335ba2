package org.evenmatch.result;

import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.TableLayout;

/**
 * The versions that went since a full job. Jobs count their <i>rounds</i> from that one, which has
 * round 0. A pair no longer counts if one of its ids went in a later round than the pair's own.
 *
 * <p>The table has a version's id and round under each of its keys, so that the reader of a part
 * needs only that part's keys. It has them under the id too, for a short file of any keys.
 *
 * @param records the versions in the table
 * @param round the last in which one went
 */
public record Gone(LayeredTable table, long records, int round) {
  public static final Gone NONE =
      new Gone(
          LayeredTable.empty(
              TableLayout.of(
                  TableLayout.Keys.HASHES, TableLayout.Values.BYTES, TableLayout.Layering.ADD)),
          0,
          0);

  /** Takes an id as a range of bytes, and the round in which a version of it went. */
  interface Visitor {
    void accept(byte[] bytes, int from, int to, int round);
  }

  /**
   * What the reader of one part needs of the table.
   *
   * @param spans ascending; those of the part's keys
   * @param rows about how many the spans have
   */
  public record Share(LayeredTable table, List<HashSpan> spans, long rows) {
    void forEach(FileSource files, Visitor ids) {
      spans.forEach(span -> table.read(files, span).forEach(row -> visit(row, ids)));
    }

    /** Only for a share of {@link #hasAllKeys all keys}. It may give other ids too. */
    void forEachOf(FileSource files, long[] sortedIdKeys, Visitor ids) {
      table.probe(files, sortedIdKeys).forEach(row -> visit(row, ids));
    }

    boolean hasAllKeys() {
      return spans.equals(List.of(HashSpan.ALL));
    }

    private static void visit(KeyedRow row, Visitor ids) {
      ByteReader in = row.value().reader();
      int round = in.readVarInt();
      ids.accept(in.array(), in.position(), in.end(), round);
    }
  }

  /** The value of a version's rows. */
  public static ByteSlice value(ByteSlice id, int round) {
    ByteWriter out = new ByteWriter(id.length() + Integer.BYTES);
    out.writeVar(round);
    id.passTo(out::write);
    return ByteSlice.of(out);
  }

  /** The table's key for the first half of a blocking key. It keeps the order of the buckets. */
  public static long ofKey(long keyHigh) {
    return KeyedRow.shorten(keyHigh ^ Long.MIN_VALUE);
  }

  public static long ofId(ByteSlice id) {
    return KeyedRow.shorten(id.hash());
  }

  /** For a part of a layer. */
  Share shareOf(Manifest.Index layer, int part) {
    List<HashSpan> spans = layer.spansOf(part);
    if (spans.isEmpty()) {
      throw new IllegalStateException("no index names a part, so its reader would miss what went");
    }
    double share =
        spans.stream().mapToDouble(span -> ((double) span.last() - span.first()) / 0x1p64).sum();
    return new Share(
        table.within(new HashSpan(spans.getFirst().first(), spans.getLast().last())),
        spans,
        (long) (share * table.storedRows()));
  }
}
