package org.evenmatch.service.catalogue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.index.BuiltIndex;
import org.evenmatch.catalogue.index.IndexStages;
import org.evenmatch.catalogue.index.IndexUpdate;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.run.StartOnReferences;
import org.evenmatch.metadata.run.StartRun;
import org.evenmatch.service.Entities;
import org.evenmatch.service.FoldOutcome;
import org.evenmatch.store.FileStore;
import org.evenmatch.table.LayerFold;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.task.Flow;

/**
 * Merges the large layers of an order's entities and editions, and updates the search index, beside
 * its rounds, which adopt the outcome.
 */
public final class EditionFolds {

  private record Request(FileRef entities, Catalogue.Kept edition, boolean indexes) {
    LayerFold fold(FileSource files, ValueCache cache) {
      List<LayeredTable> tables =
          new ArrayList<>(EntitySet.read(files, cache, entities).tables().list());
      PublishedEntities published = PublishedEntities.open(files, cache, edition);
      tables.add(published.records());
      tables.add(published.entities());
      tables.add(Objects.requireNonNull(edition.times()).open(files).table());
      return new LayerFold(tables);
    }
  }

  private final Cluster cluster;
  private final FileStore store;
  private final Entities entities;

  public EditionFolds(Cluster cluster, FileStore store, Entities entities) {
    this.cluster = cluster;
    this.store = store;
    this.entities = entities;
  }

  /** The flow of a run of the kind {@link OwnJobs#LAYERS}. */
  public static Flow flow(RunInfo run, FlowFactory.Pinned pinned) {
    Request request = Wire.decode(run.input(), Request.class);
    return flow -> {
      PublishedEntities published = PublishedEntities.open(flow.files(), request.edition);
      IndexStages index =
          request.indexes
              ? IndexStages.update(
                  flow, request.edition.snapshot(flow.files(), pinned.get()), published.index())
              : null;
      Flow.Commit layers = request.fold(flow.files(), flow.kept()).run(flow);
      if (index == null) {
        return new Flow.Commit(
            new FoldOutcome((FileRef) layers.result(), null), layers.keep(), layers.lists());
      }
      BuiltIndex built = index.finish();
      IndexUpdate update =
          new IndexUpdate(
              published.index().getFirst(),
              Objects.requireNonNull(published.unindexed()),
              built.files(),
              built.shared());
      List<FileRef> keep = new ArrayList<>(FileRefs.in(layers.keep(), built.files()));
      keep.removeAll(Set.copyOf(built.shared()));
      Map<FileRef, List<FileRef>> lists = new LinkedHashMap<>(layers.lists());
      lists.putAll(built.lists());
      return new Flow.Commit(new FoldOutcome((FileRef) layers.result(), update), keep, lists);
    };
  }

  /**
   * Starts a run for the latest publication, if anything is due.
   *
   * @param ofJob the runs of its job's entities
   */
  public void startIfDue(String dataset, String key, List<String> ofJob) {
    Catalogue catalogue = new CatalogueLog(cluster, store).read(dataset).catalogue();
    Catalogue.Kept edition = catalogue.editions().getFirst();
    Request request =
        new Request(
            entities.directory(catalogue.latest().job()),
            edition,
            IndexStages.isDue(
                PublishedEntities.open(store, edition).unindexed(), catalogue.latest().records()));
    if (request.indexes || request.fold(store, entities.cache()).isDue()) {
      StartRun start =
          new StartRun(
              key,
              OwnJobs.LAYERS,
              dataset,
              false,
              ofJob,
              Wire.encode(request),
              System.currentTimeMillis());
      List<String> references =
          StoredCatalogue.references(
              catalogue
                  .upTo(catalogue.latest(), edition)
                  .trimBefore(catalogue.latest().number(), store));
      var _ = cluster.metadata().submit(new StartOnReferences(start, references, key, 1));
    }
  }
}
