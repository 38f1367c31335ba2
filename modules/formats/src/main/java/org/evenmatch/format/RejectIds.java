package org.evenmatch.format;

import org.jspecify.annotations.Nullable;

/**
 * Tells a sink which records a file's rejects stand for. Each value that may be an id keeps its
 * record, but only one that is whole and in its place rules out the others. The parts of a split
 * record count as one.
 */
final class RejectIds {
  private final RecordSink sink;
  private final RecordIds ids;
  private long count;
  private boolean identified;
  private boolean rest;

  /** The latest reject with a hidden id, which its rest may yet tell. */
  private @Nullable Reject hidden;

  RejectIds(RecordSink sink, RecordIds ids) {
    this.sink = sink;
    this.ids = ids;
  }

  /** The next reject has this id, or plainly none if it is "". */
  void is(String id) {
    identified |= !RecordIds.isSpoiled(id);
    mayBe(id);
  }

  /** The next reject may have this id, or another. */
  void mayBe(String id) {
    ids.withSource(id).ifPresent(sink::unread);
  }

  /** The next reject lacks a record's start. */
  void lacksStart() {
    rest = true;
  }

  /** The rest of the latest reject is a record by itself. */
  void restIsReadable() {
    hidden = null;
  }

  void ended(Reject reject, boolean lacksId, boolean followsReject) {
    count++;
    if (!rest || !followsReject) {
      flush();
      hidden = lacksId ? null : reject;
    }
    hidden = identified ? null : hidden;
    identified = false;
    rest = false;
  }

  /** The rejects so far. */
  long count() {
    return count;
  }

  void flush() {
    if (hidden != null) {
      sink.unidentified(hidden);
      hidden = null;
    }
  }
}
