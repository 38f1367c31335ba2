package org.evenmatch.serve;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;

/** SRU 1.1, 1.2 and 2.0: {@code explain} and {@code searchRetrieve}. */
final class Sru implements XmlProtocol {
  static final int USUAL_RECORDS = 10;
  static final int MOST_RECORDS = 500;

  private static final String SCHEMA = "info:srw/schema/1/marcxml-v1.1";
  private static final Set<String> SCHEMAS =
      Set.of("marcxml", "marc21", SCHEMA, XmlOut.MARC, "info:srw/schema/1/marcxml-1.1");
  private static final String EXPLAIN = "http://explain.z3950.org/dtd/2.0/";
  private static final Set<String> PARAMETERS =
      Set.of(
          "operation",
          "version",
          "query",
          "queryType",
          "startRecord",
          "maximumRecords",
          "recordSchema",
          "recordPacking",
          "recordXMLEscaping",
          "resultSetTTL",
          "httpAccept",
          "extraRequestData");
  private static final List<List<String>> CONTEXT_SETS =
      List.of(
          List.of("cql", "info:srw/cql-context-set/1/cql-v1.2"),
          List.of("dc", "info:srw/cql-context-set/1/dc-v1.1"),
          List.of("bath", "http://zing.z3950.org/cql/bath/2.0/"),
          List.of("rec", "info:srw/cql-context-set/2/rec-1.1"),
          List.of("local", "urn:evenmatch:cql"));

  /** A request's parameters. An empty one counts as absent, as forms send those. */
  private record Asked(Map<String, List<String>> parameters) {
    String get(String name, String fallback) {
      String value = parameters.getOrDefault(name, List.of("")).getFirst();
      return value.isEmpty() ? fallback : value;
    }

    /** Only 2.0 needs no operation. */
    String version() {
      return get("version", parameters.containsKey("operation") ? "1.2" : "2.0");
    }

    boolean isOld() {
      return version().startsWith("1.");
    }

    String escaping() {
      return isOld() ? "recordPacking" : "recordXMLEscaping";
    }

    int number(String name, int fallback, int least) {
      String text = get(name, Integer.toString(fallback));
      if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < least) {
        throw new SruDiagnostic(6, "Unsupported parameter value", name);
      }
      return (int) Math.min(Integer.MAX_VALUE, Long.parseLong(text));
    }
  }

  private final EntityBatch.Source cluster;
  private final String dataset;

  Sru(EntityBatch.Source cluster, String dataset) {
    this.cluster = cluster;
    this.dataset = dataset;
  }

  @Override
  public Reply answer(Call call) {
    Asked asked = new Asked(Objects.requireNonNullElse(call.parameters(), Map.of()));
    boolean searches = asked.parameters.containsKey("query") || call.parameters() == null;
    String operation =
        asked.get(
            "operation",
            searches
                ? "searchRetrieve"
                : asked.parameters.containsKey("scanClause") ? "scan" : "explain");
    try {
      if (call.parameters() == null) {
        throw new SruDiagnostic(6, "Unsupported parameter value", "not percent-encoded UTF-8");
      }
      check(asked, operation);
      return operation.equals("explain")
          ? out -> explain(asked, call.base(), out)
          : search(asked, call);
    } catch (SruDiagnostic diagnostic) {
      return out -> {
        if (operation.equals("searchRetrieve")) {
          begin(operation, asked, out).element("numberOfRecords", 0);
        } else if (operation.equals("scan")) {
          begin(operation, asked, out);
        } else {
          explain(asked, call.base(), out);
        }
        write(diagnostic, asked, out);
      };
    }
  }

  private static void check(Asked asked, String operation) {
    if (!Set.of("1.1", "1.2", "2.0").contains(asked.version())) {
      throw new SruDiagnostic(5, "Unsupported version", "2.0");
    }
    if (!Set.of("explain", "searchRetrieve").contains(operation)) {
      throw new SruDiagnostic(4, "Unsupported operation", operation);
    }
    asked.parameters.forEach(
        (name, values) -> {
          if (values.size() > 1) {
            throw new SruDiagnostic(6, "Unsupported parameter value", name);
          }
          if (!PARAMETERS.contains(name)
              && !name.startsWith("x-")
              && !values.getFirst().isEmpty()) {
            throw switch (name) {
              case "sortKeys" -> new SruDiagnostic(80, "Sort not supported", name);
              case "recordXPath" -> new SruDiagnostic(72, "XPath retrieval unsupported", name);
              case "stylesheet" -> new SruDiagnostic(110, "Stylesheets not supported", name);
              default -> new SruDiagnostic(8, "Unsupported parameter", name);
            };
          }
        });
    if (!Set.of("xml", "string").contains(asked.get(asked.escaping(), "xml"))) {
      throw new SruDiagnostic(71, "Unsupported record packing", asked.get(asked.escaping(), ""));
    }
  }

  private Reply search(Asked asked, Call call) {
    if (asked.get("query", "").isEmpty()) {
      throw new SruDiagnostic(7, "Mandatory parameter not supplied", "query");
    }
    if (!asked.get("queryType", "cql").equals("cql")) {
      throw new SruDiagnostic(6, "Unsupported parameter value", "queryType");
    }
    if (!SCHEMAS.contains(asked.get("recordSchema", SCHEMA).replace("MARCXML", "marcxml"))) {
      throw new SruDiagnostic(66, "Unknown schema for retrieval", asked.get("recordSchema", ""));
    }
    int start = asked.number("startRecord", 1, 1);
    int limit = Math.min(MOST_RECORDS, asked.number("maximumRecords", USUAL_RECORDS, 0));
    EntityBatch found = find(Cql.parse(asked.get("query", "")), start, limit);
    call.atEnd().accept(found::close);
    Integer total = found.head().total();
    if (total == null) {
      throw new SruDiagnostic(
          60, "Result set not created: too many matching records", "add a rarer word");
    }
    int count = found.head().items().size();
    String escaping = asked.get(asked.escaping(), "xml");
    return out -> {
      begin("searchRetrieve", asked, out).element("numberOfRecords", total);
      if (count > 0) {
        out.begin("records");
        for (int place = 0; place < count; place++) {
          out.begin("record")
              .element("recordSchema", SCHEMA)
              .element(asked.escaping(), escaping)
              .begin("recordData")
              .marc(found.record(place), escaping.equals("string"))
              .end()
              .element("recordPosition", start + place)
              .end()
              .markup("\n");
        }
        out.end();
      }
      if (count > 0 && start + count <= total) {
        out.element("nextRecordPosition", start + count);
      }
      if (start > Math.max(1, total) && limit > 0) {
        write(new SruDiagnostic(61, "First record position out of range", start), asked, out);
      }
    };
  }

  private EntityBatch find(List<String> query, int start, int limit) {
    try {
      return cluster.fetch(
          ApiCall.get("datasets", dataset, "search")
              .with("q", query)
              .with("start", start - 1)
              .with("limit", limit)
              .with("records", true)
              .asForm());
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }
      throw new SruDiagnostic(47, "Cannot process query", String.valueOf(failure.getMessage()));
    }
  }

  private static XmlOut begin(String operation, Asked asked, XmlOut out) throws IOException {
    String name = operation + "Response";
    if (asked.isOld()) {
      return out.begin(name, "xmlns", "http://www.loc.gov/zing/srw/")
          .element("version", asked.version().equals("1.1") ? "1.1" : "1.2");
    }
    return out.begin(
        name,
        "xmlns",
        "http://docs.oasis-open.org/ns/search-ws/"
            + (operation.equals("scan") ? "scan" : "sruResponse"));
  }

  private static void write(SruDiagnostic diagnostic, Asked asked, XmlOut out) throws IOException {
    out.begin("diagnostics")
        .begin(
            "diagnostic",
            "xmlns",
            asked.isOld()
                ? "http://www.loc.gov/zing/srw/diagnostic/"
                : "http://docs.oasis-open.org/ns/search-ws/diagnostic")
        .element("uri", "info:srw/diagnostic/1/" + diagnostic.number)
        .element("details", diagnostic.details)
        .element("message", String.valueOf(diagnostic.getMessage()));
  }

  private void explain(Asked asked, URI base, XmlOut out) throws IOException {
    begin("explain", asked, out)
        .begin("record")
        .element("recordSchema", EXPLAIN)
        .element(asked.escaping(), "xml")
        .begin("recordData")
        .begin("explain", "xmlns", EXPLAIN)
        .begin(
            "serverInfo",
            "protocol",
            "SRU",
            "version",
            asked.isOld() ? "1.2" : "2.0",
            "transport",
            base.getScheme())
        .element("host", String.valueOf(base.getHost()))
        .element(
            "port",
            base.getPort() >= 0 ? base.getPort() : base.getScheme().equals("https") ? 443 : 80)
        .element("database", base.getPath().substring(1))
        .end()
        .begin("databaseInfo")
        .element("title", dataset)
        .end()
        .begin("indexInfo");
    for (List<String> set : CONTEXT_SETS) {
      out.element("set", "", "name", set.getFirst(), "identifier", set.getLast());
    }
    for (SruIndex index : SruIndex.values()) {
      out.begin("index", "search", "true", "scan", "false", "sort", "false")
          .element("title", index.title);
      for (String name : index.names()) {
        int dot = name.indexOf('.');
        out.begin("map")
            .element("name", name.substring(dot + 1), "set", name.substring(0, dot))
            .end();
      }
      out.end();
    }
    out.end()
        .begin("schemaInfo")
        .begin("schema", "identifier", SCHEMA, "name", "marcxml", "retrieve", "true")
        .element("title", "MARCXML")
        .end()
        .end()
        .begin("configInfo")
        .element("default", USUAL_RECORDS, "type", "numberOfRecords")
        .element("setting", MOST_RECORDS, "type", "maximumRecords")
        .end()
        .end()
        .end()
        .end();
  }
}
