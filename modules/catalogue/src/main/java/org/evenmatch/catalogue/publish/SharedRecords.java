package org.evenmatch.catalogue.publish;

import java.util.function.ObjLongConsumer;
import org.evenmatch.catalogue.RecordEntry;
import org.jspecify.annotations.Nullable;

/** Counts how many of a new entity's members, as they come in order, each old entity had. */
final class SharedRecords {
  private final ObjLongConsumer<RecordEntry> counts;
  private @Nullable RecordEntry old;
  private long shared;

  SharedRecords(ObjLongConsumer<RecordEntry> counts) {
    this.counts = counts;
  }

  void add(TouchedMember member) {
    RecordEntry published = member.published();
    if (published != null) {
      if (old == null || !old.entity().equals(published.entity())) {
        finish();
        old = published;
      }
      shared += member.removed() ? 0 : 1;
    }
  }

  void finish() {
    if (old != null) {
      counts.accept(old, shared);
    }
    old = null;
    shared = 0;
  }
}
