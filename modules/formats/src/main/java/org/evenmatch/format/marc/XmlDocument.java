package org.evenmatch.format.marc;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import org.codehaus.stax2.XMLInputFactory2;
import org.codehaus.stax2.XMLStreamReader2;
import org.evenmatch.format.InputLimits;
import org.jspecify.annotations.Nullable;
import org.xml.sax.ContentHandler;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.AttributesImpl;

/**
 * Parses XML of any length in bounded memory, and refuses a DOCTYPE, so that it never resolves an
 * entity. A parser keeps every name that it meets, and some writers make up a prefix for each
 * record. So a new parser takes over now and then, and is first given the open elements.
 *
 * <p>The parser is Woodstox, as the JDK's misses the end of some CDATA sections in XML 1.1.
 */
final class XmlDocument {
  private static final int MOST_INSTRUCTIONS = 100_000;

  private record Open(String name, String namespaces) {}

  private final XmlSource source;
  private final ContentHandler content;
  private final List<Open> open = new ArrayList<>();
  private final AttributesImpl attributes = new AttributesImpl();
  private @Nullable XMLStreamReader2 parser;
  private String version = "1.0";
  private int linesBefore;

  /** The handler hears of elements and of their text. */
  XmlDocument(XmlSource source, ContentHandler content) {
    this.source = source;
    this.content = content;
  }

  /** Parses all of it. The line of a fault is that in the file. */
  void parse() throws IOException, SAXParseException {
    try {
      while (parseStretch()) {
        source.handOver(preamble());
        linesBefore = line() - 1;
      }
    } catch (XMLStreamException e) {
      // The parser throws a CharConversionException for a character that XML 1.1 forbids.
      if (e.getCause() instanceof IOException cause
          && !(cause instanceof CharConversionException)) {
        throw cause;
      }
      // The message's further lines give the place in the parser's own stretch.
      String message = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw new SAXParseException(message, null, null, line(), -1);
    } catch (SAXException e) {
      throw new SAXParseException(e.getMessage(), null, null, line(), -1);
    }
  }

  /** The line that the parser has reached. */
  int line() {
    return linesBefore
        + (parser == null ? 1 : parser.getLocationInfo().getCurrentLocation().getLineNumber());
  }

  /** The text that brings a new parser to where this one stands, if that is between elements. */
  String preamble() {
    StringBuilder preamble = new StringBuilder("<?xml version='" + version + "'?>");
    open.forEach(tag -> preamble.append('<').append(tag.name).append(tag.namespaces).append('>'));
    return preamble.toString();
  }

  /** Returns whether another parser must go on. */
  private boolean parseStretch() throws XMLStreamException, SAXException {
    XMLStreamReader2 xml = (XMLStreamReader2) factory().createXMLStreamReader(source);
    parser = xml;
    version = Objects.requireNonNullElse(xml.getVersion(), version);
    for (int repeated = open.size(); repeated > 0; repeated--) {
      xml.next();
    }
    for (int instructions = 0; xml.hasNext(); ) {
      switch (xml.next()) {
        case XMLStreamConstants.START_ELEMENT -> start(xml);
        case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA ->
            content.characters(xml.getTextCharacters(), xml.getTextStart(), xml.getTextLength());
        case XMLStreamConstants.END_ELEMENT -> {
          String name = open.removeLast().name;
          content.endElement(orEmpty(xml.getNamespaceURI()), xml.getLocalName(), name);
          if (!open.isEmpty() && source.mayHandOverAfter(name)) {
            return true;
          }
        }
        case XMLStreamConstants.PROCESSING_INSTRUCTION -> {
          if (++instructions > MOST_INSTRUCTIONS) {
            throw new XMLStreamException(
                "over " + MOST_INSTRUCTIONS + " processing instructions follow each other");
          }
        }
        case XMLStreamConstants.DTD -> throw new XMLStreamException("a DOCTYPE is not allowed");
        default -> {}
      }
    }
    return false;
  }

  /** Each parser has its own, as a factory keeps its parsers' names. */
  private static XMLInputFactory factory() {
    XMLInputFactory factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, InputLimits.NESTING);
    // The bound on a record's bytes covers its attributes.
    factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTE_SIZE, Integer.MAX_VALUE);
    return factory;
  }

  private void start(XMLStreamReader2 xml) throws SAXException {
    attributes.clear();
    for (int i = 0; i < xml.getAttributeCount(); i++) {
      String prefix = orEmpty(xml.getAttributePrefix(i));
      String name = xml.getAttributeLocalName(i);
      attributes.addAttribute(
          orEmpty(xml.getAttributeNamespace(i)),
          name,
          prefix.isEmpty() ? name : prefix + ":" + name,
          "CDATA",
          xml.getAttributeValue(i));
    }
    String name = xml.getPrefixedName();
    open.add(new Open(name, xml.getNamespaceCount() == 0 ? "" : namespaces(xml)));
    content.startElement(orEmpty(xml.getNamespaceURI()), xml.getLocalName(), name, attributes);
  }

  /** Those that the current element declares, as attributes on one line. */
  private static String namespaces(XMLStreamReader2 xml) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < xml.getNamespaceCount(); i++) {
      String prefix = orEmpty(xml.getNamespacePrefix(i));
      text.append(prefix.isEmpty() ? " xmlns" : " xmlns:").append(prefix).append("='");
      for (int c : orEmpty(xml.getNamespaceURI(i)).codePoints().toArray()) {
        if (c < ' ' || c > '~' || c == '&' || c == '<' || c == '\'') {
          text.append("&#").append(c).append(';');
        } else {
          text.append((char) c);
        }
      }
      text.append('\'');
    }
    return text.toString();
  }

  private static String orEmpty(@Nullable String text) {
    return Objects.requireNonNullElse(text, "");
  }
}
