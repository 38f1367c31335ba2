package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.record.Column;
import org.evenmatch.score.Scorer;

/** Records of a block, ready to score: their ids, compared fields and shared earlier keys. */
public record Members(Column ids, Column[] fields, Overlap overlap) {
  public int size() {
    return ids.rows();
  }

  /** The order that gives members their ranks: by common earlier keys, then as the scorer likes. */
  public int[] rankOrder(Scorer scorer) {
    return overlap.group(scorer.order(fields));
  }

  public Members select(int[] order, int from, int to) {
    Column[] selected =
        Arrays.stream(fields).map(field -> field.select(order, from, to)).toArray(Column[]::new);
    return new Members(ids.select(order, from, to), selected, overlap.select(order, from, to));
  }

  /** The {@link Tally} digest of the members {@code from} up to {@code to}. */
  public long digest(long keyLow, int from, int to) {
    long digest = 0;
    for (int row = from; row < to; row++) {
      digest += Entries.digest(keyLow, Entries.idHash(ids, row));
    }
    return digest;
  }

  public byte[] pack() {
    ByteWriter out = new ByteWriter(1 << 16);
    ids.writeTo(out);
    out.writeVar(fields.length);
    for (Column field : fields) {
      field.writeTo(out);
    }
    for (int row = 0; row < size(); row++) {
      out.writeVar(overlap.rowStarts()[row + 1] - overlap.rowStarts()[row]);
      for (int at = overlap.rowStarts()[row]; at < overlap.rowStarts()[row + 1]; at++) {
        out.writeVar(overlap.keys()[at]);
      }
    }
    return Compression.compress(out);
  }

  public static Members unpack(byte[] packed) {
    ByteReader in = new ByteReader(Compression.decompress(packed));
    Column ids = Column.readFrom(in);
    Column[] fields = new Column[in.readVarInt()];
    Arrays.setAll(fields, _ -> Column.readFrom(in));
    OverlapBuilder overlap = new OverlapBuilder();
    for (int row = 0; row < ids.rows(); row++) {
      overlap.readRow(in);
    }
    return new Members(ids, fields, overlap.build());
  }
}
