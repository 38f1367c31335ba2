package org.evenmatch.api;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.IdImport;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.reference.KeepOldIds;
import org.evenmatch.service.load.Datasets;

/** Storing another system's ids, and telling what a first publication makes of them. */
final class OldIdRoutes {
  private static final String PATH = "/v1/datasets/{dataset}/old-ids";

  private record Report(
      long kept, long forwarded, long split, long unknown, long rows, long unknownRows) {
    static Report of(IdImport ids) {
      return new Report(
          ids.kept(), ids.forwarded(), ids.split(), ids.unknown(), ids.rows(), ids.unknownRows());
    }
  }

  private final Api.Services services;

  OldIdRoutes(Api.Services services) {
    this.services = services;
  }

  List<Route> routes() {
    return List.of(
        Route.post(PATH, Rights.OPERATORS, this::store).taking("file", "footer_bytes"),
        Route.get(PATH, Rights.READERS, this::report),
        Route.post("/v1/jobs/{job}/old-ids", Rights.OPERATORS, this::pair).taking("ids"));
  }

  private Object store(ApiRequest request) throws IOException {
    String dataset = request.variable("dataset");
    Iterator<Datasets.File> files = request.files();
    if (files instanceof MultipartFiles) {
      throw Failure.badInput("send the one table as the body, with its name as the parameter file");
    }
    // The log decides. These spare the wait for a large table's refusal.
    if (services.publications().catalogue(dataset).hasPublications()) {
      throw KeepOldIds.tooLate(dataset);
    }
    var _ = services.datasets().queries().describe(dataset);
    return services.datasets().oldIds().store(dataset, files.next());
  }

  private Report report(ApiRequest request) {
    String dataset = request.variable("dataset");
    IdImport imported = services.publications().reader(dataset, null).entities().imported();
    if (imported == null) {
      throw Failure.notFound(dataset + " was first published without old ids");
    }
    return Report.of(imported);
  }

  private Report pair(ApiRequest request) {
    RunInfo job = JobHolds.requireEnded(services.runs().info(JobRoutes.job(request)));
    return Report.of(services.publisher().pair(job, request.required("ids")));
  }
}
