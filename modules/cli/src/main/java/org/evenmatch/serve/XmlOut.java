package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Writes XML in UTF-8, with records that are passed on as bytes. */
final class XmlOut {
  static final String SCHEMAS = "http://www.w3.org/2001/XMLSchema-instance";
  static final String MARC = "http://www.loc.gov/MARC21/slim";
  static final String MARC_SCHEMA = "http://www.loc.gov/standards/marcxml/schema/MARC21slim.xsd";

  private static final String BARE_RECORD = "<record>";
  private static final String RECORD =
      "<record xmlns=\"%1$s\" xmlns:xsi=\"%2$s\" xsi:schemaLocation=\"%1$s %3$s\">"
          .formatted(MARC, SCHEMAS, MARC_SCHEMA);

  private final OutputStream out;
  private final byte[] buffer = new byte[16 << 10];
  private final Deque<String> open = new ArrayDeque<>();

  XmlOut(OutputStream out) throws IOException {
    this.out = out;
    markup("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
  }

  /** Attributes are names and values in turn. */
  XmlOut begin(String name, String... attributes) throws IOException {
    StringBuilder tag = new StringBuilder("<").append(name);
    for (int at = 0; at < attributes.length; at += 2) {
      tag.append(' ')
          .append(attributes[at])
          .append("=\"")
          .append(escaped(attributes[at + 1]))
          .append('"');
    }
    open.push(name);
    return markup(tag.append('>').toString());
  }

  XmlOut end() throws IOException {
    return markup("</" + open.pop() + ">");
  }

  XmlOut element(String name, Object text, String... attributes) throws IOException {
    return begin(name, attributes).markup(escaped(text.toString())).end();
  }

  /** Ends all open elements. */
  void finish() throws IOException {
    while (!open.isEmpty()) {
      end();
    }
    markup("\n");
  }

  /** Copies a record of an {@link EntityBatch} into its namespace, as an element or as text. */
  XmlOut marc(InputStream record, boolean asText) throws IOException {
    record.skipNBytes(BARE_RECORD.length());
    markup(asText ? escaped(RECORD) : RECORD);
    for (int count; (count = record.read(buffer)) >= 0; ) {
      if (asText) {
        // Each byte stands for itself in Latin-1, so a character may be cut.
        out.write(
            escaped(new String(buffer, 0, count, StandardCharsets.ISO_8859_1))
                .getBytes(StandardCharsets.ISO_8859_1));
      } else {
        out.write(buffer, 0, count);
      }
    }
    return this;
  }

  XmlOut markup(String markup) throws IOException {
    out.write(markup.getBytes(UTF_8));
    return this;
  }

  /** A character that XML forbids becomes U+FFFD. */
  private static String escaped(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); at++) {
      char character = text.charAt(at);
      switch (character) {
        case '&' -> escaped.append("&amp;");
        case '<' -> escaped.append("&lt;");
        case '>' -> escaped.append("&gt;");
        case '"' -> escaped.append("&quot;");
        case '\t', '\n', '\r' -> escaped.append("&#").append((int) character).append(';');
        default -> escaped.append(character < ' ' || character >= 0xFFFE ? '\uFFFD' : character);
      }
    }
    return escaped.toString();
  }

  /** A parser that reads no DTD, and so needs no limit on escapes. */
  static XMLStreamReader parser(InputStream in) throws XMLStreamException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    return factory.createXMLStreamReader(in);
  }
}
