package org.evenmatch.api;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.EntitySize;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.review.ChangePage;
import org.evenmatch.catalogue.review.PairReasons;
import org.evenmatch.catalogue.review.ShownRecords;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.metadata.batch.ListOverrides;

/** The short lists and single records that a person reviews. Each answer takes bounded work. */
final class ReviewRoutes {
  private static final String DATASET = "/v1/datasets/{dataset}/";
  private static final int USUAL_LIMIT = 20;
  private static final int MOST_LIMIT = 100;

  /** A decision names so many records of each side. */
  private static final int SIDE_IDS = 5;

  private record Overview(
      long publication, String job, long records, long entities, List<String> fields) {}

  private record Large(String entityId, long size, String first) {}

  private record MemberPage(String entityId, long size, String first, List<String> members) {}

  private record Noted(
      String decision,
      List<String> idsL,
      List<String> idsR,
      int countL,
      int countR,
      Instant time,
      String by,
      String reason) {
    static Noted of(Decision decision) {
      Decision.Note note = decision.note();
      return new Noted(
          note.kind().label(),
          decision.left().stream().limit(SIDE_IDS).toList(),
          decision.right().stream().limit(SIDE_IDS).toList(),
          decision.left().size(),
          decision.right().size(),
          Instant.ofEpochMilli(note.time()),
          note.by(),
          note.reason());
    }
  }

  private final Api.Services services;

  ReviewRoutes(Api.Services services) {
    this.services = services;
  }

  List<Route> routes() {
    return List.of(
        Route.get(DATASET + "published/summary", this::summary),
        Route.get(DATASET + "published/records", this::records).taking("record", "marc"),
        Route.get(DATASET + "published/comparison", this::comparison).taking("id_l", "id_r"),
        Route.get(DATASET + "published/largest", this::largest).taking("offset", "limit"),
        Route.get(DATASET + "entity/members", this::members)
            .taking("id", "record", "offset", "limit"),
        Route.get(DATASET + "publications/{publication}/changes", this::changes)
            .taking("source", "start", "limit"),
        Route.get(DATASET + "overrides/latest", this::decisions)
            .taking("id_l", "id_r", "offset", "limit"));
  }

  private Overview summary(ApiRequest request) {
    return read(
        request,
        (info, published) ->
            new Overview(
                info.number(),
                info.job(),
                info.records(),
                info.entities(),
                List.copyOf(published.snapshot().fields())));
  }

  private Object records(ApiRequest request) {
    return Map.of(
        "records",
        read(
            request,
            (_, published) ->
                ShownRecords.read(published, request.all("record"), request.flag("marc"))));
  }

  private PairReasons.Judged comparison(ApiRequest request) {
    return read(
        request,
        (_, published) ->
            PairReasons.of(published, request.required("id_l"), request.required("id_r")));
  }

  private <T> T read(ApiRequest request, BiFunction<PublicationInfo, PublishedRecords, T> reader) {
    request.takeShare(MemoryUse.LOOK_UP);
    Catalogue catalogue = services.publications().catalogue(request.variable("dataset"));
    PublicationInfo latest = catalogue.latest();
    List<T> answer = new ArrayList<>();
    services
        .publications()
        .search(
            catalogue,
            latest.number(),
            services.results().holders(),
            published -> answer.add(reader.apply(latest, published)));
    return answer.getFirst();
  }

  private Object largest(ApiRequest request) {
    PublishedEntities published = services.publications().latest(request.variable("dataset"));
    List<EntitySize> all = published.largest().stream().filter(each -> each.members() > 1).toList();
    Function<EntitySize, Large> named =
        each ->
            new Large(
                each.entity().toString(),
                each.members(),
                published
                    .entity(each.entity())
                    .flatMap(entity -> entity.members().findFirst())
                    .orElseThrow()
                    .toString());
    return Map.of("total", all.size(), "entities", page(request, all.stream()).map(named).toList());
  }

  private MemberPage members(ApiRequest request) {
    int offset = offset(request);
    int limit = limit(request);
    PublishedEntities.Entity entity = CatalogueRoutes.lookUp(services.publications(), request);
    List<String> members = new ArrayList<>();
    String first = "";
    long size = 0;
    for (Iterator<ByteSlice> ids = entity.members().iterator();
        ids.hasNext() && size <= EntitySet.MAX_COUNTED;
        size++) {
      ByteSlice id = ids.next();
      if (size == 0) {
        first = id.toString();
      }
      if (size >= offset && members.size() < limit) {
        members.add(id.toString());
      }
    }
    return new MemberPage(entity.id().toString(), size, first, members);
  }

  private ChangePage changes(ApiRequest request) {
    long number = CatalogueRoutes.number("publication", request.variable("publication"));
    String start = Objects.requireNonNullElse(request.optional("start"), "0");
    if (!start.matches("[0-9]{1,18}")) {
      throw Failure.badInput("start must be the 'next' of an earlier page, not '" + start + "'");
    }
    request.takeShare(MemoryUse.LOOK_UP);
    return ChangePage.read(
        services.publications().files(),
        services.publications().catalogue(request.variable("dataset")).get(number),
        request.optional("source"),
        Long.parseLong(start),
        limit(request));
  }

  private Object decisions(ApiRequest request) {
    boolean ofPair = request.optional("id_l") != null || request.optional("id_r") != null;
    List<String> pair =
        ofPair ? List.of(request.required("id_l"), request.required("id_r")) : List.of();
    request.takeShare(ofPair ? MemoryUse.LOOK_UP : MemoryUse.EXPORT);
    ListOverrides query =
        new ListOverrides(request.variable("dataset"), null, ofPair ? Set.copyOf(pair) : null);
    List<Decision> all =
        Stream.of(services.cluster().metadata().query(query))
            .filter(each -> !ofPair || each.concerns(pair.getFirst(), pair.getLast()))
            .toList();
    return Map.of(
        "total",
        all.size(),
        "decisions",
        page(request, all.reversed().stream()).map(Noted::of).toList());
  }

  private static <T> Stream<T> page(ApiRequest request, Stream<T> all) {
    return all.skip(offset(request)).limit(limit(request));
  }

  private static int offset(ApiRequest request) {
    return request.integer("offset", 0, 0, EntitySet.MAX_COUNTED);
  }

  static int limit(ApiRequest request) {
    return request.integer("limit", USUAL_LIMIT, 1, MOST_LIMIT);
  }
}
