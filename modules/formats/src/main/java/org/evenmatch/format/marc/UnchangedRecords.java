package org.evenmatch.format.marc;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Wire;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Format;
import org.evenmatch.format.Marc8Evidence;
import org.evenmatch.format.Marc8Evidence.Verdict;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.record.KnownRecords;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the frames of binary MARC and their parser. It gives parsed records their digests,
 * and passes over the records whose digests are {@link KnownRecords known}.
 *
 * <p>A frame, which is the bytes up to a terminator, gets a digest only if it is one record with a
 * title, since what such a record stores depends on no other. The rest of the file still sees it as
 * if it were parsed:
 *
 * <ul>
 *   <li>It is passed over only if the next frame is known too. So whatever may continue it, or ends
 *       the file, follows a parsed record.
 *   <li>Its digest includes what it showed of the file's encoding, which is counted again.
 * </ul>
 */
final class UnchangedRecords {
  /** What the records of a frame are given to. */
  interface Parser {
    /**
     * Returns how many records it met. {@code offset} is the place of the array's start in the
     * file.
     */
    long parse(byte[] bytes, int from, int limit, long offset);

    /** Counts a record that is not parsed. */
    void pass();
  }

  /**
   * The evidence that a digest may include. Its place here is XORed into the digest's last byte.
   */
  private static final @Nullable Verdict[] VERDICTS = {null, Verdict.MARC8, Verdict.UNCLEAR};

  /** A mark that no search tries, so that a lossy original is parsed and reported at each load. */
  private static final byte LOSSY = 4;

  private static final int LAST = KnownRecords.DIGEST_BYTES - 1;

  private record Known(String id, byte[] digest, @Nullable Verdict verdict, long offset) {}

  private final KnownRecords known;
  private final ChunkBuilder records;
  private final MarcRecords marc;
  private final Marc8Evidence tally;
  private final Parser parser;
  private final MessageDigest sha256 = DigestUtils.getSha256Digest();
  private final byte[] context;
  private final ByteWriter waitingBytes = new ByteWriter();
  private @Nullable Known waiting;

  UnchangedRecords(
      KnownRecords known,
      ReadOptions options,
      ChunkBuilder records,
      MarcRecords marc,
      Marc8Evidence tally,
      Parser parser) {
    this.known = known;
    this.records = records;
    this.marc = marc;
    this.tally = tally;
    this.parser = parser;
    Map<String, String> settings = new TreeMap<>(options.toParameters());
    settings.put("format", Format.MARC.label());
    // A release may read unsound records otherwise without being a new reader.
    settings.put(
        "reader", MarcRevisions.READER + " " + getClass().getPackage().getImplementationVersion());
    context = sha256.digest(Wire.encode(settings));
  }

  /** Takes a frame, which starts with no padding. Its terminator is at {@code limit}. */
  void take(byte[] bytes, int from, int limit, long offset) {
    sha256.update(context);
    sha256.update(bytes, from, limit - from);
    byte[] digest = sha256.digest();
    Known next = find(digest, offset + from);
    if (next == null) {
      flush();
      parse(bytes, from, limit, offset, digest);
      return;
    }
    if (waiting != null && !pass(waiting)) {
      flush();
    }
    waiting = next;
    waitingBytes.truncate(0);
    waitingBytes.write(bytes, from, limit + 1 - from);
  }

  /** Parses the record that waits for the next frame. Call it before anything else is read. */
  void flush() {
    if (waiting != null) {
      parse(waitingBytes.array(), 0, waitingBytes.size() - 1, waiting.offset(), waiting.digest());
      waiting = null;
    }
  }

  private @Nullable Known find(byte[] digest, long offset) {
    for (Verdict verdict : VERDICTS) {
      String id = known.idOf(with(digest, verdict));
      if (id != null) {
        return new Known(id.substring(id.indexOf(':') + 1), digest, verdict, offset);
      }
    }
    return null;
  }

  /** Returns false if the record must be parsed after all, for a message that names its place. */
  private boolean pass(Known record) {
    if (record.verdict() == Verdict.UNCLEAR && tally.guesses() == 0) {
      return false;
    }
    try {
      marc.addUnparsed(record.id());
    } catch (BadRecord _) {
      records.discard();
      return false;
    }
    records
        .digests()
        .add(
            records.rows() - 1,
            with(record.digest(), record.verdict()),
            KnownRecords.DIGEST_BYTES + 1);
    if (record.verdict() != null) {
      tally.admits(record.verdict());
    }
    parser.pass();
    return true;
  }

  private void parse(byte[] bytes, int from, int limit, long offset, byte[] digest) {
    long titled = marc.titled();
    var before = tally.counts();
    boolean alone = parser.parse(bytes, from, limit, offset) == 1;
    var after = tally.counts();
    // Whether an unlikely record is admitted depends on those before it.
    if (alone && marc.titled() > titled && after.unlikely() == before.unlikely()) {
      Verdict verdict =
          after.clear() > before.clear()
              ? Verdict.MARC8
              : after.unclear() > before.unclear() ? Verdict.UNCLEAR : null;
      byte[] marked = with(digest, verdict);
      marked[LAST] ^= marc.latestIsLossy() ? LOSSY : 0;
      records.digests().add(records.rows() - 1, marked, KnownRecords.DIGEST_BYTES);
    }
  }

  private static byte[] with(byte[] digest, @Nullable Verdict verdict) {
    byte[] marked = digest.clone();
    marked[LAST] ^= (byte) Arrays.asList(VERDICTS).indexOf(verdict);
    return marked;
  }
}
