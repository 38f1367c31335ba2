package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.io.RecordExport;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.RecordExports;

/** Reading a data set's live records. */
final class RecordRoutes {
  private record Begun(String export, @JsonUnwrapped PartedTables.Layout layout) {}

  private final Api.Services services;
  private final RecordExports exports;
  private final JobHolds holds;

  RecordRoutes(Api.Services services) {
    this.services = services;
    exports = new RecordExports(services.runs(), services.leases(), services.store());
    holds = new JobHolds(services.leases(), RecordRoutes::export, true);
  }

  List<Route> routes() {
    String reader = "/v1/exports/{export}/readers/{reader}";
    return List.of(
        Route.get("/v1/datasets/{dataset}/records", this::records)
            .taking("source", "format", "resume"),
        Route.get("/v1/datasets/{dataset}/records/parts", this::parts)
            .taking("source", "format", "reader"),
        Route.get("/v1/exports/{export}", request -> holds.during(request, this::download))
            .taking("reader", "format", "part", "resume"),
        new Route("POST", reader, false, true, Set.of(), holds::renew),
        new Route("DELETE", reader, false, true, Set.of(), holds::release));
  }

  private Object records(ApiRequest request) {
    return holds.during(request, begin(request), this::download);
  }

  private Begun parts(ApiRequest request) {
    RunInfo run = begin(request);
    return new Begun(run.id(), PartedTables.layout(services.cluster(), exports.open(run).parts()));
  }

  private RunInfo begin(ApiRequest request) {
    return exports.begin(
        request.variable("dataset"),
        request.optional("source"),
        OutputFormat.named(Objects.requireNonNullElse(request.optional("format"), "csv")),
        request.optional("reader"));
  }

  private Download download(ApiRequest request, RunInfo run) {
    RecordExport export = exports.open(run);
    String format = request.optional("format");
    if (format != null && !OutputFormat.named(format).equals(export.format())) {
      throw Failure.badInput(run.id() + " was begun for the format " + export.format().label());
    }
    return PartedTables.download(request, export.format(), export.parts(), export::write);
  }

  private static String export(ApiRequest request) {
    String export = request.variable("export");
    if (!export.startsWith(RecordExports.KIND + "-")) {
      throw Failure.notFound("there is no export " + export);
    }
    return export;
  }
}
