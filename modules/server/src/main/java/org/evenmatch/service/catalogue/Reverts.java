package org.evenmatch.service.catalogue;

import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PreparedRevert;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.history.RevertFlow;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.order.EndOrder;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.load.Caller;
import org.evenmatch.store.FileStore;
import org.evenmatch.task.Flow;

/** Prepares reverts to any publication of the last day. */
public final class Reverts {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "revert";

  private record Request(Catalogue catalogue, long number) {}

  private final Cluster cluster;
  private final FileStore store;
  private final RunClient runs;

  Reverts(Cluster cluster, FileStore store, RunClient runs) {
    this.cluster = cluster;
    this.store = store;
    this.runs = runs;
  }

  public static Flow flow(Metadata metadata, RunInfo run) {
    Request request = Wire.decode(run.input(), Request.class);
    return new RevertFlow(
        request.catalogue,
        request.number,
        edition -> metadata.query(new PinnedSnapshot(StoredCatalogue.pin(run.dataset(), edition))));
  }

  /**
   * Ends the data set's order, whose rounds would outrun it. Adds its run's key to {@code runKeys}.
   */
  StoredCatalogue.Next to(Catalogue catalogue, long number, Caller caller, Set<String> runKeys) {
    String dataset = catalogue.dataset();
    PublicationInfo earlier = catalogue.history(store).get(number);
    Catalogue.Kept origin = catalogue.edition(catalogue.originOf(number));
    if (!PublishedEntities.open(store, origin).hasLastMembers()) {
      throw Failure.badInput(
          "publication %d is of a release before 0.7.0, so only a revert without --to reaches it"
              .formatted(number));
    }
    var _ =
        caller.submit(
            cluster.metadata(), StoredCatalogue.scope(dataset), null, new EndOrder(dataset));
    String key =
        "%s of %s in %s from %d to %d with %s"
            .formatted(
                KIND,
                dataset,
                cluster.id(),
                catalogue.latest().number(),
                number,
                origin.file().name());
    runKeys.add(key);
    Catalogue needed = catalogue.trimBefore(number, store);
    RunInfo run =
        runs.runOnReferences(
            key,
            KIND,
            dataset,
            StoredCatalogue.references(needed),
            Wire.encode(new Request(needed, number)));
    PreparedRevert next = Wire.decode(CommittedJobs.result(run), PreparedRevert.class);
    return new StoredCatalogue.Next(
        catalogue.revertTo(earlier, next, System.currentTimeMillis()),
        next.files(store),
        StoredCatalogue.pin(dataset, origin));
  }
}
