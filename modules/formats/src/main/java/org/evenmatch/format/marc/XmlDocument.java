package org.evenmatch.format.marc;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParser;
import javax.xml.parsers.SAXParserFactory;
import org.evenmatch.format.InputLimits;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.ContentHandler;
import org.xml.sax.InputSource;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.ext.Locator2;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Parses XML of any length in bounded memory, and refuses a DOCTYPE, so that it never resolves an
 * entity. The JDK's parser keeps every name that it meets, and some writers make up a prefix for
 * each record. So a new parser takes over now and then, and is first given the open elements.
 */
final class XmlDocument extends DefaultHandler {
  private static final int MOST_INSTRUCTIONS = 100_000;

  private record Open(String name, String namespaces) {}

  private static final class HandOver extends SAXException {}

  private final XmlSource source;
  private final ContentHandler content;
  private final List<Open> open = new ArrayList<>();
  private final StringBuilder namespaces = new StringBuilder();
  private @Nullable Locator locator;
  private int linesBefore;
  private int instructions;

  /** The open elements that the new parser has yet to meet. */
  private int repeated;

  /** The handler hears of elements and of their text. */
  XmlDocument(XmlSource source, ContentHandler content) {
    this.source = source;
    this.content = content;
  }

  /** Parses all of it. The line of a fault is that in the file. */
  void parse() throws IOException, SAXParseException {
    while (true) {
      try {
        parser().parse(new InputSource(source), this);
        return;
      } catch (HandOver _) {
        instructions = 0;
        repeated = open.size();
      } catch (SAXParseException e) {
        throw new SAXParseException(
            e.getMessage(), null, null, linesBefore + Math.max(1, e.getLineNumber()), -1);
      } catch (SAXException | ParserConfigurationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** The line that the parser has reached. */
  int line() {
    return linesBefore + (locator == null ? 1 : locator.getLineNumber());
  }

  /** The text that brings a new parser to where this one stands, if that is between elements. */
  String preamble() {
    String version = locator instanceof Locator2 known ? known.getXMLVersion() : "1.0";
    StringBuilder preamble = new StringBuilder("<?xml version='" + version + "'?>");
    open.forEach(tag -> preamble.append('<').append(tag.name).append(tag.namespaces).append('>'));
    return preamble.toString();
  }

  private static SAXParser parser() throws SAXException, ParserConfigurationException {
    SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
    factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
    SAXParser parser = factory.newSAXParser();
    // These limits also count every "&amp;" in the file. Without a DOCTYPE nothing can expand.
    parser.setProperty("jdk.xml.totalEntitySizeLimit", "0");
    parser.setProperty("jdk.xml.maxGeneralEntitySizeLimit", "0");
    parser.setProperty("jdk.xml.maxElementDepth", Integer.toString(InputLimits.NESTING));
    return parser;
  }

  @Override
  public void setDocumentLocator(Locator locator) {
    this.locator = locator;
  }

  @Override
  public void startPrefixMapping(String prefix, String uri) {
    namespaces.append(prefix.isEmpty() ? " xmlns" : " xmlns:").append(prefix).append("='");
    uri.codePoints()
        .forEach(
            c -> {
              if (c < ' ' || c > '~' || c == '&' || c == '<' || c == '\'') {
                namespaces.append("&#").append(c).append(';');
              } else {
                namespaces.append((char) c);
              }
            });
    namespaces.append('\'');
  }

  @Override
  public void startElement(String uri, String name, String qualified, Attributes attributes)
      throws SAXException {
    if (repeated > 0) {
      repeated--;
    } else {
      open.add(new Open(qualified, namespaces.isEmpty() ? "" : namespaces.toString()));
      content.startElement(uri, name, qualified, attributes);
    }
    namespaces.setLength(0);
  }

  @Override
  public void characters(char[] chars, int start, int length) throws SAXException {
    content.characters(chars, start, length);
  }

  @Override
  public void processingInstruction(String target, String data) throws SAXException {
    if (++instructions > MOST_INSTRUCTIONS) {
      throw new SAXParseException(
          "over " + MOST_INSTRUCTIONS + " processing instructions follow each other", locator);
    }
  }

  @Override
  public void endElement(String uri, String name, String qualified) throws SAXException {
    open.removeLast();
    content.endElement(uri, name, qualified);
    if (!open.isEmpty() && source.mayHandOverAfter(qualified)) {
      source.handOver(preamble());

      linesBefore = line() - 1;
      throw new HandOver();
    }
  }
}
