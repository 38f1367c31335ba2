package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The run that a request's key started. A new key has no id.
 *
 * @param checksum of the run's input; null also if a release before 0.5.0 dropped the run
 * @param fingerprint of the whole request; null before format 7, and for a run without a receipt
 */
public record RequestedRun(
    @Nullable String id,
    @Nullable Long checksum,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long fingerprint) {
  public RequestedRun(@Nullable String id, @Nullable Long checksum) {
    this(id, checksum, null);
  }

  public static RequestedRun of(RunInfo run) {
    return new RequestedRun(run.id(), checksumOf(run.input()));
  }

  public boolean isOf(byte[] input) {
    return checksum != null && checksum == checksumOf(input);
  }

  public static long checksumOf(byte[] input) {
    CRC32C checksum = new CRC32C();
    checksum.update(input);
    return checksum.getValue();
  }
}
