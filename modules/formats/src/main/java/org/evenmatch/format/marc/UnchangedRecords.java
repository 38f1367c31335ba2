package org.evenmatch.format.marc;

import java.util.Arrays;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.Format;
import org.evenmatch.format.Marc8Evidence;
import org.evenmatch.format.Marc8Evidence.Verdict;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.RecordDigest;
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

  private static final int LAST = KnownRecords.DIGEST_BYTES - 1;

  private record Known(String id, byte[] digest, @Nullable Verdict verdict, long offset) {}

  private final KnownRecords known;

  private final MarcRecords marc;
  private final Marc8Evidence tally;
  private final Parser parser;
  private final RecordDigest digests;

  private final ByteWriter waitingBytes = new ByteWriter();
  private @Nullable Known waiting;

  UnchangedRecords(
      KnownRecords known,
      ReadOptions options,
      MarcRecords marc,
      Marc8Evidence tally,
      Parser parser) {
    this.known = known;

    this.marc = marc;
    this.tally = tally;
    this.parser = parser;
    digests = new RecordDigest(options, Format.MARC, MarcRevisions.READER);
  }

  /** Takes a frame, which starts with no padding. Its terminator is at {@code limit}. */
  void take(byte[] bytes, int from, int limit, long offset) {
    byte[] digest = digests.of(bytes, from, limit);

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
        return new Known(id, digest, verdict, offset);
      }
    }
    return null;
  }

  /** Returns false if the record must be parsed after all, for a message that names its place. */
  private boolean pass(Known record) {
    if ((record.verdict() == Verdict.UNCLEAR && tally.guesses() == 0)
        || (record.verdict() == Verdict.MARC8 && !tally.hasSeveralSpellings())) {
      return false;
    }
    if (!marc.addUnparsed(record.id(), with(record.digest(), record.verdict()))) {
      return false;
    }

    if (record.verdict() != null) {
      tally.admits(record.verdict(), 0);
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
      marc.addDigest(with(digest, verdict));
    }
  }

  private static byte[] with(byte[] digest, @Nullable Verdict verdict) {
    byte[] marked = digest.clone();
    marked[LAST] ^= (byte) Arrays.asList(VERDICTS).indexOf(verdict);
    return marked;
  }
}
