package org.evenmatch.service.load;

import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.HivePartitions;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.Fingerprints;
import org.jspecify.annotations.Nullable;

/** A checksum of an upload's options and files, which tells a repeat from a reused key. */
final class Fingerprint {
  private final CRC32C content = new CRC32C();
  private final CRC32C rest = new CRC32C();

  Fingerprint(ReadOptions options, @Nullable Double maxShrink) {
    add(content, (maxShrink != null) + " " + new TreeMap<>(options.toParameters()));
    add(rest, String.valueOf(maxShrink));
  }

  /** Adds a file's name, where it starts, and its bytes as they are read. */
  InputStream adding(Datasets.File file) {
    // Some folders' names give fields.
    HivePartitions.of(file.name())
        .forEach((field, value) -> add(content, field + "=" + value + "/"));
    add(rest, " " + content.getValue() + " " + file.name().length() + " " + file.name());
    return new CheckedInputStream(file.bytes(), content);
  }

  long value() {
    return Fingerprints.of((int) content.getValue(), (int) rest.getValue());
  }

  /** Returns the receipt, unless it confirms some other upload. */
  static BatchReceipt check(BatchReceipt receipt, long fingerprint) {
    if (!Fingerprints.match(receipt.fingerprint(), fingerprint)) {
      throw Failure.badInput(
          "this Idempotency-Key saved batch %d of %s from other files or options, so these were not saved"
              .formatted(receipt.batch(), receipt.dataset()));
    }
    return receipt;
  }

  private static void add(CRC32C checksum, String text) {
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
  }
}
