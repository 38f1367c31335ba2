package org.evenmatch.format.chunk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Flaw;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.RejectedRecord;
import org.jspecify.annotations.Nullable;

/** Tells a sink of one file's rejects and flaws, and of the signs that the file was cut short. */
public final class FileFaults {
  private final String fileName;
  private final RecordSink sink;
  private @Nullable RejectedRecord justRejected;
  private boolean open;
  private final Set<String> habits = new HashSet<>();

  FileFaults(String fileName, RecordSink sink) {
    this.fileName = fileName;
    this.sink = sink;
  }

  /** Reports a reject, with its id as it would be stored if it has a valid one. */
  void reject(String position, BadRecord cause, @Nullable String id) {
    String content = cause.content() == null && id != null ? id + cause.reason() : cause.content();
    Long hash = content == null ? null : hash(content);
    justRejected = new RejectedRecord(new Reject(fileName, position, cause.reason()), id, hash);
    sink.reject(justRejected);
  }

  /** Reports a {@link Flaw}, which is the same wherever the content is. */
  public void flaw(String position, String cause, String content) {
    sink.flawed(new Flaw(new Reject(fileName, position, cause), hash(content), false));
  }

  /** Reports a flaw that may be its writer's habit, which is the same wherever the cause is. */
  public void habit(String position, String cause) {
    if (habits.add(cause)) {
      sink.flawed(new Flaw(new Reject(fileName, position, cause), hash(cause), true));
    }
  }

  /** Whether it is a control character other than white space, an escape or a separator. */
  public static boolean isNoText(int character) {
    return character >= 0 && character < 0x1A && (character < '\t' || character > '\r');
  }

  /** Reports a value with characters that are {@linkplain #isNoText no text}. */
  public void noText(String position, String value) {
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

  private static long hash(String content) {
    return ByteBuffer.wrap(DigestUtils.sha256(content)).getLong();
  }

  void recordKept() {
    justRejected = null;
  }

  /** The latest record, if it was rejected. */
  public @Nullable RejectedRecord justRejected() {
    return justRejected;
  }

  /** Notes that the file lacks the line end or terminator of its last record. */
  public void endsUnterminated() {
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
