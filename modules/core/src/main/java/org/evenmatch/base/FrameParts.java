package org.evenmatch.base;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * What {@link Wire#compress} gives, in parts, for a value of which the heap holds one copy only.
 */
@JsonSerialize(using = FrameParts.AsBytes.class)
public record FrameParts(List<byte[]> parts) {
  /** Inside another value, the parts are written as one byte string, without being joined. */
  static final class AsBytes extends ValueSerializer<FrameParts> {
    @Override
    public void serialize(FrameParts value, JsonGenerator out, SerializationContext context) {
      out.writeBinary(value.frame(), Math.toIntExact(value.bytes()));
    }
  }

  /** A part may be longer by one block of Zstandard. */
  private static final int PART_BYTES = 256 << 10;

  public static FrameParts of(Object value) {
    return compress(out -> Wire.write(value, out));
  }

  public static FrameParts compress(Consumer<OutputStream> content) {
    List<byte[]> parts = new ArrayList<>();
    ByteArrayOutputStream last =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            if (size() >= PART_BYTES) {
              parts.add(toByteArray());
              reset();
            }
            super.write(bytes, offset, length);
          }
        };
    compress(content, last);
    parts.add(last.toByteArray());
    return new FrameParts(parts);
  }

  /** Streams the frame instead, and closes the stream. */
  public static void compress(Consumer<OutputStream> content, OutputStream frame) {
    try (ZstdOutputStream out = new ZstdOutputStream(frame, 1)) {
      content.accept(out.setChecksum(true));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Compresses content unless it is a frame already. The heap holds it only once meanwhile. */
  public static FrameParts framing(Consumer<OutputStream> content) {
    FrameParts outer = compress(content);
    try (InputStream start = outer.open()) {
      if (!Compression.isFrame(start.readNBytes(Integer.BYTES))) {
        return outer;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<InputStream> spent =
        new AbstractList<>() {
          @Override
          public InputStream get(int part) {
            return new ByteArrayInputStream(outer.parts.set(part, new byte[0]));
          }

          @Override
          public int size() {
            return outer.parts.size();
          }
        };
    try (InputStream inner =
        new ZstdInputStream(new SequenceInputStream(Collections.enumeration(spent)))) {
      return read(inner, Long.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads to the stream's end, or until it has more than so many bytes. */
  public static FrameParts read(InputStream in, long most) throws IOException {
    List<byte[]> parts = new ArrayList<>();
    do {
      parts.add(in.readNBytes(PART_BYTES));
    } while (parts.getLast().length == PART_BYTES && (long) parts.size() * PART_BYTES <= most);
    return new FrameParts(parts);
  }

  public long bytes() {
    return parts.stream().mapToLong(part -> part.length).sum();
  }

  public byte[] join() {
    ByteBuffer whole = ByteBuffer.allocate(Math.toIntExact(bytes()));
    parts.forEach(whole::put);
    return whole.array();
  }

  public void writeTo(OutputStream out) throws IOException {
    frame().transferTo(out);
  }

  /** The plain content. */
  public InputStream open() throws IOException {
    return new ZstdInputStream(frame());
  }

  public <T> T decode(Class<T> type) {
    try {
      return Wire.decompress(frame(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private InputStream frame() {
    return new SequenceInputStream(
        Collections.enumeration(parts.stream().map(ByteArrayInputStream::new).toList()));
  }
}
