package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.evenmatch.analysis.code.PairCode;
import org.evenmatch.analysis.code.RowTextReader;
import org.evenmatch.analysis.code.RowTexts;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Bodies as {@link RowTexts} in a {@link PairCode}.
 *
 * <pre>
 * body := idLength id (weight coded)?       the weight is about the bytes of the decoded record
 * stub := idLength id 0 hash ...            stands for a body: see {@link KeptRecords}
 * </pre>
 *
 * @param references see {@link References}
 */
record LargeBodies(PairCode code, int[] references) implements BodyCode {
  /** Stands where a body has its weight. */
  static final int STUB = 0;

  /** So many bytes of text stay in the cache while they are cut into columns. */
  private static final int BATCH_BYTES = 96 << 10;

  @Override
  public Writer writer() {
    return new LargeWriter();
  }

  @Override
  public Reader reader(KeyPrefixes prefixes, int fields) {
    return new LargeReader();
  }

  @Override
  public String id(byte[] bytes, int from, int to) {
    return new String(new ByteReader(bytes, from, to - from).readSized(), StandardCharsets.UTF_8);
  }

  /** A stub gives that of the body for which it stands. */
  @Override
  public long hash(byte[] bytes, int from, int to) {
    ByteReader in = new ByteReader(bytes, from, to - from);
    in.skip(in.readVarInt());
    return in.hasMore() && bytes[in.position()] == STUB
        ? ByteReader.longAt(bytes, in.position() + 1)
        : checksum(bytes, from, to);
  }

  /** A fraction of the time of a hash, and enough to tell that a body was lost or changed. */
  private static long checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return HashCommon.murmurHash3(crc.getValue() << Integer.SIZE | (to - from));
  }

  @Override
  public int textBytes(byte[] bytes, int from, int to) {
    ByteReader in = new ByteReader(bytes, from, to - from);
    in.skip(in.readVarInt());
    return in.hasMore() ? in.readVarInt() : to - from;
  }

  @Override
  public boolean mayExceed(long bodyBytes, long textBytes) {
    return true;
  }

  private final class LargeWriter implements Writer {
    private final RowTexts batch = new RowTexts();
    private final RowTexts single = new RowTexts();
    private final ByteWriter scratch = new ByteWriter();
    private Column @Nullable [] expected;

    @Override
    public void expect(Column[] fields) {
      expected = fields;
      if (fields.length > 0) {
        batch.take(fields, references, 0, fields[0].rows());
      }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Only the very array has its texts ready.
    public int write(
        Column ids, Column[] fields, int row, @Nullable KeyPrefixes leftOut, ByteWriter out) {
      out.writeSized(ids.bytes(), ids.start(row), ids.length(row));
      if (fields.length == 0) {
        return ids.length(row);
      }
      RowTexts texts = fields == expected ? batch : single.take(fields, references, row, row + 1);
      int weight = Math.max(STUB + 1, ids.length(row) + texts.weight(row));
      out.writeVar(weight);
      code.write(texts.array(), texts.start(row), texts.end(row), scratch, out);
      return weight;
    }
  }

  private final class LargeReader implements Reader {
    private final ColumnBuilder ids = new ColumnBuilder();
    private final RowTextReader fields = new RowTextReader(references);
    private final ByteWriter texts = new ByteWriter();
    private int[] starts = new int[256];
    private int waiting;
    private long bytes;

    @Override
    public void add(byte[] body, int offset, int length) {
      ByteReader in = new ByteReader(body, offset, length);
      int idLength = in.readVarInt();
      ids.add(body, in.position(), idLength);
      ids.endRow();
      in.skip(idLength);
      if (waiting == starts.length) {
        starts = Arrays.copyOf(starts, 2 * waiting);
      }
      starts[waiting++] = texts.size();
      if (in.hasMore()) {
        bytes += in.readVarInt();
        code.read(in, texts);
      } else {
        bytes += length;
      }
      if (texts.size() >= BATCH_BYTES) {
        flush();
      }
    }

    private void flush() {
      fields.add(texts.room(RowTexts.SHORT), starts, waiting);
      texts.truncate(0);
      waiting = 0;
    }

    @Override
    public Column[] columns() {
      flush();
      Column[] columns = new Column[1 + fields.size()];
      Arrays.setAll(columns, column -> column == 0 ? ids.build() : fields.column(column - 1));
      return columns;
    }

    @Override
    public long bytes() {
      return bytes;
    }

    @Override
    public void clear() {
      ids.clear();
      fields.clear();
      texts.truncate(0);
      waiting = 0;
      bytes = 0;
    }
  }
}
