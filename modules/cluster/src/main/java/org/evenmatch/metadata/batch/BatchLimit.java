package org.evenmatch.metadata.batch;

import java.util.Collection;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.Member;

/**
 * Counts the files of a batch as they are stored. One command names them all, and every voter
 * decodes that whole, so the smallest heap limits their number.
 */
public final class BatchLimit {
  private static final int HEAP_PER_FILE = 6000;
  private static final int LEAST_FILES = 90_000;

  /** So many still fit a log entry when they are compressed. */
  private static final int MOST_FILES = 400_000;

  /** Twice what a file with three copies takes in a command. */
  private static final int BYTES_PER_FILE = 360;

  private final int files;
  private final AtomicInteger stored = new AtomicInteger();

  public BatchLimit(Collection<Member> members) {
    files = Math.clamp(Member.smallestHeap(members) / HEAP_PER_FILE, LEAST_FILES, MOST_FILES);
  }

  /** The largest command, which leaves room for a batch at the limit. */
  public int commandBytes() {
    return files * BYTES_PER_FILE;
  }

  /** Counts one more file, and throws BAD_INPUT if that is one too many. */
  public void count() {
    check(stored.incrementAndGet());
  }

  /** Throws BAD_INPUT if a batch may not have so many files. */
  public void check(int count) {
    if (count > files) {
      throw Failure.badInput(
          String.format(
              Locale.ROOT,
              "a batch is stored in at most %,d files on nodes of this size; split the load",
              files));
    }
  }
}
