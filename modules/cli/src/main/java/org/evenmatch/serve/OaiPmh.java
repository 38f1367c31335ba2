package org.evenmatch.serve;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.evenmatch.client.ApiCall;
import org.jspecify.annotations.Nullable;

/**
 * OAI-PMH 2.0.
 *
 * <p>A response's date is the cluster's, and no change that the response lacks is earlier. A later
 * page of a list lacks what has changed behind it, so all pages have the date of the first.
 */
final class OaiPmh implements XmlProtocol, AutoCloseable {
  private static final String NAMESPACE = "http://www.openarchives.org/OAI/2.0/";
  private static final String MARC = "marc21";
  private static final String DC = "oai_dc";

  /** The content of a response, with its date. */
  private record Dated(long date, Reply content) {}

  private final EntityBatch.Source cluster;
  private final String dataset;
  private final String contact;
  private final int pageSize;
  private final ReadAhead ahead;

  OaiPmh(EntityBatch.Source cluster, String dataset, String contact, int pageSize) {
    this.cluster = cluster;
    this.dataset = dataset;
    this.contact = contact;
    this.pageSize = pageSize;
    ahead = new ReadAhead(cluster, dataset);
  }

  @Override
  public Reply answer(Call call) {
    Map<String, String> echoed = new TreeMap<>();
    Dated dated = dated(call, echoed);
    return out -> {
      out.begin(
              "OAI-PMH",
              "xmlns",
              NAMESPACE,
              "xmlns:xsi",
              XmlOut.SCHEMAS,
              "xsi:schemaLocation",
              NAMESPACE + " " + NAMESPACE + "OAI-PMH.xsd")
          .element("responseDate", datestamp(dated.date))
          .element(
              "request",
              call.base(),
              echoed.entrySet().stream()
                  .flatMap(each -> Stream.of(each.getKey(), each.getValue()))
                  .toArray(String[]::new));
      dated.content.write(out);
    };
  }

  private Dated dated(Call call, Map<String, String> echoed) {
    try {
      OaiRequest request = OaiRequest.parse(call.parameters());
      echoed.putAll(request.arguments());
      return switch (request.verb()) {
        case "Identify" -> identify(call.base());
        case "ListMetadataFormats" -> formats(request.arguments().get("identifier"));
        case "ListSets" -> sets(request);
        case "GetRecord" -> record(request, call);
        default -> list(request, call);
      };
    } catch (OaiRequest.Refusal refusal) {
      return error(asOf(about(false)), refusal.code, String.valueOf(refusal.getMessage()));
    }
  }

  private static Dated error(long date, String code, String message) {
    return new Dated(date, out -> out.element("error", message, "code", code));
  }

  private ApiCall harvest() {
    return ApiCall.get("datasets", dataset, "harvest");
  }

  private EntityBatch.Head about(boolean withSources) {
    try (EntityBatch none =
        cluster.fetch(harvest().with("limit", 0).with("sources", withSources))) {
      return none.head();
    }
  }

  private static long asOf(EntityBatch.Head head) {
    return Objects.requireNonNull(head.asOf());
  }

  private Dated identify(URI base) {
    EntityBatch.Head about = about(false);
    return new Dated(
        asOf(about),
        out ->
            out.begin("Identify")
                .element("repositoryName", dataset)
                .element("baseURL", base)
                .element("protocolVersion", "2.0")
                .element("adminEmail", contact)
                .element("earliestDatestamp", datestamp(about.earliest()))
                .element("deletedRecord", "persistent")
                .element("granularity", "YYYY-MM-DDThh:mm:ssZ"));
  }

  private Dated formats(@Nullable String identifier) {
    Reply both =
        out -> {
          out.begin("ListMetadataFormats");
          format(MARC, XmlOut.MARC_SCHEMA, XmlOut.MARC, out);
          format(DC, DublinCore.SCHEMA, DublinCore.NAMESPACE, out);
        };
    if (identifier == null) {
      return new Dated(asOf(about(false)), both);
    }
    try (EntityBatch found = lookUp(identifier, false)) {
      return ifFound(found, both);
    }
  }

  private static void format(String prefix, String schema, String namespace, XmlOut out)
      throws IOException {
    out.begin("metadataFormat")
        .element(OaiRequest.FORMAT, prefix)
        .element("schema", schema)
        .element("metadataNamespace", namespace)
        .end();
  }

  private Dated sets(OaiRequest request) {
    if (request.arguments().containsKey(OaiRequest.TOKEN)) {
      throw badToken();
    }
    EntityBatch.Head about = about(true);
    List<String> sources = Objects.requireNonNull(about.sources());
    if (sources.isEmpty()) {
      return noSets(about);
    }
    return new Dated(
        asOf(about),
        out -> {
          out.begin("ListSets");
          for (String source : sources) {
            out.begin("set")
                .element("setSpec", OaiNames.ofSource(source))
                .element("setName", source)
                .end();
          }
        });
  }

  private static Dated noSets(EntityBatch.Head about) {
    return error(asOf(about), "noSetHierarchy", "the records have no sources");
  }

  private Dated record(OaiRequest request, Call call) {
    String format = known(request.arguments().get(OaiRequest.FORMAT));
    EntityBatch found = lookUp(Objects.requireNonNull(request.arguments().get("identifier")), true);
    call.atEnd().accept(found::close);
    return ifFound(
        found, out -> record(new ListPage.Slot(found, 0), format, null, out.begin("GetRecord")));
  }

  private static Dated ifFound(EntityBatch found, Reply content) {
    return found.head().items().isEmpty()
        ? error(asOf(found.head()), "idDoesNotExist", "no entity has had this id")
        : new Dated(asOf(found.head()), content);
  }

  private EntityBatch lookUp(String identifier, boolean withRecord) {
    String prefix = identifier("");
    if (!identifier.startsWith(prefix)) {
      throw new OaiRequest.Refusal("idDoesNotExist", "identifiers start with " + prefix);
    }
    String id = OaiNames.entity(identifier.substring(prefix.length()));
    return cluster.fetch(harvest().with("entity", id).with("records", withRecord));
  }

  private Dated list(OaiRequest request, Call call) {
    String token = request.arguments().get(OaiRequest.TOKEN);
    ListPosition at =
        token == null
            ? first(request)
            : ListPosition.parse(token, dataset).orElseThrow(OaiPmh::badToken);
    ListPosition.Harvest list = at.harvest();
    String format = known(list.format());
    boolean records = request.verb().equals("ListRecords");
    // Many ask for a first page only to have a look.
    if (records && token != null) {
      ahead.expect(at);
    }
    ListPage page = new ListPage();
    call.atEnd().accept(page::close);
    page.fill(
        (start, limit) ->
            records
                ? ahead.open(list, start, limit)
                : cluster.fetch(list.call(dataset, start, limit, false)),
        at.start(),
        pageSize);
    long date = token == null ? page.asOf : list.began();
    ListPosition next =
        page.next == null
            ? null
            : new ListPosition(
                new ListPosition.Harvest(
                    format, list.set(), list.from(), list.before(), date, list.nonce()),
                at.cursor() + page.slots.size(),
                page.next);
    if (next == null) {
      ahead.end(list);
    }
    if (page.slots.isEmpty()) {
      EntityBatch.Head about = list.set() == null ? null : about(true);
      return about != null && Objects.requireNonNull(about.sources()).isEmpty()
          ? noSets(about)
          : error(date, "noRecordsMatch", "no entity matches");
    }
    return new Dated(
        date,
        out -> {
          out.begin(request.verb());
          for (ListPage.Slot slot : page.slots) {
            if (records) {
              record(slot, format, list.set(), out);
            } else {
              header(slot.item(), list.set(), out);
            }
            out.markup("\n");
          }
          if (token != null || next != null) {
            out.element(
                OaiRequest.TOKEN,
                next == null ? "" : next.token(dataset),
                "cursor",
                Long.toString(at.cursor()));
          }
        });
  }

  private static ListPosition first(OaiRequest request) {
    var list =
        new ListPosition.Harvest(
            Objects.requireNonNull(request.arguments().get(OaiRequest.FORMAT)),
            request.arguments().get("set"),
            request.from(),
            request.before(),
            0,
            ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
    return new ListPosition(list, 0, Long.MIN_VALUE);
  }

  private void record(ListPage.Slot slot, String format, @Nullable String set, XmlOut out)
      throws IOException {
    header(slot.item(), set, out.begin("record"));
    if (!slot.item().deleted()) {
      InputStream marc = slot.batch().record(slot.place());
      out.begin("metadata");
      if (format.equals(MARC)) {
        out.marc(marc, false);
      } else {
        DublinCore.write(marc, out);
      }
      out.end();
    }
    out.end();
  }

  private void header(EntityBatch.Item item, @Nullable String set, XmlOut out) throws IOException {
    out.begin("header", item.deleted() ? new String[] {"status", "deleted"} : new String[0])
        .element("identifier", identifier(item.entityId()))
        .element("datestamp", datestamp(item.time()));
    for (String source :
        item.deleted() && set != null ? List.of(OaiNames.source(set)) : item.sources()) {
      out.element("setSpec", OaiNames.ofSource(source));
    }
    out.end();
  }

  private String identifier(String entity) {
    return "oai:" + dataset + ":" + OaiNames.ofEntity(entity);
  }

  private static String known(@Nullable String format) {
    if (format == null || !List.of(MARC, DC).contains(format)) {
      throw new OaiRequest.Refusal("cannotDisseminateFormat", "the formats are marc21 and oai_dc");
    }
    return format;
  }

  private static OaiRequest.Refusal badToken() {
    return new OaiRequest.Refusal("badResumptionToken", "this repository gave no such token");
  }

  private static String datestamp(long millis) {
    return Instant.ofEpochSecond(millis / 1000).toString();
  }

  @Override
  public void close() {
    ahead.close();
  }
}
