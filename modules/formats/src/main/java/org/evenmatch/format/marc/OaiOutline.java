package org.evenmatch.format.marc;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.OaiPage;
import org.evenmatch.format.input.UnpackedInput;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * What a harvester needs of an OAI-PMH response to go on. It is read with the parser and the
 * envelope of a load, so both see the same list.
 */
public final class OaiOutline extends DefaultHandler {
  /**
   * A record or a deletion, with hashes of its identifier and of all that it says.
   *
   * @param datestamp in Unix seconds, or {@link OaiHeader#UNDATED}
   */
  public record Item(long identifier, long datestamp, long content) {}

  private final List<Item> items = new ArrayList<>();
  private final OaiEnvelope envelope;
  private @Nullable OaiPage page;
  private @Nullable String error;
  private boolean hasSeconds;
  private boolean started;

  // The record in hand.
  private final StringBuilder content = new StringBuilder();
  private int textStart;
  private int depth;
  private @Nullable String identifier;
  private @Nullable String datestamp;

  private OaiOutline() {
    envelope = new OaiEnvelope("", found -> page = found, (cause, _) -> error = cause);
  }

  /** Decodes a response as a load does. Each undecodable byte becomes a lone surrogate. */
  public static String text(byte[] response, @Nullable Charset charset) throws IOException {
    InputStream in = new ByteArrayInputStream(response);
    return IOUtils.toString(
        UnpackedInput.text(in, charset == null ? XmlSource.declared(in) : charset));
  }

  /** Throws unless the text is a whole response. */
  public static OaiOutline of(String xml) throws IOException, SAXException {
    OaiOutline outline = new OaiOutline();
    InputStream bytes = new ByteArrayInputStream(xml.getBytes(StandardCharsets.UTF_8));
    new XmlDocument(new XmlSource(bytes, StandardCharsets.UTF_8, MarcXmlReader.STRETCH), outline)
        .parse();
    return outline;
  }

  public List<Item> items() {
    return items;
  }

  /** Null unless the response is a list of records, which may be empty. */
  public @Nullable OaiPage page() {
    return error == null ? page : null;
  }

  /** Describes the protocol's error, unless that only says that the list is empty. */
  public @Nullable String error() {
    return error;
  }

  /** Whether it says that there are no records, in place of a page. */
  public boolean isNoMatch() {
    return envelope.isNoMatch();
  }

  /** In Unix seconds, or {@link OaiHeader#UNDATED}. */
  public long responseDate() {
    return envelope.responseDate();
  }

  /** Whether an answer to Identify says that the server takes times of day. */
  public boolean hasSeconds() {
    return hasSeconds;
  }

  @Override
  public void startElement(String uri, String name, String qualified, Attributes attributes)
      throws SAXException {
    if (!started && !name.equals("OAI-PMH")) {
      throw new SAXParseException("the answer is not OAI-PMH, but " + name, null);
    }
    started = true;
    if (depth > 0 || name.equals("record")) {
      depth++;
      content.append('\0').append(name);
      for (int i = 0; i < attributes.getLength(); i++) {
        content.append('\0').append(attributes.getValue(i));
      }
    } else {
      content.setLength(0);
      envelope.start(name, attributes);
    }
    textStart = content.length();
  }

  @Override
  public void characters(char[] chars, int start, int length) {
    content.append(chars, start, length);
    if (depth == 0) {
      envelope.characters(chars, start, length);
    }
  }

  @Override
  public void endElement(String uri, String name, String qualified) {
    if (depth == 0) {
      hasSeconds |= name.equals("granularity") && content.indexOf("ss") >= 0;
      envelope.end(name, 0);
    } else if (--depth == 0) {
      endRecord();
    } else if (identifier == null && name.equals("identifier")) {
      identifier = content.substring(textStart).strip();
    } else if (datestamp == null && name.equals("datestamp")) {
      datestamp = content.substring(textStart);
    }
  }

  private void endRecord() {
    long all = hash(content.substring(content.indexOf("\0")));
    items.add(
        new Item(
            identifier == null || identifier.isEmpty() ? all : hash(identifier),
            datestamp == null ? OaiHeader.UNDATED : OaiEnvelope.seconds(datestamp),
            all));
    envelope.countRecord();
    content.setLength(0);
    identifier = null;
    datestamp = null;
  }

  private static long hash(String text) {
    return Hashing.xxh3_64().hashCharsToLong(text);
  }
}
