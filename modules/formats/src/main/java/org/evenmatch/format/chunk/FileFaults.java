package org.evenmatch.format.chunk;

import java.util.regex.Pattern;
import org.evenmatch.format.BadRecord;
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

  private final String fileName;
  private final RecordSink sink;
  private @Nullable RejectedRecord justRejected;
  private @Nullable RejectedRecord held;
  private boolean holdsNext;
  private boolean open;
  private boolean flawed;

  FileFaults(String fileName, RecordSink sink) {
    this.fileName = fileName;
    this.sink = sink;
  }

  /** Reports a reject, with its id as it would be stored if it has a valid one. */
  void reject(String position, BadRecord cause, @Nullable String id) {

    release();
    justRejected = new RejectedRecord(new Reject(fileName, position, cause.reason()), id);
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

  /** Reports a sign of damage. One is enough for a file. */
  public void flaw(String position, String cause) {
    if (!flawed) {
      flawed = true;
      sink.flawed(new Reject(fileName, position, cause));
    }
  }

  public void undecodable(String position) {
    flaw(position, "some bytes do not fit the encoding");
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
      flaw(position, "a value has a run of the byte 0xFF, as an erased sector has");
    } else if (value.indexOf(0) >= 0) {
      flaw(position, "a value has zero bytes, as a crash or a broken transfer leaves them");
    } else {
      value
          .chars()
          .filter(FileFaults::isNoText)
          .findFirst()
          .ifPresent(c -> flaw(position, "a value has the control character " + c));
    }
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
        flaw("row " + (before + row + 1), "the id " + ids.text(row) + " fills a run of rows");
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
