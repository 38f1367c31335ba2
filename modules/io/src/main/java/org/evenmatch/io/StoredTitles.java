package org.evenmatch.io;

import java.util.List;
import java.util.Set;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/** Tells whether a MARC record without a title would take the place of one that has a title. */
public final class StoredTitles {
  private static final String TITLE = "title";

  private StoredTitles() {}

  /** Whether the id's live record has a title. */
  public static boolean has(FileSource files, Snapshot batches, String id) {
    return !RecordLookup.visit(
        FileWork.Runner.here(files),
        batches,
        List.of(id),
        Set.of(TITLE),
        record -> !record.fields().containsKey(TITLE) || record.field(TITLE).count(0) == 0);
  }
}
