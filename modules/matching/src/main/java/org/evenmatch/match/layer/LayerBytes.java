package org.evenmatch.match.layer;

import org.evenmatch.files.FileRefs;
import org.evenmatch.result.ResultHead;

/**
 * What a job's later layers take beside its other files.
 *
 * @param layers the rounds since the last full job
 */
public record LayerBytes(int layers, long bytes, long otherBytes) {
  /** With fewer between two full jobs, seven kept jobs could span three of those. */
  private static final int LEAST_LAYERS = 6;

  /** So many layers follow a fold while the job before it is still among seven kept ones. */
  private static final int LAYERS_AFTER_FOLD = 5;

  /** The rest of a third full job's bytes is left for tables and changed versions. */
  private static final double MOST_SHARE = 2.0 / 3;

  private static final long LEAST_BYTES = 128 << 10;

  /** For a job that keeps so many bytes in all. */
  public static LayerBytes of(ResultHead result, long keptBytes) {
    long bytes = Math.max(0, result.bytes() - result.baseBytes());
    // Older jobs still keep the small layers that a later one has folded.
    return new LayerBytes(
        result.round(), bytes + FileRefs.bytesIn(result.open().parts()), keptBytes - bytes);
  }

  /** Whether a later fold would let seven kept jobs take more than three full ones. */
  public boolean areDueToFold() {
    return layers >= LEAST_LAYERS
        && bytes >= LEAST_BYTES
        && bytes + LAYERS_AFTER_FOLD * bytes / layers > MOST_SHARE * otherBytes;
  }
}
