package org.evenmatch.match.layer;

import org.evenmatch.result.Manifest;

/**
 * What a job's later layers take beside its other files.
 *
 * @param layers without that of the last full job
 */
public record LayerBytes(int layers, long bytes, long otherBytes) {
  /** With fewer between two full jobs, seven kept jobs could span three of those. */
  private static final int LEAST_LAYERS = 6;

  /** So many layers follow a fold while the job before it is still among seven kept ones. */
  private static final int LAYERS_AFTER_FOLD = 5;

  /** The rest of a third full job's bytes is left for masks, key hashes and changed versions. */
  private static final double MOST_SHARE = 2.0 / 3;

  private static final long LEAST_BYTES = 1 << 20;

  /** For a job that keeps so many bytes in all. */
  public static LayerBytes of(Manifest result, long keptBytes) {
    long bytes =
        result.parts().stream()
            .skip(result.firstPart(1))
            .mapToLong(part -> part.file().size())
            .sum();
    return new LayerBytes(result.layers().size() - 1, bytes, keptBytes - bytes);
  }

  /** Whether a later fold would let seven kept jobs take more than three full ones. */
  public boolean areDueToFold() {
    return layers >= LEAST_LAYERS
        && bytes >= LEAST_BYTES
        && bytes + LAYERS_AFTER_FOLD * bytes / layers > MOST_SHARE * otherBytes;
  }
}
