package org.evenmatch.service.catalogue;

import java.nio.file.Path;
import java.util.Set;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.search.PublishedBatches;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.reference.SealTime;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.task.TaskContext;

/** What one node keeps for the requests of {@code serve}. */
public final class Harvests {
  private final Metadata metadata;
  private final FileSource files;
  private final PartitionStore spills;
  private final SharedCache<Catalogue.Kept, ChangeTimes> times = SharedCache.ofLargeValues();
  private final SharedCache<Catalogue.Kept, Set<String>> sources = SharedCache.ofLargeValues();
  private final SharedCache<Long, Long> seals = new SharedCache<>(2);

  public Harvests(Cluster cluster, FileSource files, Path scratch) {
    this.files = files;
    metadata = cluster.metadata();
    spills = new PartitionStore(cluster.self().member().id(), scratch.resolve("merging"), 0);
  }

  /**
   * A recent time before which no publication can lie that is not readable yet. It takes a log
   * entry at most once a second.
   */
  public long seal() {
    return seals.get(System.currentTimeMillis() / 1000, () -> metadata.submit(new SealTime()));
  }

  /** When each entity of the latest publication last changed. */
  public ChangeTimes times(Catalogue catalogue) {
    return times.get(
        catalogue.edition(catalogue.latest().number()), () -> catalogue.changeTimes(files));
  }

  /** The names of the sources that an edition's batches have. */
  public Set<String> sources(Catalogue.Kept edition, PublishedBatches batches) {
    return sources.get(edition, () -> Set.copyOf(LinkedSources.all(batches.outline(true)).names()));
  }

  /** For merging records within one request. What exceeds its memory goes to scratch files. */
  public TaskContext merging(long share, WorkingMemory beyond) {
    return new RequestContext(files, spills, share, beyond);
  }
}
