package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.export.EntityRecords;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.catalogue.read.EntityListing;
import org.evenmatch.catalogue.search.EntitySearch;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.StandardNumber;
import org.jspecify.annotations.Nullable;

/** The latest publication's entities with their public records, as {@code serve} reads them. */
final class HarvestRoutes {
  private static final int MOST_ITEMS = 32_768;

  /** Reading more members may outlast the publication's files, and so holds them. */
  private static final long FEW_MEMBERS = 100_000;

  /** A request for up to so many entities does not queue with the long searches. */
  private static final int FEW_ITEMS = 100;

  private static final int MANY_ITEMS = 4_096;

  private record Entry(
      String entityId, long position, long time, boolean deleted, List<String> sources) {}

  /** The first line of an answer. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Head(
      long publication,
      @Nullable Long asOf,
      long earliest,
      @Nullable Set<String> sources,
      @Nullable Integer total,
      @Nullable Long next,
      List<Entry> items) {}

  private record Found(
      List<EntityListing.Item> items, @Nullable Long next, @Nullable Integer total) {}

  private interface Finder {
    Found find(CatalogueReader reader, EntityListing listing, PublishedRecords published);
  }

  private final Api.Services services;

  HarvestRoutes(Api.Services services) {
    this.services = services;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/datasets/{dataset}/harvest", Rights.READERS, this::harvest)
            .taking("from", "before", "source", "entity", "start", "limit", "records", "sources")
            .asSearch(),
        Route.post("/v1/datasets/{dataset}/search", Rights.READERS, this::search)
            .taking("q", "start", "limit", "records")
            .asSearch());
  }

  private Download harvest(ApiRequest request) {
    var wanted =
        new EntityListing.Selection(
            whole(request, "from", 0),
            whole(request, "before", Long.MAX_VALUE),
            request.optional("source"));
    long start = whole(request, "start", Long.MIN_VALUE);
    String entity = request.optional("entity");
    int limit = request.integer("limit", FEW_ITEMS, 0, MOST_ITEMS);
    // Sealed first, so that whatever the publication lacks comes later.
    long sealed = services.harvests().seal();
    return answer(
        request,
        sealed,
        () -> share(request, limit, true),
        (_, listing, _) -> {
          if (entity != null) {
            return new Found(listing.find(entity).stream().toList(), null, null);
          }
          EntityListing.Page page = listing.list(wanted, start, limit);
          return new Found(page.items(), page.next(), null);
        });
  }

  private Download search(ApiRequest request) {
    int start = request.integer("start", 0, 0, Integer.MAX_VALUE);
    int limit = request.integer("limit", FEW_ITEMS, 0, MOST_ITEMS);
    List<String> query = request.all("q");
    return answer(
        request,
        null,
        () -> share(request, limit, query.stream().allMatch(HarvestRoutes::isQuick)),
        (reader, listing, published) -> {
          try {
            List<LastingId> all =
                new EntitySearch(
                        published,
                        services.publications().files(),
                        id -> reader.entity(id).map(PublishedEntities.Entity::id))
                    .find(query);
            return new Found(
                listing.describe(all.stream().skip(start).limit(limit).toList()), null, all.size());
          } catch (EntitySearch.TooBroad _) {
            return new Found(List.of(), null, null);
          }
        });
  }

  /** A large answer takes seconds, and so queues with the exports. */
  private static void share(ApiRequest request, int limit, boolean quick) {
    if (limit > MANY_ITEMS) {
      request.takeShare(MemoryUse.EXPORT);
    } else {
      request.takeSearchShare(quick && limit <= FEW_ITEMS);
    }
  }

  /** Whether a word of a query is an operator, or asks for an id or a standard number. */
  private static boolean isQuick(String word) {
    String field = word.substring(0, word.indexOf('=') + 1);
    return field.isEmpty()
        || field.equals("entity_id=")
        || StandardNumber.ofField(field).isPresent();
  }

  private Download answer(
      ApiRequest request, @Nullable Long sealed, Runnable share, Finder finder) {
    boolean records = request.flag("records");
    boolean withSources = request.flag("sources");
    return new Download(
        "text/plain; charset=utf-8",
        out -> {
          share.run();
          // Read only now, as a publication's files may go while a request waits.
          Catalogue catalogue = services.publications().catalogue(request.variable("dataset"));
          CatalogueReader reader = new CatalogueReader(services.publications(), catalogue, null);
          FileSource files = services.publications().files();
          EntityListing listing =
              new EntityListing(files, reader.entities(), services.harvests().times(catalogue));
          reader.search(
              services.results().holders(),
              published -> {
                Found found = finder.find(reader, listing, published);
                if (records
                    && found.items.stream().mapToLong(EntityListing.Item::members).sum()
                        > FEW_MEMBERS) {
                  new PublishedTables(services).keep(request, reader);
                }
                Set<String> sources =
                    withSources || !found.items.isEmpty()
                        ? services.harvests().sources(reader.edition(), published.batches())
                        : Set.of();
                List<Entry> entries =
                    found.items.stream().map(item -> entry(item, sources)).toList();
                Head head =
                    new Head(
                        reader.info().number(),
                        sealed == null
                            ? null
                            : Math.max(sealed, reader.info().time() / 1000 * 1000),
                        listing.earliest(),
                        withSources ? union(sources, listing.changedSources()) : null,
                        found.total,
                        found.next,
                        entries);
                Uncheck.run(() -> Json.write(head, out));
                if (records && !found.items.isEmpty()) {
                  request.reserving(() -> write(request, catalogue, published, found.items, out));
                }
              });
        });
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    Set<String> all = new TreeSet<>(some);
    all.addAll(others);
    return all;
  }

  private static Entry entry(EntityListing.Item item, Set<String> sources) {
    return new Entry(
        item.id().toString(),
        item.position(),
        item.time(),
        item.members() == 0,
        item.sources().stream().filter(sources::contains).toList());
  }

  private void write(
      ApiRequest request,
      Catalogue catalogue,
      PublishedRecords published,
      List<EntityListing.Item> items,
      OutputStream out) {
    try (WorkingMemory beyond = new WorkingMemory("merging these records")) {
      long share = request.budget().quota(MemoryUse.SEARCH).share();
      new EntityRecords(catalogue, published, services.harvests().merging(share, beyond))
          .write(items, out);
    }
  }

  private static long whole(ApiRequest request, String name, long fallback) {
    String text = request.optional(name);
    try {
      return text == null ? fallback : Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw Failure.badInput(name + " must be a whole number, not '" + text + "'");
    }
  }
}
