package org.evenmatch.catalogue.read;

import java.util.function.Consumer;
import org.evenmatch.base.ValueCache;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.search.MatchRules;
import org.evenmatch.catalogue.search.PublishedBatches;
import org.evenmatch.catalogue.search.PublishedRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;

/** Where a catalogue's editions are kept. The default methods cache nothing. */
public interface Editions {
  FileSource files();

  /** The records of an edition's job. */
  Snapshot snapshot(String dataset, Catalogue.Kept edition);

  /** Lends that snapshot to a search, which holds none of its files. */
  default void withSnapshot(
      String dataset, Catalogue.Kept edition, Consumer<PublishedBatches> search) {
    Snapshot snapshot = snapshot(dataset, edition);
    search.accept(() -> snapshot);
  }

  default PublishedEntities open(Catalogue.Kept edition) {
    return PublishedEntities.open(files(), edition);
  }

  /** Throws NOT_NOW if later publications have freed an edition's files. */
  default void requireKept(String dataset, Catalogue.Kept edition) {}

  default MatchRules matchRules(String dataset, Catalogue.Kept edition, ValueCache cache) {
    return MatchRules.read(
        files(),
        cache,
        open(edition).jobFile(),
        edition.job().keys(),
        job -> outline(dataset, edition, job.acrossSources()));
  }

  /** A snapshot with all the fields of an edition's, and if asked its sources. It may lack rows. */
  default Snapshot outline(String dataset, Catalogue.Kept edition, boolean withSources) {
    return snapshot(dataset, edition);
  }

  default PublishedRules rules(Catalogue.Kept edition) {
    return PublishedRules.read(files(), open(edition), edition.job().keys());
  }
}
