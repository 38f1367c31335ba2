package org.evenmatch.format.chunk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Flaw;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.RejectedRecord;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** Tells a sink of one file's rejects and flaws, and of the signs that the file was cut short. */
public final class FileFaults {
  /** An export may repeat a record a few times. */
  private static final int LONG_RUN = 8;

  /** The integers whose bytes are all 0x00 or all 0xFF. */
  private static final Pattern FILLED_NUMBER = Pattern.compile("([^:]*:)?(0|-1)");

  private static final Pattern FILLED_TEXT = Pattern.compile("\\xFF{3}|\\x{FFFF}");
  private static final Pattern VALUE_END = Pattern.compile("[\\n\"\\x1E\\x1F\\[\\]]");
  private static final Pattern UNUSUAL = Pattern.compile("[^\\s!-~]");

  /** Further habits are reported each time. */
  public static final int MOST_HABITS = 10_000;

  private final String fileName;
  private final RecordSink sink;
  private @Nullable RejectedRecord justRejected;
  private @Nullable RejectedRecord held;
  private boolean holdsNext;
  private boolean open;
  private final Set<String> habits = new HashSet<>();

  FileFaults(String fileName, RecordSink sink) {
    this.fileName = fileName;
    this.sink = sink;
  }

  /** Reports a reject, with its id as it would be stored if it has a valid one. */
  void reject(String position, BadRecord cause, @Nullable String id) {
    String content =
        id == null
            ? cause.content()
            : id + cause.reason() + unusualValues(Objects.toString(cause.content(), ""));
    Long hash = content == null ? null : hash(content);
    release();
    justRejected = new RejectedRecord(new Reject(fileName, position, cause.reason()), id, hash);
    held = justRejected;
    if (!holdsNext) {
      release();
    }
    holdsNext = false;
  }

  /** Keeps the next reject back until another record ends, which may complete it. */
  public void holdNext() {
    release();
    holdsNext = true;
  }

  public boolean isHolding() {
    return held != null;
  }

  /** Forgets the reject that is held. */
  public void withdraw() {
    held = null;
    justRejected = null;
  }

  /** Reports the reject that is held. */
  public void release() {
    RejectedRecord reject = held;
    held = null;
    if (reject != null) {
      sink.reject(reject);
    }
  }

  /** Reports a {@link Flaw}, which is the same wherever the content is. */
  public void flaw(String position, String cause, String content) {
    sink.flawed(new Flaw(new Reject(fileName, position, cause), hash(content), Flaw.Kind.SINGLE));
  }

  /**
   * Reports undecodable bytes in a text, whose other values may change, as an export's date does.
   */
  public void undecodable(String position, String text) {
    flaw(position, "some bytes do not fit the encoding", unusualValues(text));
  }

  /** A record's values that are not printable ASCII. */
  public static String unusualValues(String record) {
    return VALUE_END
        .splitAsStream(record)
        .filter(UNUSUAL.asPredicate())
        .collect(Collectors.joining("\n"));
  }

  /** Reports a flaw that may be its writer's habit, which is the same wherever the cause is. */
  public void habit(String position, String cause) {

    if (habits.size() < MOST_HABITS ? habits.add(cause) : !habits.contains(cause)) {
      sink.flawed(new Flaw(new Reject(fileName, position, cause), hash(cause), Flaw.Kind.HABIT));
    }
  }

  /** Reports the sign of a {@link #habit} that hides no record here. */
  public void harmless(String position, String cause) {
    sink.flawed(new Flaw(new Reject(fileName, position, cause), hash(cause), Flaw.Kind.HARMLESS));
  }

  /** Whether it is a control character other than white space, an escape or a separator. */
  public static boolean isNoText(int character) {
    return character >= 0 && character <= 0x1A && (character < '\t' || character > '\r');
  }

  /** Whether {@link #noText} should see a value with this character. */
  public static boolean isSuspect(char character) {
    return isNoText(character) || character == 0xFF || character == 0xFFFF;
  }

  /** Reports a value with {@linkplain #isNoText no text}, or with what bytes of 0xFF decode to. */
  public void noText(String position, String value) {
    if (isFilled(value)) {
      flaw(position, "a value has a run of the byte 0xFF, as an erased sector has", value);
    }
    int zero = value.indexOf(0);
    if (zero >= 0 && value.chars().skip(zero).allMatch(c -> c == 0)) {
      habit(position, "zero bytes fill a value up to " + value.getBytes(UTF_8).length + " bytes");
    } else if (zero >= 0) {
      flaw(position, "a value has zero bytes, as a crash or a broken transfer leaves them", value);
    }
    value
        .chars()
        .filter(c -> c > 0 && isNoText(c))
        .distinct()
        .forEach(c -> habit(position, "a value has the control character " + c));
  }

  /**
   * Reports the ids that a hole leaves in a Parquet page without a checksum, where any bytes
   * decode.
   *
   * @param before the rows of the file before these
   */
  void checkDecoded(Column ids, long before) {
    byte[] bytes = ids.bytes();
    for (int row = 0, run = 0; row < ids.rows(); row++) {
      run = row > 0 && ids.compare(row, ids, row - 1) == 0 ? run + 1 : 1;
      if (run == LONG_RUN || (run == 2 && FILLED_NUMBER.matcher(ids.text(row)).matches())) {
        habit("row " + (before + row + 1), "the id " + ids.text(row) + " fills a run of rows");
      }
      boolean noText = false;
      for (int at = ids.start(row), end = at + ids.length(row); at < end; at++) {
        noText |= isNoText(bytes[at]);
      }
      if (noText) {
        noText("row " + (before + row + 1), ids.text(row));
      }
    }
  }

  public static boolean isFilled(CharSequence text) {
    return FILLED_TEXT.matcher(text).find();
  }

  private static long hash(String content) {
    return ByteBuffer.wrap(DigestUtils.sha256(content)).getLong();
  }

  void recordKept() {
    release();
    justRejected = null;
  }

  /** The latest record, if it was rejected. */
  public @Nullable RejectedRecord justRejected() {
    return justRejected;
  }

  /** Notes that the file lacks the line end or terminator of its last record. */
  public void endsUnterminated() {
    release();
    if (justRejected != null) {
      sink.endedInside(justRejected.reject());
    }
  }

  /** Notes that a record which may be readable looks cut off by the end of the file. */
  public void endsInside(String position, String cause) {
    sink.endedInside(new Reject(fileName, position, cause));
  }

  /** Notes that nothing shows the last record to be whole. */
  public void endsOpen() {
    open = true;
  }

  public boolean isOpen() {
    return open;
  }
}
