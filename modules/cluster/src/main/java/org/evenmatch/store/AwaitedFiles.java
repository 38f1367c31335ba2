package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Threads;

/**
 * The inherited files that commits wait for. A commit has a few copied itself. Many are left to the
 * {@link ReplicationMonitor}, which takes them first and spreads the work over all nodes.
 */
final class AwaitedFiles {
  /** Less is copied before the monitor has planned twice. */
  private static final long MANY_BYTES = StoreOperations.BATCH_BYTES;

  /** Within this time, a silent node answers or counts as down. */
  private static final Duration VERDICT = Duration.ofSeconds(8);

  private static final Duration POLL = Duration.ofMillis(200);

  /** The monitor completes it once it can do no more for these files. */
  record Request(Set<String> names, CompletableFuture<Boolean> done) {}

  private final List<Request> open = new ArrayList<>();
  private boolean news;
  private int monitors;

  /**
   * Waits while healing makes progress, and returns the files that it has left.
   *
   * @param endangered lists the files that lack copies at that moment
   * @param looksWhole whether enough of a file's holders count as up, although not all answer. A
   *     short pause of one node is no reason to copy all that it has.
   */
  List<FileRef> await(Supplier<List<FileRef>> endangered, Predicate<FileRef> looksWhole) {
    List<FileRef> files = endangered.get();
    long progressAt = System.nanoTime();
    while (StoreOperations.weight(files) >= MANY_BYTES && ask(files)) {
      List<FileRef> before = files;
      files = endangered.get();
      if (!Set.copyOf(files).containsAll(before)) {
        progressAt = System.nanoTime();
      } else if (Threads.passed(VERDICT, progressAt) || files.stream().noneMatch(looksWhole)) {
        break;
      } else {
        Threads.sleep(POLL);
      }
    }
    return files;
  }

  /** False if no monitor runs on this node. */
  private boolean ask(List<FileRef> files) {
    Request request =
        new Request(Set.copyOf(StoreOperations.names(files)), new CompletableFuture<>());
    synchronized (this) {
      if (monitors == 0) {
        return false;
      }
      open.add(request);
      news = true;
    }
    try {
      return Waits.result(request.done);
    } finally {
      request.done.complete(false);
    }
  }

  /** Runs a monitor, and ends all waiting when it ends. */
  void servedBy(Runnable monitor) {
    synchronized (this) {
      monitors++;
    }
    try {
      monitor.run();
    } finally {
      synchronized (this) {
        monitors--;
        open.forEach(request -> request.done.complete(false));
      }
    }
  }

  synchronized List<Request> take() {
    news = false;
    open.removeIf(request -> request.done.isDone());
    return List.copyOf(open);
  }

  /** Whether a request has come since the last {@link #take}. */
  synchronized boolean hasNews() {
    return news;
  }
}
