package org.evenmatch.serve;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.evenmatch.format.whole.WholeField;

/** Writes a MARCXML record as {@code oai_dc}, field by field. */
final class DublinCore {
  static final String NAMESPACE = "http://www.openarchives.org/OAI/2.0/oai_dc/";
  static final String SCHEMA = "http://www.openarchives.org/OAI/2.0/oai_dc.xsd";

  /** An element that some subfields of some tags give, with a text before and between them. */
  private record Rule(String element, String tags, String codes, String prefix, String between) {
    Rule(String element, String tags, String codes) {
      this(element, tags, codes, "", " ");
    }
  }

  private static final List<Rule> RULES =
      List.of(
          new Rule("title", "245", "abfgknps"),
          new Rule("creator", "100 110 111 700 710 711", "abcdq"),
          new Rule("subject", "600 610 611 630 650 651 653", "abcdqtvxyz", "", " -- "),
          new Rule("description", "500 520", "a"),
          new Rule("publisher", "260 264", "b"),
          new Rule("date", "260 264", "c"),
          new Rule("format", "300", "abc"),
          new Rule("identifier", "020", "a", "urn:isbn:", " "),
          new Rule("identifier", "022", "a", "urn:issn:", " "),
          new Rule("identifier", "856", "u"),
          new Rule("relation", "490", "av"),
          new Rule("rights", "506 540", "a"));

  private DublinCore() {}

  static void write(InputStream record, XmlOut out) throws IOException {
    out.begin(
        "oai_dc:dc",
        "xmlns:oai_dc",
        NAMESPACE,
        "xmlns:dc",
        "http://purl.org/dc/elements/1.1/",
        "xmlns:xsi",
        XmlOut.SCHEMAS,
        "xsi:schemaLocation",
        NAMESPACE + " " + SCHEMA);
    try {
      XMLStreamReader in = XmlOut.parser(record);
      in.nextTag();
      while (in.nextTag() == XMLStreamConstants.START_ELEMENT) {
        String tag = in.getAttributeValue(null, "tag");
        if (in.getLocalName().equals("datafield")) {
          describe(tag, in, out);
          continue;
        }
        String text = in.getElementText();
        if (tag == null) {
          add("type", type(text.charAt(6)), out);
        } else if (tag.equals("008") && text.length() >= 38) {
          add("language", text.substring(35, 38).replaceAll("[^a-z]", ""), out);
        }
      }
    } catch (XMLStreamException e) {
      throw new IOException(e);
    }
    out.end();
  }

  private static void describe(String tag, XMLStreamReader in, XmlOut out)
      throws XMLStreamException, IOException {
    List<WholeField.Subfield> subfields = new ArrayList<>();
    while (in.nextTag() == XMLStreamConstants.START_ELEMENT) {
      subfields.add(
          new WholeField.Subfield(
              in.getAttributeValue(null, "code").charAt(0), in.getElementText()));
    }
    for (Rule rule : RULES) {
      if (rule.tags.contains(tag)) {
        String text =
            subfields.stream()
                .filter(subfield -> rule.codes.indexOf(subfield.code()) >= 0)
                .map(WholeField.Subfield::text)
                .collect(Collectors.joining(rule.between));
        text = withoutLastMarks(text);
        add(
            rule.element,
            rule.prefix.isEmpty() || text.isEmpty() ? text : rule.prefix + text.split(" ", 2)[0],
            out);
      }
    }
  }

  /** Leaves out the punctuation that leads to the next subfield. */
  private static String withoutLastMarks(String text) {
    int end = text.length();
    while (end > 0 && " /:;,=".indexOf(text.charAt(end - 1)) >= 0) {
      end--;
    }
    return text.substring(0, end).strip();
  }

  private static void add(String element, String text, XmlOut out) throws IOException {
    if (!text.isEmpty()) {
      out.element("dc:" + element, text);
    }
  }

  /** The term of the DCMI Type Vocabulary for leader/06. */
  private static String type(char code) {
    return switch (code) {
      case 'a', 't', 'c', 'd' -> "Text";
      case 'e', 'f', 'k' -> "Image";
      case 'g' -> "MovingImage";
      case 'i', 'j' -> "Sound";
      case 'm' -> "Software";
      case 'o', 'p' -> "Collection";
      case 'r' -> "PhysicalObject";
      default -> "";
    };
  }
}
