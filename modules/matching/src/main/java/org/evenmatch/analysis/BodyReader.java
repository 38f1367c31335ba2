package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.analysis.code.PrefixCode;
import org.evenmatch.analysis.code.PrefixDecoder;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Reads bodies (see {@link BodyCodec}) into columns. It collects many, so that it can decode
 * several at once.
 */
final class BodyReader implements BodyCode.Reader {
  private static final int MOST_BODIES = 256;
  private static final int MOST_BYTES = 32 << 10;

  private final ColumnBuilder ids = new ColumnBuilder();
  private final ColumnBuilder[] fields;
  private final PrefixDecoder decoder;
  private final int[] bounds = new int[PrefixDecoder.LANES + 1];
  private final ByteWriter waiting = new ByteWriter();
  private final int[] starts = new int[MOST_BODIES + 1];
  private int count;
  private long textBytes;

  /** For each body that waits, the text of a first key that came with it. */
  private final byte[] @Nullable [] firstKeys = new byte[MOST_BODIES][];

  private final PrefixCode keyCode;
  private final KeyPrefixes prefixes;

  BodyReader(PrefixCode code, PrefixCode keyCode, KeyPrefixes prefixes, int fieldCount) {
    this.keyCode = keyCode;
    this.prefixes = prefixes;
    this.fields = new ColumnBuilder[fieldCount];
    Arrays.setAll(fields, _ -> new ColumnBuilder());
    this.decoder = new PrefixDecoder(code);
  }

  @Override
  public void setFirstKey(byte[] bytes, int at) {
    firstKeys[count] = KeyCodec.text(keyCode, bytes, at);
  }

  @Override
  public void add(byte[] bytes, int offset, int length) {
    waiting.write(bytes, offset, length);
    starts[++count] = waiting.size();
    if (count == MOST_BODIES || waiting.size() >= MOST_BYTES) {
      flush();
    }
  }

  @Override
  public Column[] columns() {
    flush();
    Column[] columns = new Column[1 + fields.length];
    Arrays.setAll(columns, column -> (column == 0 ? ids : fields[column - 1]).build());
    return columns;
  }

  private void flush() {
    Arrays.setAll(bounds, lane -> starts[firstBody(lane)]);
    decoder.decode(waiting.room(PrefixDecoder.OVERRUN), bounds);
    for (int lane = 0; lane < PrefixDecoder.LANES; lane++) {
      readTexts(lane);
    }
    textBytes = ids.byteSize() + (fields.length + 1L) * ids.rows();
    for (ColumnBuilder field : fields) {
      textBytes += field.byteSize();
    }
    waiting.truncate(0);
    count = 0;
  }

  @Override
  public long bytes() {
    return textBytes + 3L * waiting.size();
  }

  @Override
  public void clear() {
    waiting.truncate(0);
    count = 0;
    textBytes = 0;
    Arrays.fill(firstKeys, null);
    ids.clear();
    for (ColumnBuilder field : fields) {
      field.clear();
    }
  }

  private int firstBody(int lane) {
    return count * lane / PrefixDecoder.LANES;
  }

  private void readTexts(int lane) {
    int at = decoder.start(lane);
    for (int body = firstBody(lane), end = firstBody(lane + 1); body < end; body++) {
      byte[] key = firstKeys[body];
      if (key != null) {
        prefixes.read(key, 0);
        firstKeys[body] = null;
      }
      at = BodyCodec.read(decoder.text(), at, prefixes, ids, fields);
    }
    if (at != decoder.end(lane)) {
      throw new IllegalStateException("records do not end where their code does");
    }
  }
}
