package org.evenmatch.service.load;

import java.util.List;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.batch.ListDatasets;
import org.evenmatch.metadata.batch.ListHeld;
import org.evenmatch.metadata.batch.ListSources;
import org.evenmatch.metadata.batch.SourceProgress;
import org.evenmatch.metadata.reference.DroppedButPublished;
import org.jspecify.annotations.Nullable;

/** Lists data sets and their sources. */
public final class DatasetQueries {
  private final Metadata metadata;
  private final BatchCounter counter;

  DatasetQueries(Metadata metadata, BatchCounter counter) {
    this.metadata = metadata;
    this.counter = counter;
  }

  public List<ListDatasets.Dataset> list() {
    return list(null);
  }

  public ListDatasets.Dataset describe(String dataset) {
    return list(dataset).getFirst();
  }

  private List<ListDatasets.Dataset> list(@Nullable String only) {
    ListDatasets.Answer listing = metadata.query(new ListDatasets(only));
    return listing.datasets().stream()
        .map(set -> counter.complete(set, listing.position()))
        .toList();
  }

  public SourceProgress.Answer progress(String dataset, String source) {
    return metadata.query(new SourceProgress(dataset, source));
  }

  /** Those of one data set, or for null of all. */
  public List<ListSources.Source> sources(@Nullable String dataset) {
    return List.of(metadata.query(new ListSources(dataset)));
  }

  /** The sources that have held records. */
  public List<ListHeld.Source> held() {
    return counter.complete(metadata.query(new ListHeld()));
  }

  /** The dropped data sets whose publications still hold their records. */
  public List<String> droppedButPublished() {
    return List.of(metadata.query(new DroppedButPublished(null)));
  }
}
