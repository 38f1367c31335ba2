package org.evenmatch.format.marc;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.UnsupportedEncodingException;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.commons.io.input.XmlStreamReader;
import org.evenmatch.format.Encodings;
import org.evenmatch.format.input.UndecodedBytes;
import org.evenmatch.format.input.UnpackedInput;
import org.jspecify.annotations.Nullable;

/** The text of an XML file, which one parser can hand over to the next at the end of a tag. */
final class XmlSource extends Reader {
  /**
   * Passes the parser in place of a lone surrogate: this plus a half of its byte, and this plus 16
   * and the other half. XML allows these characters, and Unicode keeps them out of all text.
   */
  private static final char UNDECODED = '\uFDD0';

  private static final Pattern HALVES = Pattern.compile("[\\uFDD0-\\uFDDF][\\uFDE0-\\uFDEF]");
  private static final int READ_CHARS = 1 << 13;

  private static final int DECLARATION_BYTES = 1024;

  private final Reader in;
  private final int stretch;
  private final char[] buffer = new char[2 * READ_CHARS];
  private int start;
  private int end;
  private char last;
  private CharBuffer preamble = CharBuffer.allocate(0);
  private long given;

  /** What was given last, if that reached no further than one tag. */
  private String latest = "";

  /**
   * Starts a file.
   *
   * @param charset goes before the file's declaration, but not before a byte order mark
   * @param stretch the characters after which a parser may hand over
   */
  XmlSource(InputStream bytes, @Nullable Charset charset, int stretch) throws IOException {
    this(bytes, charset, stretch, UnaryOperator.identity());
  }

  /** The same, with a filter for the decoded text. */
  XmlSource(InputStream bytes, @Nullable Charset charset, int stretch, UnaryOperator<Reader> filter)
      throws IOException {
    InputStream all = new BufferedInputStream(bytes, DECLARATION_BYTES);
    in = filter.apply(UnpackedInput.text(all, charset == null ? declared(all) : charset));
    this.stretch = stretch;
  }

  static Charset declared(InputStream bytes) throws IOException {
    bytes.mark(DECLARATION_BYTES);
    byte[] head = bytes.readNBytes(DECLARATION_BYTES);
    bytes.reset();
    // Wide text shows its width and order, which a name such as UCS-4 leaves open.
    for (String wide : List.of("UTF-32BE", "UTF-32LE", "UTF-16BE", "UTF-16LE")) {
      Charset charset = Charset.forName(wide);
      String text = new String(head, charset);
      if (text.startsWith("<") || text.startsWith("\uFEFF")) {
        return charset;
      }
    }
    try (XmlStreamReader sample =
        XmlStreamReader.builder()
            .setInputStream(new ByteArrayInputStream(head))
            .setCharset(StandardCharsets.UTF_8)
            .setLenient(true)
            .get()) {
      return Encodings.named(sample.getEncoding());
    } catch (UnsupportedEncodingException e) {
      throw e;
    } catch (IOException _) {
      // No tag ends in the head, so it has no declaration.
      return StandardCharsets.UTF_8;
    }
  }

  /** Parsed text, with undecodable bytes marked as in all other formats. */
  static String marked(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (startsMark(text.charAt(at))) {
        return HALVES.matcher(text).replaceAll(pair -> mark(pair.group()));
      }
    }
    return text;
  }

  /** Whether {@link #marked} must see the next character with this one. */
  static boolean startsMark(char parsed) {
    return (parsed & ~0xF) == UNDECODED;
  }

  private static String mark(String halves) {
    return "" + UndecodedBytes.mark((halves.charAt(0) << 4) + (halves.charAt(1) & 0xF));
  }

  /** Whether the parser has had its stretch, and has nothing past the end of this element. */
  boolean mayHandOverAfter(String element) {
    if (!latest.endsWith(">")) {
      return false;
    }
    int tag = latest.lastIndexOf('<');
    return latest.startsWith("</" + element, tag)
        || (latest.startsWith("<" + element, tag) && latest.endsWith("/>"));
  }

  /** Starts the next parser's stretch with this text. */
  void handOver(String text) {
    preamble = CharBuffer.wrap(text);
    given = 0;
    latest = "";
  }

  @Override
  public int read(char[] chars, int offset, int length) throws IOException {
    if (preamble.hasRemaining()) {
      return preamble.read(CharBuffer.wrap(chars, offset, length));
    }
    if (start == end && !fill()) {
      latest = "";
      return -1;
    }
    int count = Math.min(length, end - start);
    if (given >= stretch) {
      int most = count;
      count = 1;
      while (count < most && buffer[start + count - 1] != '>') {
        count++;
      }
      latest = new String(buffer, start, count);
    }
    System.arraycopy(buffer, start, chars, offset, count);
    start += count;
    given += count;
    return count;
  }

  private boolean fill() throws IOException {
    start = 0;
    end = 0;
    // The text is read into the second half, as it may double.
    int count = in.read(buffer, READ_CHARS, READ_CHARS);
    for (int i = 0; i < count; i++) {
      char next = buffer[READ_CHARS + i];
      if (Character.isLowSurrogate(next) && !Character.isHighSurrogate(last)) {
        buffer[end++] = (char) (UNDECODED + ((next >> 4) & 0xF));
        buffer[end++] = (char) (UNDECODED + 16 + (next & 0xF));
      } else {
        buffer[end++] = next;
      }
      last = next;
    }
    return end > 0;
  }

  /** The file stays open for the next parser. */
  @Override
  public void close() {}
}
