package org.evenmatch.service.load;

import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;

/** A checksum of an upload's options and files, which tells a repeat from a reused key. */
final class Fingerprint {
  private final CRC32C checksum = new CRC32C();

  Fingerprint(ReadOptions options, boolean replace) {
    String settings = replace + " " + new TreeMap<>(options.toParameters());
    checksum.update(settings.getBytes(StandardCharsets.UTF_8));
  }

  /** Adds the bytes as they are read. */
  InputStream adding(InputStream file) {
    return new CheckedInputStream(file, checksum);
  }

  int value() {
    return (int) checksum.getValue();
  }

  /** Returns the receipt, unless it confirms some other upload. */
  static BatchReceipt check(BatchReceipt receipt, int fingerprint) {
    Integer confirmed = receipt.fingerprint();
    if (confirmed != null && confirmed != fingerprint) {
      throw Failure.badInput(
          "this Idempotency-Key saved batch %d of %s from other files or options, so these were not saved"
              .formatted(receipt.batch(), receipt.dataset()));
    }
    return receipt;
  }
}
