package org.evenmatch.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evenmatch.catalogue.review.SourceSurvey;
import org.evenmatch.metadata.batch.ListHeld;
import org.evenmatch.service.RecordExports;
import org.evenmatch.service.catalogue.Surveys;
import org.evenmatch.service.load.DatasetQueries;
import org.jspecify.annotations.Nullable;

/** The health of a data set's sources. */
final class SourceRoutes {
  private static final String PATH = "/v1/datasets/{dataset}/sources";

  /** {@code survey} is null unless the surveyed publication has records of this source. */
  private record Source(
      String name,
      @Nullable Long live,
      @Nullable Instant lastLoad,
      long rejected,
      long held,
      SourceSurvey.@Nullable Source survey) {}

  private record Surveyed(long publication, Instant time) {}

  private record Health(List<Source> sources, @Nullable Surveyed surveyed) {}

  private final Api.Services services;
  private final Surveys surveys;

  SourceRoutes(Api.Services services) {
    this.services = services;
    surveys = new Surveys(services.cluster().metadata(), services.publications());
  }

  List<Route> routes() {
    return List.of(
        Route.get(PATH, Rights.READERS, this::health),
        Route.post(PATH + "/survey", Rights.OPERATORS, this::survey));
  }

  private Health survey(ApiRequest request) {
    surveys.renew(
        request.variable("dataset"),
        new RecordExports(
            services.cluster().metadata(), services.runs(), services.leases(), services.store()),
        new RecordExports.Reader(null, request.role(), null));
    return health(request);
  }

  private Health health(ApiRequest request) {
    String dataset = request.variable("dataset");
    DatasetQueries queries = services.datasets().queries();
    Surveys.Survey survey = surveys.latest(dataset).orElse(null);
    Map<String, Long> held =
        queries.held().stream()
            .filter(source -> source.dataset().equals(dataset))
            .collect(Collectors.toMap(ListHeld.Source::name, ListHeld.Source::records));
    return new Health(
        queries.sources(dataset).stream()
            .filter(source -> !source.name().isEmpty())
            .map(
                source ->
                    new Source(
                        source.name(),
                        source.live(),
                        source.lastLoad() == null ? null : Instant.ofEpochMilli(source.lastLoad()),
                        source.rejected(),
                        held.getOrDefault(source.name(), 0L),
                        survey == null ? null : survey.sources().get(source.name())))
            .toList(),
        survey == null
            ? null
            : new Surveyed(survey.publication(), Instant.ofEpochMilli(survey.time())));
  }
}
