package org.evenmatch.result;

import java.util.List;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;

/**
 * A result file as one result sees it. A {@link Manifest} hands these out, and a {@link ResultFile}
 * is opened from nothing else, so no reader can overlook the mask.
 *
 * @param pairs those that it stores, masked ones too
 * @param layer the number of its layer, from 0 for the oldest
 * @param mask the {@link MaskBucket}s of its keys
 */
public record MaskedFile(FileRef file, long pairs, int layer, List<FileRange> mask) {
  /** A file of a result that has no mask. */
  public static MaskedFile whole(FileRef file, long pairs) {
    return new MaskedFile(file, pairs, 0, List.of());
  }
}
