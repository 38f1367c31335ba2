package org.evenmatch.format.chunk;

import java.nio.ByteBuffer;
import org.apache.commons.codec.digest.DigestUtils;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.RejectedRecord;
import org.jspecify.annotations.Nullable;

/** Tells a sink of one file's rejects, and of the signs that the file was cut short. */
public final class FileFaults {
  private final String fileName;
  private final RecordSink sink;
  private @Nullable RejectedRecord justRejected;
  private boolean open;

  FileFaults(String fileName, RecordSink sink) {
    this.fileName = fileName;
    this.sink = sink;
  }

  /** Reports a reject, with its id as it would be stored if it has a valid one. */
  void reject(String position, BadRecord cause, @Nullable String id) {
    String content = cause.content();
    Long hash =
        id != null || content == null
            ? null
            : ByteBuffer.wrap(DigestUtils.sha256(content)).getLong();
    justRejected = new RejectedRecord(new Reject(fileName, position, cause.reason()), id, hash);
    sink.reject(justRejected);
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
