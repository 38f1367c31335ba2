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
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.catalogue.EntitySize;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.catalogue.review.ChangePage;
import org.evenmatch.catalogue.review.PairReasons;
import org.evenmatch.catalogue.review.ShownRecords;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.service.CommittedJob;
import org.evenmatch.service.NearestPairs;
import org.evenmatch.service.ReviewQueue;
import org.evenmatch.table.ByteSlice;
import org.jspecify.annotations.Nullable;

/** The short lists and single records that a person reviews. Each answer takes bounded work. */
final class ReviewRoutes {
  private static final String DATASET = "/v1/datasets/{dataset}/";
  private static final int USUAL_LIMIT = 20;
  private static final int MOST_LIMIT = 100;

  /** A decision names so many records of each side. */
  private static final int SIDE_IDS = 5;

  /** The decisions among more members take the memory of an export. */
  private static final int FEW_MEMBERS = 1_000;

  /** A queue is made of so many pairs, or of all these if those leave too few cases. */
  private static final int FIRST_PAIRS = NearestPairs.MOST_PAIRS;

  private static final int MOST_PAIRS = 10_000;
  private static final int MOST_CASES = 1_000;

  /**
   * The open cases among so many {@code pairs}.
   *
   * @param more whether there may be further cases
   */
  private record Queue(
      long publication,
      double threshold,
      int pairs,
      boolean complete,
      boolean more,
      List<ReviewQueue.Case> cases) {}

  /** A publication, and the job that has its pairs. */
  private record Reviewed(CatalogueReader publication, RunInfo job) {}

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
        Route.get(DATASET + "published/summary", Rights.READERS, this::summary),
        Route.get(DATASET + "published/records", Rights.READERS, this::records)
            .taking("record", "marc"),
        Route.get(DATASET + "published/comparison", Rights.READERS, this::comparison)
            .taking("id_l", "id_r"),
        Route.get(DATASET + "published/largest", Rights.READERS, this::largest)
            .taking("offset", "limit"),
        Route.get(DATASET + "review", Rights.READERS, this::queue).taking("below", "limit"),
        Route.get(DATASET + "entity/members", Rights.READERS, this::members)
            .taking("id", "record", "offset", "limit"),
        Route.get(DATASET + "publications/{publication}/changes", Rights.EVERYONE, this::changes)
            .taking("source", "start", "limit"),
        Route.get(DATASET + "overrides/latest", Rights.READERS, this::decisions)
            .taking("id_l", "id_r", "entity_of", "offset", "limit"));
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
                published.fields(published.batches().fields())));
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
    CatalogueReader latest = services.publications().reader(request.variable("dataset"), null);
    List<T> answer = new ArrayList<>();
    latest.search(
        services.results().holders(),
        published -> answer.add(reader.apply(latest.info(), published)));
    return answer.getFirst();
  }

  private Object largest(ApiRequest request) {
    PublishedEntities published =
        services.publications().reader(request.variable("dataset"), null).entities();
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

  private Queue queue(ApiRequest request) {
    int limit = request.integer("limit", USUAL_LIMIT, 1, MOST_CASES);
    Reviewed held = request.waiting(() -> holdLatest(request));
    try (var _ = services.leases().renew(held.job.id(), null)) {
      CommittedJob opened = services.results().open(held.job);
      Queue first = queue(request, held.publication, opened, FIRST_PAIRS, limit);
      if (first.pairs < FIRST_PAIRS || first.cases.size() == limit) {
        return first;
      }
      request.takeShare(MemoryUse.EXPORT);
      return queue(request, held.publication, opened, MOST_PAIRS, limit);
    }
  }

  /** A standing order drops a publication's job and tables as it goes on. */
  private Reviewed holdLatest(ApiRequest request) {
    String dataset = request.variable("dataset");
    while (true) {
      CatalogueReader latest = services.publications().reader(dataset, null);
      try {
        RunInfo job = services.leases().hold(latest.info().job(), null, false);
        new PublishedTables(services).keep(request, latest);
        return new Reviewed(latest, job);
      } catch (Failure failure) {
        if (latest.info().number()
            == services.publications().catalogue(dataset).latest().number()) {
          throw failure;
        }
      }
    }
  }

  private Queue queue(
      ApiRequest request, CatalogueReader latest, CommittedJob job, int depth, int limit) {
    String dataset = request.variable("dataset");
    NearestPairs nearest =
        NearestPairs.of(job, services.results().holders(), !request.flag("below"), depth);
    PublishedEntities published = latest.entities();
    List<ReviewQueue.Case> open =
        ReviewQueue.of(
            nearest,
            id -> published.entityOf(id).map(String::valueOf),
            ids ->
                List.of(
                    services.cluster().metadata().query(new ListOverrides(dataset, null, ids))));
    int pairs = nearest.pairs().size();
    return new Queue(
        latest.info().number(),
        nearest.threshold(),
        pairs,
        nearest.complete(),
        open.size() > limit || (pairs == depth && depth < MOST_PAIRS),
        open.stream().limit(limit).toList());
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
    return services
        .publications()
        .reader(request.variable("dataset"), number)
        .changePage(request.optional("source"), Long.parseLong(start), limit(request));
  }

  private Object decisions(ApiRequest request) {
    Set<String> among = decidedAmong(request);
    ListOverrides query = new ListOverrides(request.variable("dataset"), null, among);
    List<Decision> all =
        Stream.of(services.cluster().metadata().query(query))
            .filter(each -> among == null || each.isAmong(among))
            .toList();
    return Map.of(
        "total",
        all.size(),
        "decisions",
        page(request, all.reversed().stream()).map(Noted::of).toList());
  }

  /**
   * The records among which decisions are wanted, or null for all. It takes the memory for them.
   */
  private @Nullable Set<String> decidedAmong(ApiRequest request) {
    String member = request.optional("entity_of");
    if (request.optional("id_l") != null || request.optional("id_r") != null) {
      if (member != null) {
        throw Failure.badInput("give either entity_of, or id_l and id_r");
      }
      request.takeShare(MemoryUse.LOOK_UP);
      return Set.copyOf(List.of(request.required("id_l"), request.required("id_r")));
    }
    if (member == null) {
      request.takeShare(MemoryUse.EXPORT);
      return null;
    }
    IntFunction<List<String>> first =
        most ->
            services.publications().membersWith(request.variable("dataset"), null, member, most);
    List<String> few = first.apply(FEW_MEMBERS + 1);
    request.takeShare(few.size() > FEW_MEMBERS ? MemoryUse.EXPORT : MemoryUse.LOOK_UP);
    List<String> members = few.size() > FEW_MEMBERS ? first.apply(Decision.MAX_RECORDS + 1) : few;
    if (members.size() > Decision.MAX_RECORDS) {
      throw Failure.badInput(
          "entity_of takes an entity of at most %,d records".formatted(Decision.MAX_RECORDS));
    }
    return Set.copyOf(members);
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
