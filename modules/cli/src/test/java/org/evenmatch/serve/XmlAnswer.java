package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.apache.commons.io.function.Uncheck;
import org.eclipse.jetty.util.UrlEncoded;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** A parsed response. */
public record XmlAnswer(Element root) {
  public static XmlAnswer parse(byte[] xml) {
    try {
      return new XmlAnswer(
          DocumentBuilderFactory.newDefaultNSInstance()
              .newDocumentBuilder()
              .parse(new ByteArrayInputStream(xml))
              .getDocumentElement());
    } catch (IOException | SAXException | ParserConfigurationException e) {
      throw new AssertionError(new String(xml, UTF_8), e);
    }
  }

  static XmlAnswer of(XmlProtocol protocol, String query) {
    List<Runnable> atEnd = new ArrayList<>();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Uncheck.run(
        () -> {
          XmlOut out = new XmlOut(bytes);
          protocol
              .answer(
                  new XmlProtocol.Call(
                      URI.create("http://127.0.0.1:1/x"),
                      UrlEncoded.decodeQuery(query),
                      atEnd::add))
              .write(out);
          out.finish();
        });
    atEnd.forEach(Runnable::run);
    return parse(bytes.toByteArray());
  }

  /** The elements of a name below it, in any namespace. */
  public List<XmlAnswer> all(String name) {
    NodeList found = root.getElementsByTagNameNS("*", name);
    return IntStream.range(0, found.getLength())
        .mapToObj(at -> new XmlAnswer((Element) found.item(at)))
        .toList();
  }

  public List<String> texts(String name) {
    return all(name).stream().map(each -> each.root.getTextContent()).toList();
  }

  /** That of the first such element, or nothing. */
  public String text(String name) {
    return texts(name).stream().findFirst().orElse("");
  }

  public String attribute(String element, String name) {
    return all(element).stream().findFirst().map(each -> each.root.getAttribute(name)).orElse("");
  }
}
