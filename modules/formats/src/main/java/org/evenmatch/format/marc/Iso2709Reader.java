package org.evenmatch.format.marc;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.base.Failure;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.Marc8Evidence;
import org.evenmatch.format.Piece;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.input.ZeroBlocks;
import org.evenmatch.record.KnownRecords;
import org.jspecify.annotations.Nullable;
import org.marc4j.Constants;

/**
 * Reads binary MARC. Records are cut at their terminators, and where one lacks that at the next
 * leader, so a bad one never spoils the next.
 */
public final class Iso2709Reader {
  private static final int STARTS_TRIED = 200;

  private final ChunkBuilder records;
  private final MarcRecords marc;
  private final UsedTags usedTags;
  private final Marc8Evidence tally;
  private final Iso2709Decoder decoder;
  private final @Nullable UnchangedRecords unchanged;
  private byte[] buffer = new byte[1 << 17];
  private long bufferOffset;

  private long count;
  private @Nullable String firstGuess;

  public Iso2709Reader(Piece piece, ChunkBuilder records, MarcRecords marc) {
    this.records = records;
    this.marc = marc;
    ReaderState.Marc before = piece.state().marc();
    tally = new Marc8Evidence(before == null ? Marc8Evidence.Counts.NONE : before.tally());
    firstGuess = before == null ? null : before.firstGuess();
    count = piece.state().count();
    bufferOffset = piece.offset();
    usedTags = marc.tags();
    decoder = new Iso2709Decoder(piece.options(), tally);
    KnownRecords known = records.sink().known();
    unchanged =
        known == null
            ? null
            : new UnchangedRecords(known, piece.options(), marc, tally, new Frames());
  }

  /**
   * The start of a late record that loads whatever came before it, or 0. No record after it can
   * then continue one before it.
   */
  public static int lastFreshStart(Piece file, byte[] bytes, int length) {
    int end = lastTerminator(bytes, length);
    for (int tries = 0; end > 0 && tries < STARTS_TRIED; tries++) {
      int start = lastTerminator(bytes, end) + 1;
      ChunkBuilder records =
          new ChunkBuilder(file.file(), file.options(), _ -> {}, ReaderState.START);
      MarcRecords marc = new MarcRecords(records, file.options());
      Iso2709Reader trial = new Iso2709Reader(file, records, marc);
      trial.buffer = bytes;
      try {
        trial.frame(start, end);
        if (trial.count == 1
            && marc.startedAfresh()
            && records.state(0, null, null).onceIds().isEmpty()) {
          return start;
        }
      } catch (Failure _) {
        // The record is unreadable, so an earlier one is tried.
      }
      end = start - 1;
    }
    return 0;
  }

  private static int lastTerminator(byte[] bytes, int limit) {
    int at = limit - 1;
    while (at >= 0 && bytes[at] != Constants.RT) {
      at--;
    }
    return at;
  }

  private int nextTerminator(int from, int limit) {
    return ByteSearch.distantIndexOf(buffer, Constants.RT, from, limit);
  }

  public ReaderState read(InputStream in) throws IOException {
    int start = 0;
    int filled = 0;
    boolean skipping = false;
    for (int read; (read = in.read(buffer, filled, buffer.length - filled)) >= 0; ) {
      int from = filled;
      filled += read;
      for (int end; (end = nextTerminator(from, filled)) < filled; from = start) {
        if (unchanged == null || skipping) {
          frame(skipping ? Iso2709Layout.nextStart(buffer, start, end) : start, end);
        } else {
          unchanged.take(buffer, skipPadding(start, end), end, bufferOffset);
        }
        skipping = false;
        start = end + 1;
      }
      if (filled - start > InputLimits.RECORD_BYTES) {
        flush();
        int next = skipping ? Iso2709Layout.nextStart(buffer, start, filled) : start;
        skipping = next == filled;
        start = skipping ? start : frameAllButLast(next, filled);
        if (filled - start > InputLimits.RECORD_BYTES) {
          if (!skipping) {
            unterminated(start, filled, BadRecord.tooLarge());
          }
          skipping = true;
          start = filled - Iso2709Layout.START_BYTES;
        }
      }
      if (start > 0) {
        System.arraycopy(buffer, start, buffer, 0, filled - start);
        bufferOffset += start;
        filled -= start;
        start = 0;
      } else if (filled == buffer.length) {
        buffer = Arrays.copyOf(buffer, Math.min(2 * filled, InputLimits.RECORD_BYTES + 1));
      }
    }
    flush();

    int last = frameAllButLast(skipping ? Iso2709Layout.nextStart(buffer, 0, filled) : 0, filled);
    boolean cut = skipPadding(last, filled) < filled;
    if (cut) {
      unterminated(last, filled, new BadRecord("the file ends inside this record"));
    }
    if (cut || skipping) {
      records.faults().endsUnterminated();
    }
    return records.state(count, null, new ReaderState.Marc(tally.counts(), firstGuess));
  }

  private void flush() {
    if (unchanged != null) {
      unchanged.flush();
    }
  }

  /** Judges the file, which has ended. */
  public void finish() {
    if (firstGuess != null && !tally.bearsOutGuesses()) {
      throw records.unreadable(
          firstGuess,
          "the text is not UTF-8, and reads differently as Latin-1 or Latin-2 and as MARC-8; add --encoding windows-1252, --encoding latin1, --encoding latin2 or --encoding marc8");
    }
  }

  /** Reads bytes without a terminator up to their last record, and returns its start. */
  private int frameAllButLast(int from, int limit) {
    int start = from;
    for (int next; (next = Iso2709Layout.nextStart(buffer, start, limit)) < limit; start = next) {
      frame(start, next);
    }
    return start;
  }

  /** Reads up to a terminator. That is several records if terminators between them were lost. */
  private void frame(int from, int limit) {
    // After a fault, each record is bounded first, so that no bytes are searched again and again.
    int next = -1;
    for (int start = skipPadding(from, limit); start < limit; ) {
      count++;
      int end = limit;
      boolean sound = false;
      try {
        Iso2709Layout layout =
            next >= 0 ? null : Iso2709Layout.sound(buffer, start, limit, usedTags);
        sound = layout != null;
        if (layout == null) {
          next = next > start ? next : Iso2709Layout.nextStart(buffer, start, limit);
          end = next;
          layout = Iso2709Layout.sound(buffer, start, end, usedTags);
          sound = layout != null;
          layout = layout != null ? layout : repaired(start, end);
        }
        end = layout.end();
        long guesses = tally.guesses();
        MarcRecord record = decode(layout);
        marc.add(record);
        if (!sound || record.isLossy()) {
          noteFlaw(start, layout, record);
        }
        if (firstGuess == null && tally.guesses() > guesses) {
          firstGuess = position(start);
        }
      } catch (BadRecord e) {
        records.reject(position(start), sound ? e : e.withId(null));
      }
      start = skipPadding(end, limit);
    }
  }

  private void noteFlaw(int start, Iso2709Layout layout, MarcRecord record) {
    marc.markFlawed();
    if (record.isLossy()) {
      records.faults().undecodable(position(start));
    } else {
      records
          .faults()
          .flaw(
              position(start),
              layout.isMiscounted(buffer)
                  ? "the record's leader or directory is miscounted"
                  : "the directory does not fit the fields");
    }
  }

  private Iso2709Layout repaired(int start, int limit) {
    if (ZeroBlocks.areIn(buffer, start, limit)) {
      throw new BadRecord("the record has " + ZeroBlocks.CAUSE);
    }
    Iso2709Layout layout = Iso2709Layout.repaired(buffer, start, limit, usedTags);
    if (!layout.has(usedTags.key(marc.idTag())) && Iso2709Layout.isShifted(buffer, start, limit)) {
      throw new BadRecord("the record's directory has lost or gained bytes");
    }
    return layout;
  }

  private MarcRecord decode(Iso2709Layout layout) {
    try {
      return decoder.decode(buffer, layout, marc.blank(MarcRecord.Syntax.BINARY));
    } catch (BadRecord e) {
      // UNIMARC has encodings of its own, so that no --encoding would help.
      MarcRecords.refuseUnimarc(layout::has);
      throw e.withId(marc.bookId(decoder.outline(buffer, layout, marc.idTag())));
    }
  }

  private void unterminated(int from, int limit, BadRecord cause) {
    int start = skipPadding(from, limit);
    if (++count == 1 && start < limit && (buffer[start] < '0' || buffer[start] > '9')) {
      throw records.unreadable(
          position(start),
          "this is not binary MARC; for its other forms add --format marcxml, --format marc-json or --format mrk");
    }
    records.reject(position(start), cause);
  }

  /** Skips the line breaks, NULs, end-of-file marks and byte order marks found between records. */
  private int skipPadding(int from, int limit) {
    int at = from;
    while (at < limit && "\r\n\t\0\u001A\u00EF\u00BB\u00BF".indexOf(buffer[at] & 0xFF) >= 0) {
      at++;
    }
    // Spaces may stand for the length in a leader, so they are padding only before a digit.
    int digit = at;
    while (digit < limit && buffer[digit] == ' ') {
      digit++;
    }
    int end = digit == limit || Character.isDigit(buffer[digit]) ? digit : at;
    notePadding(from, end - from);
    return end;
  }

  /** Padding that has room for a record may stand in its place. */
  private void notePadding(int start, int length) {
    if (length >= Iso2709Layout.START_BYTES) {
      records.faults().flaw(position(start), length + " blank or zero bytes follow the record");
    }
  }

  private String position(int start) {
    return "record " + count + " at byte " + (bufferOffset + start);
  }

  /** Reads frames that may have left the buffer. */
  private final class Frames implements UnchangedRecords.Parser {
    @Override
    public long parse(byte[] bytes, int from, int limit, long offset) {
      byte[] own = buffer;
      long ownOffset = bufferOffset;
      long before = count;
      buffer = bytes;
      bufferOffset = offset;
      frame(from, limit);
      buffer = own;
      bufferOffset = ownOffset;
      return count - before;
    }

    @Override
    public void pass() {
      count++;
    }
  }
}
