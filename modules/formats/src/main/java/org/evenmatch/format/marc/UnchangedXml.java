package org.evenmatch.format.marc;

import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.RecordDigest;
import org.evenmatch.format.marc.RecordCutter.Stretch;
import org.evenmatch.record.KnownRecords;
import org.jspecify.annotations.Nullable;

/**
 * Does for MARCXML what {@link UnchangedRecords} does for binary MARC, under the same rules. It
 * stands before the XML parser, which gets only the line ends of a record that is passed over.
 *
 * <p>The {@link RecordCutter} finds every end tag of a record, and perhaps false ones. So while the
 * parser has ended as many records as it was given such tags, all were true, and the parser stands
 * just after the last. Only there is a record passed over, and only such a tag ends a digest's
 * text.
 */
final class UnchangedXml extends Reader {
  /** What the text is given to. */
  interface Parser {
    /**
     * The elements named {@code record} that have ended, but for empty ones, which may have no end
     * tag.
     */
    long endedElements();

    /**
     * All that the open elements mean for the next one. It is null unless the latest element was a
     * record that stood alone.
     */
    @Nullable String surroundings();

    /** Counts a record that is not parsed. */
    void pass();
  }

  private record Known(String id, byte[] digest) {}

  private final RecordCutter cutter;
  private final KnownRecords known;

  private final MarcRecords marc;
  private final Parser parser;
  private final RecordDigest digests;
  private ByteBuffer encoded = ByteBuffer.allocate(0);
  private char[] chars = {};

  // What the parser is being given.
  private Stretch stretch = new Stretch("", false, -1);
  private int given;
  private long endTags;
  private long titledBefore;
  private boolean betweenRecords;

  // The stretch after it, if that is cut already.
  private @Nullable Stretch ahead;
  private @Nullable Known knownAhead;

  UnchangedXml(
      Reader in, KnownRecords known, ReadOptions options, MarcRecords marc, Parser parser) {

    this.cutter = new RecordCutter(in);
    this.known = known;

    this.marc = marc;
    this.parser = parser;
    digests = new RecordDigest(options, Format.MARCXML, MarcRevisions.READER);
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    if (given == stretch.text().length()) {
      endStretch();
      stretch = nextStretch();
      given = 0;
      titledBefore = marc.titled();
    }
    int count = Math.min(length, stretch.text().length() - given);
    stretch.text().getChars(given, given + count, target, offset);
    given += count;
    return stretch.text().isEmpty() ? -1 : count;
  }

  @Override
  public void close() {}

  /** Gives the record that the parser has just read its digest. */
  private void endStretch() {
    if (!stretch.ends()) {
      betweenRecords &= isSpace(stretch.text(), stretch.text().length());
      return;
    }
    boolean inStep = ++endTags == parser.endedElements() && cutter.isReliable();
    String surroundings = inStep ? parser.surroundings() : null;
    betweenRecords = surroundings != null;
    if (surroundings != null) {
      digests.within(List.of(surroundings));
      if (stretch.start() >= 0 && marc.titled() > titledBefore) {
        marc.addDigest(digestOf(stretch));
      }
    }
  }

  private Stretch nextStretch() throws IOException {
    while (true) {
      Stretch next = ahead != null ? ahead : cutter.next();
      Known record = ahead != null ? knownAhead : find(next);
      ahead = record == null ? null : cutter.next();
      knownAhead = ahead == null ? null : find(ahead);
      if (record == null || knownAhead == null || !marc.addUnparsed(record.id(), record.digest())) {
        return next;
      }
      parser.pass();
      int lines = lineEnds(next.text());
      if (lines > 0) {
        return new Stretch("\n".repeat(lines), false, -1);
      }
    }
  }

  private @Nullable Known find(Stretch text) {
    if (!betweenRecords || text.start() < 0 || !isSpace(text.text(), text.start())) {
      return null;
    }
    byte[] digest = digestOf(text);
    String id = known.idOf(digest);
    return id == null ? null : new Known(id, digest);
  }

  /** It covers the characters as they are, since no encoding keeps the marks of bad bytes. */
  private byte[] digestOf(Stretch record) {
    int length = record.text().length() - record.start();
    if (chars.length < length) {
      chars = new char[2 * length];
      encoded = ByteBuffer.allocate(Character.BYTES * chars.length).order(ByteOrder.LITTLE_ENDIAN);
    }
    record.text().getChars(record.start(), record.text().length(), chars, 0);
    encoded.asCharBuffer().put(chars, 0, length);
    return digests.of(encoded.array(), 0, Character.BYTES * length);
  }

  private static boolean isSpace(String text, int end) {
    for (int at = 0; at < end; at++) {
      if (" \t\r\n".indexOf(text.charAt(at)) < 0) {
        return false;
      }
    }
    return true;
  }

  private static int lineEnds(String text) {
    int count = 0;
    for (int at = text.indexOf('\n'); at >= 0; at = text.indexOf('\n', at + 1)) {
      count++;
    }
    for (int at = text.indexOf('\r'); at >= 0; at = text.indexOf('\r', at + 1)) {
      count += text.startsWith("\n", at + 1) ? 0 : 1;
    }
    return count;
  }
}
