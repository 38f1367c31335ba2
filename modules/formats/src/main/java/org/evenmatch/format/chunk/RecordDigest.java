package org.evenmatch.format.chunk;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;
import org.evenmatch.base.Wire;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.record.KnownRecords;

/** Makes the digests of {@link KnownRecords} for one file. */
public final class RecordDigest {
  private final MessageDigest sha256 = DigestUtils.getSha256Digest();
  private final Map<String, String> settings;
  private List<String> surroundings = List.of();
  private byte[] context = {};

  /** {@code reader} is the version of the format's reader. */
  public RecordDigest(ReadOptions options, Format format, int reader) {
    settings = new TreeMap<>(options.toParameters());
    settings.put("format", format.label());
    // A release may read unsound records otherwise without being a new reader.
    settings.put("reader", reader + " " + getClass().getPackage().getImplementationVersion());
  }

  /** Names what else in the file decides how the next records are read, such as a header. */
  public void within(List<String> texts) {
    if (!texts.equals(surroundings)) {
      surroundings = texts;
      context = new byte[0];
    }
  }

  /** An array that starts with the digest of a record's bytes. */
  public byte[] of(byte[] bytes, int from, int to) {
    if (context.length == 0) {
      byte[] whole = sha256.digest(Wire.encode(List.of(settings, surroundings)));
      context = Arrays.copyOf(whole, KnownRecords.DIGEST_BYTES);
    }
    sha256.update(context);
    sha256.update(bytes, from, to - from);
    return sha256.digest();
  }
}
