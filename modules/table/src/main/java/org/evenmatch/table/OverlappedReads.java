package org.evenmatch.table;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * A source for a few steps whose reads a cache mostly answers sooner than a thread starts. The
 * caller takes them in turn, and only once a read must wait do the rest get threads of their own.
 */
final class OverlappedReads implements FileSource {
  private final FileSource files;
  private final Queue<Runnable> unstarted = new ConcurrentLinkedQueue<>();

  OverlappedReads(FileSource files) {
    this.files = files;
  }

  /** The first result that is enough, if any. Later steps are not waited for, and may fail. */
  <R> @Nullable R first(List<? extends Supplier<? extends R>> steps, Predicate<R> isEnough) {
    List<FutureTask<R>> tasks = steps.stream().map(step -> new FutureTask<R>(step::get)).toList();
    unstarted.addAll(tasks);
    try {
      for (FutureTask<R> task : tasks) {
        if (unstarted.remove(task)) {
          task.run();
        }
        R result = Waits.result(task);
        if (isEnough.test(result)) {
          return result;
        }
      }
      return null;
    } finally {
      unstarted.clear();
    }
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    beforeReading(file, offset, length);
    return files.read(file, offset, length);
  }

  @Override
  public byte[] readShared(FileRef file, int offset, int length) {
    beforeReading(file, offset, length);
    return files.readShared(file, offset, length);
  }

  private void beforeReading(FileRef file, int offset, int length) {
    if (!unstarted.isEmpty() && !files.isAtHand(file, offset, length)) {
      for (Runnable step; (step = unstarted.poll()) != null; ) {
        Thread.startVirtualThread(step);
      }
    }
  }
}
