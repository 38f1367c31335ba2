package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.export.MarcOptions;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.io.PartedExport;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.RecordExports;
import org.evenmatch.service.catalogue.MergedExports;
import org.jspecify.annotations.Nullable;

/** Reading a data set's live records, and its merged ones. */
final class RecordRoutes {
  private record Begun(String export, @JsonUnwrapped PartedTables.Layout layout) {}

  /** Waits for a new export, which the reader then holds. */
  private interface Start {
    RunInfo begin(ApiRequest request, RecordExports.Reader reader);
  }

  private final Api.Services services;
  private final RecordExports exports;
  private final MergedExports merged;
  private final JobHolds holds;

  RecordRoutes(Api.Services services) {
    this.services = services;
    exports =
        new RecordExports(
            services.cluster().metadata(), services.runs(), services.leases(), services.store());
    merged = new MergedExports(exports, services.publications(), services.store());
    holds = new JobHolds(services.leases(), this::export, true);
  }

  List<Route> routes() {
    String reader = "/v1/exports/{export}/readers/{reader}";
    return List.of(
        Route.get(
                "/v1/datasets/{dataset}/records",
                Rights.READERS,
                request -> whole(request, this::begin))
            .taking("source", "held", "format", "resume"),
        Route.get(
                "/v1/datasets/{dataset}/records/parts",
                Rights.READERS,
                request -> parts(request, this::begin))
            .taking("source", "held", "format", "reader"),
        Route.get(
                "/v1/datasets/{dataset}/merged",
                Rights.EVERYONE,
                request -> whole(request, this::merge))
            .taking(
                "prefer", "adapt", "publication", "since", "source", "entity", "format", "resume"),
        Route.get(
                "/v1/datasets/{dataset}/merged/parts",
                Rights.EVERYONE,
                request -> parts(request, this::merge))
            .taking(
                "prefer", "adapt", "publication", "since", "source", "entity", "format", "reader"),
        Route.get(
                "/v1/exports/{export}",
                Rights.MERGED_EXPORT,
                request -> holds.during(request, this::download))
            .taking("reader", "format", "part", "resume"),
        Route.post(reader, Rights.MERGED_EXPORT, holds::renew).asLight(),
        Route.delete(reader, Rights.MERGED_EXPORT, holds::release).asLight());
  }

  /** No other request knows this export, so it is freed as soon as the answer ends. */
  private Download whole(ApiRequest request, Start start) {
    String reader = UUID.randomUUID().toString();
    RunInfo run = begin(request, start, reader, () -> false);
    return holds.during(run.id(), reader, download(request, run));
  }

  private Begun parts(ApiRequest request, Start start) {
    AtomicBoolean told = new AtomicBoolean();
    RunInfo run = begin(request, start, request.optional("reader"), told::get);
    Begun begun = new Begun(run.id(), PartedTables.layout(services.cluster(), open(run).parts()));
    told.set(!request.isHead());
    return begun;
  }

  /** Releases the export when the request ends, unless its caller was told the export's id. */
  private RunInfo begin(
      ApiRequest request, Start start, @Nullable String name, BooleanSupplier told) {
    var reader = new RecordExports.Reader(name, request.role(), request.callerSource());
    return request.waiting(
        () -> {
          RunInfo run = start.begin(request, reader);
          request.atEnd(
              () -> {
                if (!told.getAsBoolean()) {
                  services.leases().releaseSoon(run.id(), name);
                }
              });
          return run;
        });
  }

  private RunInfo begin(ApiRequest request, RecordExports.Reader reader) {
    return exports.begin(
        request.variable("dataset"),
        request.optional("source"),
        request.flag("held"),
        format(request),
        reader);
  }

  private RunInfo merge(ApiRequest request, RecordExports.Reader reader) {
    String publication = request.optional("publication");
    String since = request.optional("since");
    return merged.begin(
        request.variable("dataset"),
        new MergedExports.Wanted(
            publication == null ? null : CatalogueRoutes.number("publication", publication),
            since == null ? null : CatalogueRoutes.number("since", since),
            request.optional("source"),
            request.all("prefer"),
            format(request).label(),
            new MarcOptions(request.flag("adapt"), request.callerSource()),
            request.optional("entity")),
        reader);
  }

  private static OutputFormat format(ApiRequest request) {
    return OutputFormat.named(Objects.requireNonNullElse(request.optional("format"), "csv"));
  }

  private PartedExport open(RunInfo run) {
    return run.kind().equals(RecordExports.MERGED) ? merged.open(run) : exports.open(run);
  }

  private Download download(ApiRequest request, RunInfo run) {
    PartedExport export = open(run);
    String format = request.optional("format");
    if (format != null && !OutputFormat.named(format).equals(export.format())) {
      throw Failure.badInput(run.id() + " was begun for the format " + export.format().label());
    }
    // Its list of fields may be long, and must not be held while the request waits for its turn.
    return PartedTables.download(
        request,
        export.format(),
        export.parts(),
        (first, end, out) -> open(run).write(first, end, out));
  }

  private String export(ApiRequest request) {
    String export = request.variable("export");
    if (export.startsWith(RecordExports.READ + "-") && request.variables().containsKey("reader")) {
      return export;
    }
    if (!export.startsWith(RecordExports.KIND + "-")
        && !export.startsWith(RecordExports.MERGED + "-")) {
      throw Failure.notFound("there is no export " + export);
    }
    // What another has begun may have notes that are private to others, and counts in their limit.
    String library = request.callerSource();
    if (library != null && !library.equals(MergedExports.library(services.runs().info(export)))) {
      throw Failure.notFound("there is no export " + export);
    }
    return export;
  }
}
