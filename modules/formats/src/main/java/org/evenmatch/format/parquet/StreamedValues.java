package org.evenmatch.format.parquet;

import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.parquet.HardwoodInternals.Deltas;
import org.evenmatch.format.parquet.HardwoodInternals.Runs;
import tools.jackson.databind.util.ByteBufferBackedInputStream;

/** Decodes the values of a column's {@link StreamedPages}, one at a time. */
final class StreamedValues {
  /** Neither an index nor a length takes more bytes. */
  private static final long NUMBER_BYTES = 5;

  /** What the last block of them may be padded with. */
  private static final int PADDING = 1 << 16;

  private final PhysicalType type;
  private final ParquetTexts texts;
  private final SpooledDictionary dictionary;
  private final IntConsumer room;
  private final int width;

  /** The latest value, or the start of one that is too large. */
  private ByteBuffer value = ByteBuffer.allocate(0);

  private long valueLength;

  /** Asks for {@code room} before it holds bytes of a page. */
  StreamedValues(
      ColumnSchema column, ParquetTexts texts, SpooledDictionary dictionary, IntConsumer room) {
    type = column.type();
    this.texts = texts;
    this.dictionary = dictionary;
    this.room = room;
    width =
        switch (type) {
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case INT96 -> Long.BYTES + Integer.BYTES;
          case FIXED_LEN_BYTE_ARRAY -> column.typeLength();
          case BYTE_ARRAY, BOOLEAN -> -1;
        };
  }

  /** The bytes of a value, or -1 if each has its own length. */
  int width() {
    return width;
  }

  /** What adds the next value of a page that has at most so many values and bytes. */
  IORunnable of(int count, Encoding encoding, DataInputStream in, int mostBytes)
      throws IOException {
    if (encoding == Encoding.PLAIN && type != PhysicalType.BOOLEAN) {
      return () -> add(in, 0, width < 0 ? readLength(in) : width);
    }
    long most =
        switch (encoding) {
          case DELTA_BINARY_PACKED, BYTE_STREAM_SPLIT, ALP -> mostBytes;
          case DELTA_BYTE_ARRAY -> 2 * (NUMBER_BYTES * count + PADDING);
          default -> NUMBER_BYTES * count + PADDING;
        };
    int held = (int) Math.min(mostBytes, most);
    room.accept(held);
    byte[] head = new byte[held];
    int length = in.readNBytes(head, 0, held);
    if (length == 0) {
      return () -> {
        throw new IOException("a page lacks its values");
      };
    }
    return switch (encoding) {
      case PLAIN_DICTIONARY, RLE_DICTIONARY -> entries(head, length);
      case DELTA_LENGTH_BYTE_ARRAY -> suffixes(count, head, 0, length, in);
      case DELTA_BYTE_ARRAY ->
          suffixes(count, head, endOfDeltas(count, head, 0, length), length, in);
      case DELTA_BINARY_PACKED -> integers(new Deltas(head, 0, length));
      case BYTE_STREAM_SPLIT -> splitBytes(head, length);
      case ALP -> HardwoodInternals.alp(head, length, count, type, texts)::run;
      default -> booleans(encoding, head, length);
    };
  }

  private IORunnable entries(byte[] head, int length) {
    Runs indices = new Runs(head, 1, length, head[0]);
    return () -> {
      ByteBuffer entry = dictionary.entry(indices.next());
      add(new DataInputStream(new ByteBufferBackedInputStream(entry)), 0, entry.remaining());
    };
  }

  /** Texts behind their lengths. Any bytes before those say how much each takes from the last. */
  private IORunnable suffixes(int count, byte[] head, int start, int length, InputStream rest) {
    int end = endOfDeltas(count, head, start, length);
    DataInputStream in =
        new DataInputStream(
            new SequenceInputStream(
                new ByteArrayInputStream(head, end, length - end),
                CloseShieldInputStream.wrap(rest)));
    Deltas prefixes = start == 0 ? null : new Deltas(head, 0, length);
    Deltas lengths = new Deltas(head, start, length);
    valueLength = 0;
    return () -> add(in, prefixes == null ? 0 : prefixes.nextInt(), lengths.nextInt());
  }

  /** Only a pass over deltas finds their end. Their count is the third number of their header. */
  private static int endOfDeltas(int most, byte[] head, int start, int length) {
    ByteReader header = new ByteReader(head);
    header.skip(start);
    header.readVar();
    header.readVar();
    long count = Math.min(most, header.readVar());
    header.readVar();
    Deltas pass = new Deltas(head, start, length);
    for (long left = count; left > 0; left--) {
      pass.nextInt();
    }
    return Math.max(header.position(), pass.position());
  }

  private IORunnable integers(Deltas deltas) throws IOException {
    return switch (type) {
      case INT32 -> () -> texts.addInt(deltas.nextInt());
      case INT64 -> () -> texts.addLong(deltas.nextLong());
      default -> throw misfit();
    };
  }

  /** All values' first bytes, then their second ones, and so on. */
  private IORunnable splitBytes(byte[] page, int length) throws IOException {
    if (width <= 0 || length % width != 0) {
      throw misfit();
    }
    int count = length / width;
    byte[] joined = new byte[width];
    ByteArrayInputStream bytes = new ByteArrayInputStream(joined);
    DataInputStream in = new DataInputStream(bytes);
    int[] next = {0};
    return () -> {
      int index = Objects.checkIndex(next[0]++, count);
      for (int i = 0; i < width; i++) {
        joined[i] = page[i * count + index];
      }
      bytes.reset();
      add(in, 0, width);
    };
  }

  private IORunnable booleans(Encoding encoding, byte[] page, int length) throws IOException {
    if (type != PhysicalType.BOOLEAN || (encoding != Encoding.PLAIN && encoding != Encoding.RLE)) {
      throw misfit();
    }
    if (encoding == Encoding.PLAIN) {
      int[] next = {0};
      return () -> {
        int bit = next[0]++;
        texts.addBoolean((page[Objects.checkIndex(bit / 8, length)] >> (bit % 8) & 1) == 1);
      };
    }
    Runs runs = new Runs(page, Integer.BYTES, length, 1);
    return () -> texts.addBoolean(runs.next() == 1);
  }

  /** Adds a value of so many bytes of the latest one, and so many more. */
  private void add(DataInputStream in, int shared, int more) throws IOException {
    if (shared < 0 || shared > valueLength || more < 0) {
      throw new IOException("a value has an impossible length");
    }
    valueLength = (long) shared + more;
    int length = (int) Math.min(valueLength, InputLimits.RECORD_BYTES);
    int kept = Math.min(shared, length);
    if (length > value.capacity()) {
      value =
          ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN).put(value.array(), 0, kept);
    }
    in.readFully(value.array(), kept, length - kept);
    if (valueLength > length) {
      in.skipNBytes(more - (long) (length - kept));
      throw BadRecord.tooLarge();
    }
    switch (type) {
      case INT32 -> texts.addInt(value.getInt(0));
      case INT64 -> texts.addLong(value.getLong(0));
      case FLOAT -> texts.addFloating(value.getFloat(0));
      case DOUBLE -> texts.addFloating(value.getDouble(0));
      default -> texts.addBinary(value.array(), 0, length);
    }
  }

  static int readLength(DataInputStream in) throws IOException {
    return Integer.reverseBytes(in.readInt());
  }

  private static IOException misfit() {
    return new IOException("a page's encoding does not fit its column's type");
  }
}
