package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.record.Column;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.measure.PackedLists;

/** Records of a block, ready to score: their ids, compared fields and shared earlier keys. */
public record Members(Column ids, Column[] fields, EarlierKeys earlierKeys) {
  public int size() {
    return ids.rows();
  }

  /** The bytes of each member's id and values. */
  int[] bytes() {
    int[] bytes = new int[size()];
    Arrays.setAll(bytes, ids::length);
    for (Column field : fields) {
      for (int row = 0; row < bytes.length && field.values() > 0; row++) {
        bytes[row] += field.start(field.rowStarts()[row + 1]) - field.start(field.rowStarts()[row]);
      }
    }
    return bytes;
  }

  /** See {@link Scorer#pack}. */
  Members withPackedLists(Scorer scorer) {
    return new Members(ids, scorer.pack(fields), earlierKeys);
  }

  /**
   * The members of a big block, each with its source as one more earlier key, so that the block
   * owns no pair within a source. Those keys are not stored, as sources get other numbers later.
   */
  public Members withSources(LinkedSources sources) {
    if (sources.count() == 0) {
      return this;
    }
    EarlierKeysBuilder keys = new EarlierKeysBuilder();
    for (int row = 0; row < size(); row++) {
      int source = sources.numberOf(ids.text(row));
      if (source >= 0) {
        keys.add(source);
      }
      for (int at = earlierKeys.rowStarts()[row]; at < earlierKeys.rowStarts()[row + 1]; at++) {
        keys.add(sources.count() + earlierKeys.keys()[at]);
      }
      keys.endRow();
    }
    return new Members(ids, fields, keys.build());
  }

  public Members withPlainLists() {
    return new Members(ids, PackedLists.unpack(fields), earlierKeys);
  }

  /** How many bytes {@link #withPlainLists} adds. */
  public long packedAway() {
    return Arrays.stream(fields)
        .mapToLong(field -> PackedLists.textBytes(field) - field.byteSize())
        .sum();
  }

  public long heapBytes() {
    return Stream.concat(Stream.of(ids), Arrays.stream(fields))
            .mapToLong(column -> column.byteSize() + 4L * (column.rows() + column.values()))
            .sum()
        + 4L * earlierKeys.keys().length;
  }

  /** The order in which to score members: by common earlier keys, then as the scorer likes. */
  private int[] rankOrder(Scorer scorer) {
    return earlierKeys.group(scorer.order(fields));
  }

  public Members select(int[] order, int from, int to) {
    Column[] selected =
        Arrays.stream(fields).map(field -> field.select(order, from, to)).toArray(Column[]::new);
    return new Members(ids.select(order, from, to), selected, earlierKeys.select(order, from, to));
  }

  /** The members {@code from} up to {@code to}. */
  public Members range(int from, int to) {
    return select(IntStream.range(from, to).toArray(), 0, to - from);
  }

  Members without(BitSet unwanted) {
    return unwanted.isEmpty() ? this : select(others(unwanted), 0, size() - unwanted.cardinality());
  }

  public Column idsWithout(BitSet unwanted) {
    return unwanted.isEmpty()
        ? ids
        : ids.select(others(unwanted), 0, size() - unwanted.cardinality());
  }

  private int[] others(BitSet unwanted) {
    return IntStream.range(0, size()).filter(row -> !unwanted.get(row)).toArray();
  }

  public Members ranked(Scorer scorer) {
    Members packed = withPackedLists(scorer);
    return packed.select(packed.rankOrder(scorer), 0, size());
  }

  /** The ids and earlier keys. They are packed apart, for tasks that need no fields. */
  byte[] packHead() {
    ByteWriter out = new ByteWriter();
    ids.writeTo(out);
    earlierKeys.writeTo(out);
    return Compression.compress(out);
  }

  byte[] packFields() {
    ByteWriter out =
        new ByteWriter(
            Math.toIntExact(Arrays.stream(fields).mapToLong(Column::writtenBytes).sum()));
    out.writeVar(fields.length);
    for (Column field : fields) {
      field.writeTo(out);
    }
    return Compression.compress(out);
  }

  /** From a packed head of so many bytes. It has no fields unless those follow. */
  static Members unpack(byte[] packed, int headBytes) {
    ByteReader head = new ByteReader(Compression.decompress(packed, 0, headBytes));
    Column[] fields = BodyCodec.NO_FIELDS;
    if (packed.length > headBytes) {
      ByteReader in =
          new ByteReader(Compression.decompress(packed, headBytes, packed.length - headBytes));
      fields = new Column[in.readVarInt()];
      Arrays.setAll(fields, _ -> Column.readFrom(in));
    }
    return new Members(Column.readFrom(head), fields, EarlierKeys.readFrom(head));
  }

  public static Members concatenate(List<Members> lists) {
    Column[] fields = new Column[lists.isEmpty() ? 0 : lists.getFirst().fields.length];
    Arrays.setAll(
        fields,
        field -> Column.concatenate(lists.stream().map(list -> list.fields[field]).toList()));
    return new Members(
        Column.concatenate(lists.stream().map(Members::ids).toList()),
        fields,
        EarlierKeys.concatenate(lists.stream().map(Members::earlierKeys).toList()));
  }
}
