package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.entity.explain.EntityExplainer;
import org.evenmatch.entity.explain.EntityExplanation;
import org.evenmatch.entity.stored.LargestEntities;
import org.evenmatch.io.ResultTables;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.CommittedJob;
import org.evenmatch.service.Entities;
import org.evenmatch.service.Explanation;
import org.evenmatch.service.NearestPairs;
import org.evenmatch.service.Results;
import org.jspecify.annotations.Nullable;

/** Reading committed results. */
final class ResultRoutes {
  private static final int ENTITY_MEMBERS = 100;

  private record Explained(@JsonUnwrapped Explanation pair, @Nullable EntityExplanation entities) {}

  private final Api.Services services;
  private final JobHolds holds;

  ResultRoutes(Api.Services services) {
    this.services = services;
    holds = new JobHolds(services.leases(), JobRoutes::job, false);
  }

  List<Route> routes() {
    Route pairs = read("pairs", this::pairs, "min_score", "record", "format", "part", "resume");
    String reader = "/v1/jobs/{job}/readers/{reader}";
    return List.of(
        pairs,
        pairs.asForm(),
        read("pairs/parts", this::pairParts, "min_score"),
        read("entities", this::entities, "min_score", "format", "part", "parts", "resume"),
        read("entities/parts", this::entityParts, "min_score"),
        read("entities/largest", this::largest, "min_score", "limit"),
        read("pairs/nearest", this::nearest, "below", "limit"),
        read("entity", this::entity, "record", "min_score"),
        read("neighbours", this::neighbours, "record"),
        read("explanation", this::explain, "id_l", "id_r", "min_score", "pair_only"),
        read("plan", this::plan),
        read("verification", this::verify),
        Route.post(reader, Rights.READERS, holds::renew).asLight(),
        Route.delete(reader, Rights.READERS, holds::release).asLight());
  }

  private Route read(String path, JobHolds.Read read, String... parameters) {
    return Route.get(
            "/v1/jobs/{job}/" + path, Rights.READERS, request -> holds.during(request, read))
        .taking(Stream.concat(Stream.of(parameters), Stream.of("reader")).toArray(String[]::new));
  }

  private Object plan(ApiRequest request, RunInfo run) {
    return services.jobs().plan(run.id());
  }

  private Object verify(ApiRequest request, RunInfo run) {
    request.takeShare(MemoryUse.EXPORT);
    return services.verifier().verify(run.id());
  }

  private Download pairs(ApiRequest request, RunInfo run) {
    Results.Filter filter = filter(request);
    Results results = services.results();
    CommittedJob job = results.open(run);
    return PartedTables.download(
        request,
        (format, out) ->
            ResultTables.openPairs(format, job.stored().idsRecur(filter.minScore()), out),
        results.parts(job, filter),
        (part, rows) ->
            results.pairs(job, filter, part, batch -> ResultTables.writePairs(batch, rows)));
  }

  private PartedTables.Layout pairParts(ApiRequest request, RunInfo run) {
    Results.Filter filter = filter(request);
    return PartedTables.layout(
        services.cluster(), services.results().parts(services.results().open(run), filter));
  }

  private Download entities(ApiRequest request, RunInfo run) {
    String job = run.id();
    Double minScore = request.number("min_score");
    Entities entities = entitiesFor(request, job);
    Integer told =
        request.optional("parts") == null
            ? null
            : request.integer("parts", 1, 1, Integer.MAX_VALUE);
    int parts =
        request.waiting(
            () ->
                request.optional("part") == null
                    ? entities.prepare(job, minScore)
                    : entities.preparePart(job, minScore, told));
    return PartedTables.download(
        request,
        ResultTables::openEntities,
        parts,
        (part, rows) ->
            entities.read(
                job,
                minScore,
                part,
                parts,
                (ids, of) -> ResultTables.writeEntities(ids, of, rows)));
  }

  private PartedTables.Layout entityParts(ApiRequest request, RunInfo run) {
    String job = run.id();
    return PartedTables.layout(
        services.cluster(),
        request.waiting(() -> entitiesFor(request, job).prepare(job, request.number("min_score"))));
  }

  /** The service, once it is clear that the caller may have these entities computed. */
  private Entities entitiesFor(ApiRequest request, String job) {
    if (request.readOnly()) {
      services.entities().startIfFew(job, request.number("min_score"));
    }
    return services.entities();
  }

  /** The same, once the entities are there. */
  private Entities prepared(ApiRequest request, String job) {
    Entities entities = entitiesFor(request, job);
    var _ = request.waiting(() -> entities.prepare(job, request.number("min_score")));
    return entities;
  }

  private Object largest(ApiRequest request, RunInfo run) {
    int limit = ReviewRoutes.limit(request);
    LargestEntities all =
        request.waiting(
            () -> entitiesFor(request, run.id()).largest(run.id(), request.number("min_score")));
    return Map.of("entities", all.first(limit));
  }

  private NearestPairs nearest(ApiRequest request, RunInfo run) {
    int limit = request.integer("limit", NearestPairs.MOST_PAIRS, 1, NearestPairs.MOST_PAIRS);
    Results results = services.results();
    return NearestPairs.of(results.open(run), results.holders(), !request.flag("below"), limit);
  }

  private Object entity(ApiRequest request, RunInfo run) {
    String job = run.id();
    String record = request.required("record");
    Entities entities = prepared(request, job);
    return entities
        .entityOf(job, request.number("min_score"), record, ENTITY_MEMBERS)
        .orElseThrow(() -> Failure.notFound(job + " has no record " + record));
  }

  private RecordNeighbours neighbours(ApiRequest request, RunInfo run) {
    String record = request.required("record");
    Results results = services.results();
    return RecordNeighbours.of(
        record, batches -> results.pairs(results.open(run), filter(request), 0, batches));
  }

  private Explained explain(ApiRequest request, RunInfo run) {
    String one = request.required("id_l");
    String other = request.required("id_r");
    boolean pairOnly = request.flag("pair_only");
    Results results = services.results();
    CommittedJob job = results.open(run);
    Explanation pair = results.explain(job, one, other);
    if (pairOnly) {
      return new Explained(pair, null);
    }
    EntityExplainer entities =
        prepared(request, job.id())
            .explainer(job, request.number("min_score"), results.lookUp(job));
    return new Explained(pair, entities.explain(one, other));
  }

  private static Results.Filter filter(ApiRequest request) {
    return new Results.Filter(
        Objects.requireNonNullElse(request.number("min_score"), Double.NEGATIVE_INFINITY),
        request.all("record"));
  }
}
