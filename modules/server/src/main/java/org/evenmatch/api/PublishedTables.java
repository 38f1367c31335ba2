package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.OutputStream;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiFunction;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.CatalogueTables;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.io.ResultTables;
import org.evenmatch.service.RecordExports;
import org.evenmatch.service.catalogue.HeldPublications;
import org.jspecify.annotations.Nullable;

/** Serves a publication's records and changes. A long read holds its publication. */
final class PublishedTables {
  /** A table of so few rows is fetched by its first reads, so it needs no hold. */
  private static final long FEW_ROWS = 2_000;

  /** The parts of a table, the publication to ask them of, and any export that holds it. */
  private record Parts(
      long publication, @Nullable String export, @JsonUnwrapped PartedTables.Layout layout) {}

  private final Api.Services services;
  private final JobHolds holds;

  PublishedTables(Api.Services services) {
    this.services = services;
    holds = new JobHolds(services.leases(), request -> request.required("export"), true);
  }

  Download published(ApiRequest request) {
    return download(request, 0, ResultTables::openEntities, CatalogueReader::records);
  }

  Download changes(ApiRequest request) {
    long since = since(request);
    return download(
        request,
        since,
        CatalogueTables::openChanges,
        (reader, source) -> reader.changes(since, source));
  }

  Object publishedParts(ApiRequest request) {
    return parts(request, 0);
  }

  Object changeParts(ApiRequest request) {
    return parts(request, since(request));
  }

  private Parts parts(ApiRequest request, long since) {
    CatalogueReader reader = current(request);
    int parts = PublishedEntities.parts(reader.rowsSince(since));
    String name = request.optional("reader");
    var _ = reader.needed(since);
    return new Parts(
        reader.info().number(),
        name == null ? null : hold(request, reader, since, name).export(),
        PartedTables.layout(services.cluster(), parts));
  }

  private Download download(
      ApiRequest request,
      long since,
      BiFunction<TableFormat, OutputStream, RowWriter> format,
      BiFunction<CatalogueReader, @Nullable String, CatalogueReader.Table> table) {
    String export = request.optional("export");
    String name = request.optional("reader");
    CatalogueReader reader = export == null ? null : held(request, export, name);
    if (reader == null) {
      reader = current(request);
      export = null;
    }
    String source = request.optional("source");
    // Of a table in parts, the first answers for an unknown source.
    if (source != null && Objects.requireNonNullElse(request.optional("part"), "0").equals("0")) {
      services.publications().reader(request.variable("dataset"), null).requireKnown(source);
    }
    if (export == null && reader.rowsSince(since) > FEW_ROWS && !request.isHead()) {
      String own = UUID.randomUUID().toString();
      HeldPublications.Held held = hold(request, reader, since, own);
      request.atEnd(() -> services.leases().releaseSoon(held.export(), own));
      reader = held.reader();
      export = held.export();
      name = own;
    }
    CatalogueReader.Table rows = table.apply(reader, source);
    Download download = PartedTables.download(request, format, rows.parts(), rows::writePart);
    return export == null ? download : holds.during(export, name, download);
  }

  /** Null if the hold has lapsed. The catalogue then gives the same rows, unless it was trimmed. */
  private @Nullable CatalogueReader held(ApiRequest request, String export, @Nullable String name) {
    long number = CatalogueRoutes.number("publication", request.required("publication"));
    return held().find(export, name, request.variable("dataset"), number).orElse(null);
  }

  private HeldPublications.Held hold(
      ApiRequest request, CatalogueReader reader, long since, String name) {
    return held()
        .hold(
            reader, since, new RecordExports.Reader(name, request.role(), request.callerSource()));
  }

  private HeldPublications held() {
    return new HeldPublications(
        services.cluster().metadata(), services.runs(), services.leases(), services.publications());
  }

  /** The publication that a request names, with its records for as long as the request lasts. */
  CatalogueReader withRecords(ApiRequest request) {
    CatalogueReader named = current(request);
    if (named.isWhole()) {
      return named;
    }
    return request.waiting(() -> held().withRecords(named, ownReader(request), request::atEnd));
  }

  /** Holds a publication's files for as long as the request lasts. */
  void keep(ApiRequest request, CatalogueReader publication) {
    held().keep(publication, ownReader(request), request::atEnd);
  }

  private static RecordExports.Reader ownReader(ApiRequest request) {
    return new RecordExports.Reader(
        UUID.randomUUID().toString(), request.role(), request.callerSource());
  }

  private CatalogueReader current(ApiRequest request) {
    Long number = CatalogueRoutes.optionalNumber(request, "publication");
    if (number == null && request.optional("part") != null) {
      throw Failure.badInput(
          "part needs publication, so that all parts are of one; the list of parts names it");
    }
    return services.publications().reader(request.variable("dataset"), number);
  }

  private static long since(ApiRequest request) {
    return CatalogueRoutes.number("since", request.required("since"));
  }
}
