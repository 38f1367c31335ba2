package org.evenmatch.result;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the histograms of tasks. A large job stores thousands of them as files on other nodes, so
 * they are read in batches, whose round trips overlap.
 */
public final class HistogramSum {
  static final int BATCH_BYTES = 4 << 20;

  private final FileSource files;
  private final Histogram sum;
  private final List<FileRange> unread = new ArrayList<>();
  private long unreadBytes;

  public HistogramSum(FileSource files, Outcomes outcomes) {
    this.files = files;
    this.sum = new Histogram(outcomes);
  }

  /** Adds the histogram that a task has logged, or its file if it has logged none. */
  public void add(byte @Nullable [] logged, Supplier<FileRef> saved) {
    if (logged != null) {
      sum.addEncoded(logged);
      return;
    }
    FileRef file = saved.get();
    unread.add(new FileRange(file, 0, file.size()));
    unreadBytes += file.size();
    if (unreadBytes >= BATCH_BYTES) {
      readBatch();
    }
  }

  public Histogram total() {
    if (!unread.isEmpty()) {
      readBatch();
    }
    return sum;
  }

  private void readBatch() {
    files.readAll(List.copyOf(unread)).forEach(sum::addEncoded);
    unread.clear();
    unreadBytes = 0;
  }
}
