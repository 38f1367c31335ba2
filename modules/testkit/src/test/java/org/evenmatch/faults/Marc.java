package org.evenmatch.faults;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.evenmatch.faults.Feeds.Book;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** Writes the books of the {@link Feeds} as MARC, and reads answers in XML as lines of text. */
final class Marc {
  static final String OAI = "http://www.openarchives.org/OAI/2.0/";

  private static final String SLIM = "http://www.loc.gov/MARC21/slim";

  private Marc() {}

  /** A damaged file starts with a record that has no id. All text is ASCII. */
  static byte[] binary(Map<String, Book> books, boolean damaged) {
    var file = new StringBuilder(damaged ? binary("", new Book("nameless", "", "", "")) : "");
    books.forEach((id, book) -> file.append(binary(FollowedChanges.bare(id), book)));
    return file.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static String binary(String id, Book book) {
    var directory = new StringBuilder();
    var data = new StringBuilder();
    fields(id, book)
        .forEach(
            (tag, value) -> {
              String field = (tag.equals("001") ? "" : "  \u001fa") + value + "\u001e";
              directory.append("%s%04d%05d".formatted(tag, field.length(), data.length()));
              data.append(field);
            });
    int base = 25 + directory.length();
    return "%05dnam a22%05d a 4500%s\u001e%s\u001d"
        .formatted(base + data.length() + 1, base, directory, data);
  }

  static String collection(Map<String, Book> books, List<String> deleted) {
    var file = new StringBuilder("<collection xmlns='" + SLIM + "'>\n");
    books.forEach((id, book) -> file.append(xml(id, book, 'n')));
    deleted.forEach(id -> file.append(xml(id, new Book("withdrawn", "", "", ""), 'd')));
    return file.append("</collection>\n").toString();
  }

  static String xml(String id, Book book, char status) {
    var record =
        new StringBuilder(
            "<record xmlns='%s'><leader>00000%cam a2200000 a 4500</leader>"
                .formatted(SLIM, status));
    fields(FollowedChanges.bare(id), book)
        .forEach(
            (tag, value) ->
                record.append(
                    tag.equals("001")
                        ? "<controlfield tag='001'>" + value + "</controlfield>"
                        : "<datafield tag='%s' ind1=' ' ind2=' '>".formatted(tag)
                            + "<subfield code='a'>%s</subfield></datafield>".formatted(value)));
    return record.append("</record>\n").toString();
  }

  private static Map<String, String> fields(String id, Book book) {
    Map<String, String> fields =
        new TreeMap<>(Map.of("001", id, "100", book.author(), "245", book.title()));
    fields.putAll(Map.of("250", book.edition(), "852", book.shelf()));
    fields.values().removeIf(String::isEmpty);
    return fields;
  }

  /** What {@link #lines} gives for a record as it was loaded. */
  static String line(String id, Book book) {
    return FollowedChanges.bare(id) + " " + book.shelf();
  }

  /** What it gives for a merged record. */
  static String line(String entity, List<String> members, Map<String, Book> records) {
    return members.stream()
        .map(id -> id + "=" + records.get(id).shelf())
        .sorted()
        .collect(Collectors.joining(" ", entity + " ", ""));
  }

  /** For each MARC record, its 001 and its shelf marks, each with the member that holds it. */
  static List<String> lines(Element within) {
    List<String> lines = new ArrayList<>();
    for (Element record : all(within, SLIM, "record")) {
      List<String> shelves = new ArrayList<>();
      String member = "";
      for (Element field : all(record, SLIM, "datafield")) {
        if (field.getAttribute("tag").equals("924")) {
          member = subfield(field, "b") + ":" + subfield(field, "a") + "=";
        } else if (field.getAttribute("tag").equals("852")) {
          shelves.add(member + subfield(field, "a"));
        }
      }
      shelves.sort(null);
      lines.add(text(record, "controlfield") + " " + String.join(" ", shelves));
    }
    return lines;
  }

  static Element parse(String xml) {
    try {
      return DocumentBuilderFactory.newDefaultNSInstance()
          .newDocumentBuilder()
          .parse(new InputSource(new StringReader(xml)))
          .getDocumentElement();
    } catch (IOException | ParserConfigurationException | SAXException e) {
      throw new IllegalArgumentException("not XML: %.300s".formatted(xml), e);
    }
  }

  /** The text of the first element of this name, or nothing. */
  static String text(Element within, String name) {
    return all(within, "*", name).stream().findFirst().map(Element::getTextContent).orElse("");
  }

  static List<Element> all(Element within, String namespace, String name) {
    NodeList nodes = within.getElementsByTagNameNS(namespace, name);
    return IntStream.range(0, nodes.getLength()).mapToObj(at -> (Element) nodes.item(at)).toList();
  }

  private static String subfield(Element field, String code) {
    return all(field, SLIM, "subfield").stream()
        .filter(each -> each.getAttribute("code").equals(code))
        .map(Element::getTextContent)
        .collect(Collectors.joining("+"));
  }
}
