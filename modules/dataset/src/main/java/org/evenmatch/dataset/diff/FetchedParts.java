package org.evenmatch.dataset.diff;

import java.util.Collection;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.files.FetchedRanges;
import org.evenmatch.files.FileSource;

/** Has the small parts of many batches at hand. */
final class FetchedParts extends FetchedRanges {
  FetchedParts(FileSource files, Collection<Part> parts) {
    super(files, parts.stream().map(Part::range).toList());
  }
}
