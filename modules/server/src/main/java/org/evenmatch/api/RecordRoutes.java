package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.io.PartedExport;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.RecordExports;
import org.evenmatch.service.catalogue.MergedExports;

/** Reading a data set's live records, and its merged ones. */
final class RecordRoutes {
  private record Begun(String export, @JsonUnwrapped PartedTables.Layout layout) {}

  private final Api.Services services;
  private final RecordExports exports;
  private final MergedExports merged;
  private final JobHolds holds;

  RecordRoutes(Api.Services services) {
    this.services = services;
    exports = new RecordExports(services.runs(), services.leases(), services.store());
    merged =
        new MergedExports(
            services.cluster().metadata(), exports, services.publications(), services.store());
    holds = new JobHolds(services.leases(), RecordRoutes::export, true);
  }

  List<Route> routes() {
    String reader = "/v1/exports/{export}/readers/{reader}";
    return List.of(
        Route.get("/v1/datasets/{dataset}/records", request -> whole(request, begin(request)))
            .taking("source", "format", "resume"),
        Route.get("/v1/datasets/{dataset}/records/parts", request -> parts(begin(request)))
            .taking("source", "format", "reader"),
        Route.get("/v1/datasets/{dataset}/merged", request -> whole(request, merge(request)))
            .taking("prefer", "since", "source", "format", "resume"),
        Route.get("/v1/datasets/{dataset}/merged/parts", request -> parts(merge(request)))
            .taking("prefer", "since", "source", "format", "reader"),
        Route.get("/v1/exports/{export}", request -> holds.during(request, this::download))
            .taking("reader", "format", "part", "resume"),
        new Route("POST", reader, false, true, Set.of(), holds::renew),
        new Route("DELETE", reader, false, true, Set.of(), holds::release));
  }

  private Object whole(ApiRequest request, RunInfo run) {
    return holds.during(request, run, this::download);
  }

  private Begun parts(RunInfo run) {
    return new Begun(run.id(), PartedTables.layout(services.cluster(), open(run).parts()));
  }

  private RunInfo begin(ApiRequest request) {
    return exports.begin(
        request.variable("dataset"),
        request.optional("source"),
        format(request),
        request.optional("reader"));
  }

  private RunInfo merge(ApiRequest request) {
    String since = request.optional("since");
    return merged.begin(
        request.variable("dataset"),
        new MergedExports.Wanted(
            since == null ? null : CatalogueRoutes.number("since", since),
            request.optional("source"),
            request.all("prefer"),
            format(request).label()),
        request.optional("reader"));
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
    return PartedTables.download(request, export.format(), export.parts(), export::write);
  }

  private static String export(ApiRequest request) {
    String export = request.variable("export");
    if (!export.startsWith(RecordExports.KIND + "-")
        && !export.startsWith(RecordExports.MERGED + "-")) {
      throw Failure.notFound("there is no export " + export);
    }
    return export;
  }
}
