package org.evenmatch.client.feed;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.evenmatch.format.marc.OaiOutline;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;

/** One response of an OAI-PMH server, repaired into well-formed XML. */
final class OaiResponse {
  private static final String REPLACEMENT = "\uFFFD";
  private static final Pattern DECLARATION =
      Pattern.compile("\\A[^<]{0,100}+(?:<\\?xml\\s[^>]*>)?");

  /** A lone surrogate stands for an undecodable byte. */
  private static final Pattern FORBIDDEN =
      Pattern.compile("[\\x00-\\x08\\x0B\\x0C\\x0E-\\x1F\\uFFFE\\uFFFF\\p{Cs}]");

  private static final Pattern AMPERSAND =
      Pattern.compile(
          "(?s)<!\\[CDATA\\[.*?(?:]]>|\\z)|&(?:(?:amp|lt|gt|quot|apos);|#(x\\p{XDigit}{1,7}|[0-9]{1,9});)?");
  private static final Pattern TOKEN =
      Pattern.compile("(<(?:[\\w.-]+:)?resumptionToken(?:\\s[^>]*)?>)[^<]*");

  final String xml;
  final OaiOutline outline;
  int repairs;

  /** Throws if it is no whole response, even with its characters repaired. */
  OaiResponse(byte[] bytes, @Nullable Charset encoding) throws IOException, SAXException {
    String text = DECLARATION.matcher(OaiOutline.text(bytes, encoding)).replaceFirst("");
    text = FORBIDDEN.matcher(text).replaceAll(_ -> repaired(REPLACEMENT));
    xml = AMPERSAND.matcher(text).replaceAll(this::reference);
    outline = OaiOutline.of(xml);
  }

  /** Makes a page the last one of its list. */
  static String withoutToken(String xml) {
    return TOKEN.matcher(xml).replaceAll("$1");
  }

  private String reference(MatchResult found) {
    String number = found.group(1);
    if (number == null) {
      return found.group().equals("&") ? repaired("&amp;") : "$0";
    }
    int code =
        number.startsWith("x")
            ? Integer.parseInt(number.substring(1), 16)
            : Integer.parseInt(number);
    boolean allowed =
        Character.isValidCodePoint(code) && !FORBIDDEN.matcher(Character.toString(code)).matches();
    return allowed ? "$0" : repaired(REPLACEMENT);
  }

  private String repaired(String replacement) {
    repairs++;
    return replacement;
  }
}
