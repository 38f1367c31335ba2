package org.evenmatch.faults;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.faults.Feeds.Book;

/**
 * The OAI-PMH server of the harvested library, on loopback. Each state lasts a day of its clock.
 */
final class OaiFeed {
  private static final Instant FIRST = Instant.parse("2020-01-01T00:00:00Z");
  private static final int PAGE = 150;

  private final HttpServer server;

  /** When each id last changed, also those that are deleted. */
  private final Map<String, Instant> stamps = new TreeMap<>();

  private Map<String, Book> books = Map.of();
  private Instant now = FIRST;

  OaiFeed() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/oai";
  }

  synchronized void show(Map<String, Book> next) {
    now = now.plusSeconds(86_400);
    Stream.concat(books.keySet().stream(), next.keySet().stream())
        .filter(id -> !Objects.equals(books.get(id), next.get(id)))
        .forEach(id -> stamps.put(id, now));
    books = next;
  }

  private synchronized void answer(HttpExchange exchange) throws IOException {
    Map<String, String> query = new HashMap<>();
    for (String each : exchange.getRequestURI().getQuery().split("&", -1)) {
      query.put(each.substring(0, each.indexOf('=')), each.substring(each.indexOf('=') + 1));
    }
    String[] token =
        query
            .getOrDefault("resumptionToken", "0_" + query.getOrDefault("from", FIRST.toString()))
            .split("_", -1);
    String content =
        query.get("verb").equals("Identify")
            ? "<Identify><deletedRecord>persistent</deletedRecord>"
                + "<granularity>YYYY-MM-DDThh:mm:ssZ</granularity></Identify>"
            : page(Integer.parseInt(token[0]), Instant.parse(token[1]));
    byte[] body =
        "<OAI-PMH xmlns='%s'><responseDate>%s</responseDate><request>%s</request>%s</OAI-PMH>"
            .formatted(Marc.OAI, now.plusSeconds(43_200), url(), content)
            .getBytes(StandardCharsets.UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private String page(int cursor, Instant from) {
    List<String> ids =
        stamps.keySet().stream().filter(id -> !stamps.get(id).isBefore(from)).toList();
    if (ids.isEmpty()) {
      return "<error code='noRecordsMatch'/>";
    }
    int end = Math.min(ids.size(), cursor + PAGE);
    var page = new StringBuilder("<ListRecords>");
    for (String id : ids.subList(cursor, end)) {
      Book book = books.get(id);
      page.append(
          "<record><header%s><identifier>oai:%s</identifier><datestamp>%s</datestamp></header>%s"
              .formatted(
                  book == null ? " status='deleted'" : "",
                  id,
                  stamps.get(id),
                  book == null ? "" : "<metadata>" + Marc.xml(id, book, 'n') + "</metadata>"));
      page.append("</record>");
    }
    return page
        + "<resumptionToken cursor='%d' completeListSize='%d'>%s</resumptionToken></ListRecords>"
            .formatted(cursor, ids.size(), end < ids.size() ? end + "_" + from : "");
  }
}
