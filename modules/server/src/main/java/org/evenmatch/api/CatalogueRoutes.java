package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueTables;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.io.ResultTables;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.catalogue.Publications;
import org.evenmatch.service.catalogue.Publisher;
import org.evenmatch.service.load.Caller;
import org.jspecify.annotations.Nullable;

/** Publishing jobs, and reading what is published. */
final class CatalogueRoutes {
  private static final String DATASET = "/v1/datasets/{dataset}/";

  /** Records without a source are counted under null. */
  private record OfSource(@Nullable String source, @JsonUnwrapped ChangeCounts counts) {}

  private record Summary(
      long publication,
      Instant time,
      String job,
      @Nullable Long reverts,
      long records,
      long entities,
      @JsonUnwrapped ChangeCounts counts,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<OfSource> sources) {
    static Summary of(PublicationInfo info, @Nullable List<OfSource> sources) {
      return new Summary(
          info.number(),
          Instant.ofEpochMilli(info.time()),
          info.job(),
          info.reverts(),
          info.records(),
          info.entities(),
          info.counts(),
          sources);
    }
  }

  private record Entity(String entityId, Iterator<String> members) {}

  /** The parts of a table, and the publication to ask them of. */
  private record Parts(long publication, @JsonUnwrapped PartedTables.Layout layout) {}

  /** The publication that a request reads. */
  private record Chosen(Catalogue catalogue, PublicationInfo info) {}

  private final Api.Services services;
  private final DatasetRoutes datasets;

  CatalogueRoutes(Api.Services services, DatasetRoutes datasets) {
    this.services = services;
    this.datasets = datasets;
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/jobs/{job}/publish", datasets.change(this::publish))
            .taking("max_churn", "seen", "position"),
        Route.post(DATASET + "revert", datasets.change(this::revert))
            .taking("publication", "seen", "position"),
        Route.post(DATASET + "trim", datasets.change(this::trim)).taking("before", "position"),
        Route.delete(DATASET + "publications", datasets.change(this::drop)).taking("position"),
        Route.get(DATASET + "publications", this::list),
        Route.get(DATASET + "publications/{publication}", this::describe),
        Route.get(DATASET + "published", this::published)
            .taking("publication", "source", "format", "part", "resume"),
        Route.get(DATASET + "published/parts", this::publishedParts).taking("publication"),
        Route.get(DATASET + "changes", this::changes)
            .taking("since", "publication", "source", "format", "part", "resume"),
        Route.get(DATASET + "changes/parts", this::changeParts).taking("since", "publication"),
        Route.get(DATASET + "entity", this::entity).taking("id", "record").asLight());
  }

  private Summary publish(ApiRequest request, Caller caller) {
    String job = JobRoutes.job(request);
    double maxChurn = Objects.requireNonNullElse(request.number("max_churn"), Catalogue.MAX_CHURN);
    Long seen = optionalNumber(request, "seen");
    RunInfo run;
    try {
      run = services.runs().info(job);
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.NOT_FOUND) {
        throw failure;
      }
      // A key outlasts its job.
      return summary(services.publisher().publishedBefore(job, maxChurn, caller, failure));
    }
    return summary(
        services.publisher().publish(JobHolds.requireEnded(run), maxChurn, seen, caller));
  }

  private Summary revert(ApiRequest request, Caller caller) {
    Long named = optionalNumber(request, "publication");
    Long seen = optionalNumber(request, "seen");
    return summary(services.publisher().revert(dataset(request), named, seen, caller));
  }

  private static @Nullable Long optionalNumber(ApiRequest request, String name) {
    String text = request.optional(name);
    return text == null ? null : number(name, text);
  }

  private Object trim(ApiRequest request, Caller caller) {
    long before = number("before", request.required("before"));
    services.publisher().trim(dataset(request), before, caller);
    return Map.of("oldest", before);
  }

  private Object drop(ApiRequest request, Caller caller) {
    services.publisher().drop(dataset(request), caller);
    return Map.of("dropped", dataset(request));
  }

  private Object list(ApiRequest request) {
    return Map.of(
        "publications",
        catalogue(request).publications().stream().map(each -> Summary.of(each, null)).toList());
  }

  private Summary describe(ApiRequest request) {
    PublicationInfo info =
        catalogue(request).get(number("publication", request.variable("publication")));
    return summary(new Publisher.Published(info, info.sources(services.publications().files())));
  }

  private static Summary summary(Publisher.Published published) {
    return Summary.of(
        published.info(),
        published.sources().entrySet().stream()
            .map(
                each ->
                    new OfSource(each.getKey().isEmpty() ? null : each.getKey(), each.getValue()))
            .toList());
  }

  private Download published(ApiRequest request) {
    Predicate<ByteSlice> wanted = ofSource(request);
    Chosen chosen = choose(request);
    PublishedEntities published =
        services.publications().open(chosen.catalogue(), chosen.info().number());
    int parts = PublishedEntities.parts(chosen.info().records());
    return PartedTables.download(
        request,
        ResultTables::openEntities,
        parts,
        (part, rows) ->
            CatalogueTables.writeRecords(published, HashSpan.part(part, parts), wanted, rows));
  }

  private Parts publishedParts(ApiRequest request) {
    Chosen chosen = choose(request);
    return parts(chosen, chosen.info().records());
  }

  private Download changes(ApiRequest request) {
    Predicate<ByteSlice> wanted = ofSource(request);
    PublishedChanges changes = changesUntil(choose(request), request);
    int parts = PublishedEntities.parts(changes.storedRows());
    return PartedTables.download(
        request,
        CatalogueTables::openChanges,
        parts,
        (part, rows) ->
            changes.forEach(
                services.publications().files(),
                HashSpan.part(part, parts),
                CatalogueTables.changeWriter(wanted, rows)));
  }

  private Parts changeParts(ApiRequest request) {
    Chosen chosen = choose(request);
    return parts(chosen, changesUntil(chosen, request).storedRows());
  }

  /** Of a table in parts, the first answers for an unknown source. */
  private Predicate<ByteSlice> ofSource(ApiRequest request) {
    String source = request.optional("source");
    Predicate<ByteSlice> wanted = CatalogueTables.ofSource(source);
    if (source != null && Objects.requireNonNullElse(request.optional("part"), "0").equals("0")) {
      Catalogue catalogue = catalogue(request);
      CatalogueTables.requireKnown(
          source,
          catalogue,
          services.publications().files(),
          () -> services.publications().snapshot(catalogue, catalogue.latest().number()));
    }
    return wanted;
  }

  private PublishedChanges changesUntil(Chosen chosen, ApiRequest request) {
    long since = number("since", request.required("since"));
    return PublishedChanges.between(
        services.publications().files(), chosen.catalogue(), since, chosen.info().number());
  }

  private Parts parts(Chosen chosen, long rows) {
    return new Parts(
        chosen.info().number(),
        PartedTables.layout(services.cluster(), PublishedEntities.parts(rows)));
  }

  /** The members are read as they are sent, so a look-up holds a few pages. */
  private Entity entity(ApiRequest request) {
    request.takeSmallShare();
    PublishedEntities.Entity found = lookUp(services.publications(), request);
    return new Entity(found.id().toString(), found.members().map(ByteSlice::toString).iterator());
  }

  /** The published entity that a request names by {@code id} or by {@code record}. */
  static PublishedEntities.Entity lookUp(Publications publications, ApiRequest request) {
    String id = request.optional("id");
    String record = request.optional("record");
    if ((id == null) == (record == null)) {
      throw Failure.badInput("give either an entity's id or a record's");
    }
    PublishedEntities published = publications.latest(dataset(request));
    return (id != null ? LastingId.parse(id) : published.entityOf(request.required("record")))
        .flatMap(published::entity)
        .orElseThrow(
            () ->
                Failure.notFound(
                    "the latest publication of %s has no %s"
                        .formatted(
                            dataset(request),
                            id != null
                                ? "entity " + id + ", and no successor of it"
                                : "record " + record)));
  }

  private Chosen choose(ApiRequest request) {
    String number = request.optional("publication");
    if (number == null && request.optional("part") != null) {
      throw Failure.badInput(
          "part needs publication, so that all parts are of one; the list of parts names it");
    }
    Catalogue catalogue = catalogue(request);
    return new Chosen(
        catalogue,
        number == null ? catalogue.latest() : catalogue.get(number("publication", number)));
  }

  private Catalogue catalogue(ApiRequest request) {
    return services.publications().catalogue(dataset(request));
  }

  private static String dataset(ApiRequest request) {
    return request.variable("dataset");
  }

  static long number(String name, String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw Failure.badInput(name + " must be the number of a publication, not '" + text + "'");
    }
    return Long.parseLong(text);
  }
}
