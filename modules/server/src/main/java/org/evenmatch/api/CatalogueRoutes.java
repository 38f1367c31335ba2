package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.catalogue.Publications;
import org.evenmatch.service.catalogue.Publisher;
import org.evenmatch.service.load.Caller;
import org.evenmatch.table.ByteSlice;
import org.jspecify.annotations.Nullable;

/** Publishing jobs, and reading what is published. */
final class CatalogueRoutes {
  private static final String DATASET = "/v1/datasets/{dataset}/";

  private static final int LISTED_AT_ONCE = 1_024;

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

  private final Api.Services services;
  private final DatasetRoutes datasets;
  private final PublishedTables tables;

  CatalogueRoutes(Api.Services services, DatasetRoutes datasets) {
    this.services = services;
    this.datasets = datasets;
    tables = new PublishedTables(services);
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/jobs/{job}/publish", Rights.OPERATORS, datasets.change(this::publish))
            .taking("max_churn", "seen", "ids", "position"),
        Route.post(DATASET + "revert", Rights.OPERATORS, datasets.change(this::revert))
            .taking("publication", "seen", "to", "position"),
        Route.post(DATASET + "trim", Rights.OPERATORS, datasets.change(this::trim))
            .taking("before", "position"),
        Route.delete(DATASET + "publications", Rights.OPERATORS, datasets.change(this::drop))
            .taking("position"),
        Route.get(DATASET + "publications", Rights.EVERYONE, this::list).taking("limit"),
        Route.get(DATASET + "publications/{publication}", Rights.EVERYONE, this::describe),
        Route.get(DATASET + "published", Rights.EVERYONE, tables::published)
            .taking("publication", "source", "format", "part", "resume", "export", "reader"),
        Route.get(DATASET + "published/parts", Rights.EVERYONE, tables::publishedParts)
            .taking("publication", "reader"),
        Route.get(DATASET + "changes", Rights.EVERYONE, tables::changes)
            .taking(
                "since", "publication", "source", "format", "part", "resume", "export", "reader"),
        Route.get(DATASET + "changes/parts", Rights.EVERYONE, tables::changeParts)
            .taking("since", "publication", "reader"),
        Route.get(DATASET + "entity", Rights.EVERYONE, this::entity)
            .taking("id", "record")
            .asLight());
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
        services
            .publisher()
            .publish(JobHolds.requireEnded(run), maxChurn, seen, request.optional("ids"), caller));
  }

  private Summary revert(ApiRequest request, Caller caller) {
    Long named = optionalNumber(request, "publication");
    Long seen = optionalNumber(request, "seen");
    Long to = optionalNumber(request, "to");
    if (to != null && named != null) {
      throw Failure.badInput("name either the publication to take back, or the one to go back to");
    }
    return summary(
        to != null
            ? services.publisher().revertTo(dataset(request), to, caller)
            : services.publisher().revert(dataset(request), named, seen, caller));
  }

  static @Nullable Long optionalNumber(ApiRequest request, String name) {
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

  /** The list may be long, so it is read in pages, each from the catalogue as it then is. */
  private Object list(ApiRequest request) {
    String dataset = dataset(request);
    Catalogue catalogue = services.publications().catalogue(dataset);
    long last = catalogue.hasPublications() ? catalogue.latest().number() : 0;
    long first =
        Math.max(0, last + 1 - request.integer("limit", Integer.MAX_VALUE, 1, Integer.MAX_VALUE));
    BiFunction<Catalogue, Long, List<PublicationInfo>> page =
        (now, from) ->
            now.history(services.publications().files())
                .from(from)
                .takeWhile(each -> each.number() <= last)
                .limit(LISTED_AT_ONCE)
                .toList();
    return Map.of(
        "publications",
        Stream.iterate(
                page.apply(catalogue, request.optional("limit") == null ? 0 : first),
                some -> !some.isEmpty(),
                some ->
                    some.size() < LISTED_AT_ONCE
                        ? List.of()
                        : page.apply(
                            services.publications().catalogue(dataset),
                            some.getLast().number() + 1))
            .flatMap(List::stream)
            .map(each -> Summary.of(each, null))
            .iterator());
  }

  private Summary describe(ApiRequest request) {
    CatalogueReader reader =
        services
            .publications()
            .reader(dataset(request), number("publication", request.variable("publication")));
    return summary(new Publisher.Published(reader.info(), reader.changeCounts()));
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
    CatalogueReader latest = publications.reader(dataset(request), null);
    return (id != null ? latest.entity(id) : latest.entityOf(request.required("record")))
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
