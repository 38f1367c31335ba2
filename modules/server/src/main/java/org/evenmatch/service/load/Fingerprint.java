package org.evenmatch.service.load;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Iterator;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.HivePartitions;
import org.evenmatch.metadata.BatchFingerprint;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.service.RequestFingerprint;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of an upload's options and files, which tells a repeat from a reused key. Older
 * receipts have only that. Files can be crafted to share it, so the content also gets a digest.
 */
final class Fingerprint {
  /**
   * The parameters that come in with the options for reading, the replacement and the files. Stored
   * checksums fix their form, and a bundle names its sources and files elsewhere than a load.
   */
  private static final Set<String> OWN_PARAMETERS =
      Stream.concat(
              ReadOptions.PARSE_PARAMETERS.stream(),
              Stream.of("source", "prefixed_ids", "later_wins", "replace", "max_shrink", "file"))
          .collect(Collectors.toUnmodifiableSet());

  private final CRC32C content = new CRC32C();
  private final CRC32C rest = new CRC32C();
  private final MessageDigest sha256 = StrongHash.newDigest();
  private CRC32C file = new CRC32C();
  private long earlierFiles;
  private @Nullable CRC32C tableBytes;
  private InputStream open = InputStream.nullInputStream();

  Fingerprint(RequestFingerprint request, ReadOptions options, @Nullable Replacement replacement) {
    String settings = (replacement != null) + " " + new TreeMap<>(options.toParameters());
    add(content, settings);
    addToDigest(settings);
    add(rest, replacement == null ? "null" : Double.toString(replacement.maxShrink()));
    add(rest, request.textWithout(OWN_PARAMETERS));
  }

  /** Adds a file's name, where it starts, and its bytes as they are read. */
  InputStream adding(Datasets.File next) {
    // Some folders' names give fields.
    HivePartitions.of(next.name())
        .forEach((field, value) -> addToDigest(field + "=" + value + "/"));
    add(rest, " " + content.getValue() + " " + next.name().length() + " " + next.name());
    earlierFiles = ofBytes();
    file = new CRC32C();
    return opened(next, file);
  }

  /** Adds a table of renamed records, which is not among the files of {@link #ofBytes}. */
  InputStream addingTable(Datasets.File table) {
    add(content, " renamed ");
    addToDigest(" renamed ");
    tableBytes = new CRC32C();
    return opened(table, tableBytes);
  }

  private InputStream opened(Datasets.File next, CRC32C own) {
    open =
        new CheckedInputStream(
            new CheckedInputStream(new DigestInputStream(next.bytes(), sha256), content), own);
    return CloseShieldInputStream.wrap(open);
  }

  /** Adds what a reader has left of the latest file, and all further ones. */
  void addRest(Iterator<Datasets.File> files) throws IOException {
    open.transferTo(OutputStream.nullOutputStream());
    while (files.hasNext()) {
      adding(files.next()).transferTo(OutputStream.nullOutputStream());
    }
  }

  /** A checksum of the files' bytes alone, which is the same in any order of files. */
  long ofBytes() {
    return earlierFiles + HashCommon.murmurHash3(file.getValue());
  }

  BatchFingerprint value() {
    return BatchFingerprint.of((int) content.getValue(), (int) rest.getValue());
  }

  /** Half of the content's SHA-256, and then any {@link WithTable}. It can be taken only once. */
  String digest() {
    String half =
        Base64.getEncoder().withoutPadding().encodeToString(Arrays.copyOf(sha256.digest(), 16));
    return tableBytes == null ? half : half + "." + tableBytes.getValue() + "." + ofBytes();
  }

  /** The checksums of an upload's table of renamed records and of its files, without options. */
  record WithTable(String table, String files) {
    /** Null for the digest of an upload without a table. */
    static @Nullable WithTable of(String digest) {
      String[] parts = digest.split("\\.", -1);
      return parts.length < 3 ? null : new WithTable(parts[1], parts[2]);
    }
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
