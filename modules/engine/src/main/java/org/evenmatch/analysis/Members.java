package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.record.Column;
import org.evenmatch.score.Scorer;

/** Records of a block, ready to score: their ids, compared fields and shared earlier keys. */
public record Members(Column ids, Column[] fields, EarlierKeys earlierKeys) {
  public int size() {
    return ids.rows();
  }

  /** The bytes of a member's id and values. */
  int bytes(int row) {
    return ids.length(row) + Column.bytes(fields, row);
  }

  /** The order in which to score members: by common earlier keys, then as the scorer likes. */
  public int[] rankOrder(Scorer scorer) {
    return earlierKeys.group(scorer.order(fields));
  }

  public Members select(int[] order, int from, int to) {
    Column[] selected =
        Arrays.stream(fields).map(field -> field.select(order, from, to)).toArray(Column[]::new);
    return new Members(ids.select(order, from, to), selected, earlierKeys.select(order, from, to));
  }

  /** The ids and fields. The overlap is packed apart, for tasks that need only it. */
  byte[] pack() {
    ByteWriter out = new ByteWriter(1 << 16);
    ids.writeTo(out);
    out.writeVar(fields.length);
    for (Column field : fields) {
      field.writeTo(out);
    }
    return Compression.compress(out);
  }

  static Members unpack(byte[] packed, EarlierKeys earlierKeys) {
    ByteReader in = new ByteReader(Compression.decompress(packed));
    Column ids = Column.readFrom(in);
    Column[] fields = new Column[in.readVarInt()];
    Arrays.setAll(fields, _ -> Column.readFrom(in));
    return new Members(ids, fields, earlierKeys);
  }

  static Members concatenate(List<Members> lists) {
    Column[] fields = new Column[lists.getFirst().fields.length];
    Arrays.setAll(
        fields,
        field -> Column.concatenate(lists.stream().map(list -> list.fields[field]).toList()));
    return new Members(
        Column.concatenate(lists.stream().map(Members::ids).toList()),
        fields,
        EarlierKeys.concatenate(lists.stream().map(Members::earlierKeys).toList()));
  }
}
