package org.evenmatch.service;

import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.index.IndexUpdate;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.table.FoldedLayers;
import org.jspecify.annotations.Nullable;

/** What a fold of an order's entities and editions commits, and a later round adopts. */
public record FoldOutcome(FileRef merged, @Nullable IndexUpdate index) {
  public static FoldOutcome of(RunInfo run) {
    return Wire.decode(CommittedJobs.result(run), FoldOutcome.class);
  }

  public FoldedLayers layers(FileSource files) {
    return FoldedLayers.read(files, merged);
  }
}
