package org.evenmatch.result;

import java.util.List;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * A result file as one result sees it. A {@link Manifest} hands these out, and a {@link ResultFile}
 * is opened from nothing else, so no reader can overlook the mask.
 *
 * @param pairs those that it stores, masked ones too
 * @param layer the round of its pairs, but for sections that name their own
 * @param mask the {@link MaskBucket}s of its keys, in a result from before format 8
 * @param gone null unless a version went after its round
 */
public record MaskedFile(
    FileRef file, long pairs, int layer, List<FileRange> mask, Gone.@Nullable Share gone) {
  public MaskedFile(FileRef file, long pairs, int layer, List<FileRange> mask) {
    this(file, pairs, layer, mask, null);
  }

  /** A file of a result that has no mask. */
  public static MaskedFile whole(FileRef file, long pairs) {
    return new MaskedFile(file, pairs, 0, List.of());
  }

  /** Whether some of its pairs may no longer count. */
  public boolean hasMask() {
    return gone != null || !mask.isEmpty();
  }
}
