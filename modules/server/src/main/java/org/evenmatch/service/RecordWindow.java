package org.evenmatch.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** The records of a list of ids. It fetches and holds only as many as fit in a few MiB. */
final class RecordWindow {
  private static final long MOST_BYTES = 12 << 20;

  private final CommittedJob job;
  private final FileWork.Runner runner;
  private final List<String> ids;
  private final Function<RecordChunk, KeyedRecord> preparer;
  private final Map<String, KeyedRecord> held = new HashMap<>();
  private long heldBytes;
  private int first;
  private int end;

  /** How many ids it tries at once. */
  private int span;

  RecordWindow(CommittedJob job, FileWork.Runner runner, List<String> ids) {
    this.job = job;
    this.runner = runner;
    this.ids = ids;
    this.preparer = KeyedRecord.preparer(job.spec());
    this.span = ids.size();
  }

  /** The record at a position in the list, or null if the snapshot has none of that id. */
  @Nullable KeyedRecord get(int position) {
    while (position < first || position >= end) {
      first = span == ids.size() ? 0 : position;
      end = first;
      held.clear();
      heldBytes = 0;
      List<String> some = ids.subList(first, Math.min(ids.size(), first + span));
      if (job.snapshot().visit(runner, some, job.spec().loadedFields(), this::hold)) {
        end += some.size();
      } else {
        span = Math.max(1, held.size() / 2);
      }
    }
    return held.get(ids.get(position));
  }

  private boolean hold(RecordChunk row) {
    KeyedRecord record = preparer.apply(row);
    held.put(record.id(), record);
    heldBytes += record.heapBytes();
    return heldBytes <= MOST_BYTES || span == 1;
  }
}
