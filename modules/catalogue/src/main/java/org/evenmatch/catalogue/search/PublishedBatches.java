package org.evenmatch.catalogue.search;

import java.util.List;
import java.util.Set;
import org.evenmatch.dataset.Snapshot;

/** A publication's batches. Their list can take megabytes, so a reader asks for what it needs. */
public interface PublishedBatches {
  Snapshot all();

  /** At least those that decide which of a few ids are live. */
  default Snapshot around(List<String> ids) {
    return all();
  }

  /** A snapshot with all their fields, and if asked their sources. It may lack rows. */
  default Snapshot outline(boolean withSources) {
    return all();
  }

  default Set<String> fields() {
    return outline(false).fields();
  }
}
