package org.evenmatch.service.load;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Ids;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits an upload, opens it in the log, and gives it up if its work fails. */
final class UploadRunner {
  private static final Logger LOG = LoggerFactory.getLogger(UploadRunner.class);

  private static final Duration ADMISSION = Duration.ofSeconds(20);

  interface UploadWork<T> {
    T apply(Upload upload, BeginUpload.Answer begun) throws IOException;
  }

  private final Cluster cluster;
  private final MemoryBudget budget;
  private final OwnUploads active;

  /** A recent {@link Datasets#position}, which is all that an upload's id needs. */
  private volatile long seenPosition;

  UploadRunner(Cluster cluster, MemoryBudget budget, OwnUploads active) {
    this.cluster = cluster;
    this.budget = budget;
    this.active = active;
  }

  /** Runs the work of an upload, which gets the receipt of its key if that is applied already. */
  <T> T run(String dataset, @Nullable String source, String key, boolean dumps, UploadWork<T> work)
      throws IOException {
    try (var _ = admit()) {
      while (true) {
        Upload upload =
            new Upload(
                UploadIds.of(seenPosition, Ids.next()), dataset, key, cluster.self().member().id());
        active.add(upload.id());
        try {
          BeginUpload.Answer begun =
              cluster.metadata().submit(new BeginUpload(upload, source, false, dumps));
          seenPosition = begun.before().position();
          if (!begun.closed()) {
            return work.apply(upload, begun);
          }
        } catch (Overtaken staged) {
          throw staged;
        } catch (IOException | RuntimeException e) {
          Thread.startVirtualThread(() -> abandon(upload));
          throw e;
        } finally {
          active.remove(upload.id());
        }
      }
    }
  }

  void abandon(Upload upload) {
    try {
      cluster.metadata().submit(new ReleaseBatches(List.of(upload.id())));
    } catch (Failure failure) {
      LOG.debug("Left {} for the leader to close", upload.id(), failure);
    }
  }

  private MemoryBudget.Reservation admit() {
    MemoryBudget.Reservation reservation = budget.tryReserve(MemoryUse.LOAD, ADMISSION);
    if (reservation == null) {
      throw Failure.notNow(
          cluster.self().member().name() + " is busy with all the work that its memory allows");
    }
    return reservation;
  }
}
