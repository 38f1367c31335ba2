package org.evenmatch.service.load;

import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.HivePartitions;
import org.evenmatch.metadata.BatchFingerprint;
import org.evenmatch.metadata.BatchReceipt;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of an upload's options and files, which tells a repeat from a reused key. Older
 * receipts have only that. Files can be crafted to share it, so the content also gets a digest.
 */
final class Fingerprint {
  private final CRC32C content = new CRC32C();
  private final CRC32C rest = new CRC32C();
  private final MessageDigest sha256 = StrongHash.newDigest();

  Fingerprint(ReadOptions options, @Nullable Replacement replacement) {
    String settings = (replacement != null) + " " + new TreeMap<>(options.toParameters());
    add(content, settings);
    addToDigest(settings);
    add(
        rest,
        replacement == null
            ? "null"
            : replacement.maxShrink() + (replacement.usualFlaws() ? " usual" : ""));
  }

  /** Adds a file's name, where it starts, and its bytes as they are read. */
  InputStream adding(Datasets.File file) {
    // Some folders' names give fields.
    HivePartitions.of(file.name())
        .forEach((field, value) -> addToDigest(field + "=" + value + "/"));
    add(rest, " " + content.getValue() + " " + file.name().length() + " " + file.name());
    return new CheckedInputStream(new DigestInputStream(file.bytes(), sha256), content);
  }

  BatchFingerprint value() {
    return BatchFingerprint.of((int) content.getValue(), (int) rest.getValue());
  }

  /** Half of the content's SHA-256. It can be taken only once. */
  String digest() {
    return Base64.getEncoder().withoutPadding().encodeToString(Arrays.copyOf(sha256.digest(), 16));
  }

  /** Returns the receipt, unless it confirms some other upload. */
  static BatchReceipt check(
      BatchReceipt receipt, BatchFingerprint fingerprint, @Nullable String digest) {
    if (receipt.fingerprint() == null) {
      throw Failure.badInput(
          ("this Idempotency-Key saved batch %d of %s under a release that kept no fingerprint of the"
                  + " files, so nothing was saved now; take a new key for a new request")
              .formatted(receipt.batch(), receipt.dataset()));
    }
    if (!receipt.isOf(fingerprint, digest)) {
      throw Failure.badInput(
          "this Idempotency-Key saved batch %d of %s from other files or options, so these were not saved"
              .formatted(receipt.batch(), receipt.dataset()));
    }
    return receipt;
  }

  private void addToDigest(String text) {
    sha256.update(text.getBytes(StandardCharsets.UTF_8));
  }

  private static void add(CRC32C checksum, String text) {
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
  }
}
