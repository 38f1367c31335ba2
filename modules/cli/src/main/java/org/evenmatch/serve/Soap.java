package org.evenmatch.serve;

import java.io.ByteArrayInputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** SRU in a SOAP envelope, which YAZ's clients send unless they are told otherwise. */
final class Soap {
  private static final String ENVELOPE = "http://schemas.xmlsoap.org/soap/envelope/";

  private Soap() {}

  /** The parameters of a request, as a GET would have them. Null if it is none. */
  static @Nullable Map<String, List<String>> parameters(byte[] body) {
    try {
      XMLStreamReader in = XmlOut.parser(new ByteArrayInputStream(body));
      while (!in.isStartElement() || !in.getLocalName().endsWith("Request")) {
        if (!in.hasNext() || in.next() == XMLStreamConstants.DTD) {
          return null;
        }
      }
      Map<String, List<String>> parameters = new HashMap<>();
      parameters.put("operation", List.of(in.getLocalName().replaceFirst("Request$", "")));
      while (in.nextTag() == XMLStreamConstants.START_ELEMENT
          && !in.getLocalName().equals("extraRequestData")) {
        parameters.put(in.getLocalName(), List.of(in.getElementText()));
      }
      return parameters;
    } catch (XMLStreamException _) {
      return null;
    }
  }

  static XmlProtocol.Reply around(XmlProtocol.Reply reply) {
    return out ->
        reply.write(out.begin("soap:Envelope", "xmlns:soap", ENVELOPE).begin("soap:Body"));
  }
}
