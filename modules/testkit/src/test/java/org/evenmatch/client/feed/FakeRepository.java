package org.evenmatch.client.feed;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** An OAI-PMH server on loopback with a clock of its own. It pages by offset, oldest first. */
public final class FakeRepository implements AutoCloseable {
  private static final int PAGE = 3;

  /** An empty title is a deletion. */
  private record Version(Instant stamp, String title) {}

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Map<Integer, Version> records = new LinkedHashMap<>();
  private final List<String> queries = new ArrayList<>();
  private Instant now = Instant.parse("2026-03-01T12:00:00Z");
  private BiFunction<Integer, String, String> fault = (_, page) -> page;

  public FakeRepository(int count) throws IOException {
    for (int id = 1; id <= count; id++) {
      put(id, "Book " + id);
    }
    pass(3600);
    server.createContext("/oai", this::answer);
    server.start();
  }

  public URI address() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/oai");
  }

  public synchronized void put(int id, String title) {
    records.remove(id);
    records.put(id, new Version(now, title));
  }

  public synchronized void forget(int id) {
    records.remove(id);
  }

  public synchronized void pass(long seconds) {
    now = now.plusSeconds(seconds);
  }

  /** Changes each page, given its offset. A number is sent as the status. */
  public synchronized void alter(BiFunction<Integer, String, String> change) {
    fault = change;
  }

  public synchronized List<String> queries() {
    return List.copyOf(queries);
  }

  private synchronized void answer(HttpExchange exchange) throws IOException {
    Map<String, String> query = new HashMap<>();
    queries.add(exchange.getRequestURI().getQuery());
    for (String pair : queries.getLast().split("&", -1)) {
      query.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
    }
    String body = envelope("<Identify><granularity>YYYY-MM-DDThh:mm:ssZ</granularity></Identify>");
    if ("ListRecords".equals(query.get("verb"))) {
      String[] token =
          query
              .getOrDefault("resumptionToken", "0 " + query.getOrDefault("from", ""))
              .split(" ", 2);
      int offset = Integer.parseInt(token[0]);
      body = fault.apply(offset, envelope(page(offset, token.length > 1 ? token[1] : "")));
    }
    try (exchange) {
      exchange.sendResponseHeaders(body.matches("[0-9]{3}") ? Integer.parseInt(body) : 200, 0);
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }

  public synchronized String envelope(String content) {
    return """
        <?xml version="1.0" encoding="UTF-8"?>
        <OAI-PMH xmlns="http://www.openarchives.org/OAI/2.0/"><responseDate>%s</responseDate>\
        <request>here</request>%s</OAI-PMH>"""
        .formatted(now, content);
  }

  private String page(int offset, String from) {
    List<String> all =
        records.entrySet().stream()
            .filter(each -> each.getValue().stamp.toString().compareTo(from) >= 0)
            .map(each -> record(each.getKey(), each.getValue()))
            .toList();
    if (all.size() <= offset) {
      return "<error code=\"noRecordsMatch\"/>";
    }
    int end = Math.min(all.size(), offset + PAGE);
    return "<ListRecords>%s<resumptionToken completeListSize=\"%d\">%s</resumptionToken></ListRecords>"
        .formatted(
            String.join("", all.subList(offset, end)),
            all.size(),
            end < all.size() ? end + " " + from : "");
  }

  private static String record(int id, Version version) {
    String header =
        "<identifier>oai:x:%d</identifier><datestamp>%s</datestamp></header>"
            .formatted(id, version.stamp);
    if (version.title.isEmpty()) {
      return "<record><header status=\"deleted\">" + header + "</record>";
    }
    return """
        <record><header>%s<metadata><record xmlns="http://www.loc.gov/MARC21/slim">\
        <leader>00000nam a2200000 a 4500</leader><controlfield tag="001">%d</controlfield>\
        <datafield tag="245" ind1="0" ind2="0"><subfield code="a">%s</subfield></datafield>\
        </record></metadata></record>"""
        .formatted(header, id, version.title);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
