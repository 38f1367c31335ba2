import module java.base;

/** Nanoseconds since the start, and threads. A failure on any thread ends the program. */
final class Time {
  private static final long START = System.nanoTime();

  private Time() {}

  static long now() {
    return System.nanoTime() - START;
  }

  static long nanos(double seconds) {
    return (long) (seconds * 1e9);
  }

  static double secondsSince(long moment) {
    return (now() - moment) / 1e9;
  }

  static void sleep(long millis) {
    sleepUntil(now() + millis * 1_000_000);
  }

  static void sleepUntil(long moment) {
    for (long left; (left = moment - now()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  static CompletableFuture<Void> background(Runnable work) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Thread.startVirtualThread(() -> {
      work.run();
      done.complete(null);
    });
    return done;
  }

  /** Does the work for each number below the count, on so many threads. */
  static void inParallel(int count, int threads, IntConsumer work) {
    AtomicInteger next = new AtomicInteger();
    Runnable lane =
        () -> {
          for (int number; (number = next.getAndIncrement()) < count; ) {
            work.accept(number);
          }
        };
    Stream.generate(() -> background(lane))
        .limit(threads)
        .toList()
        .forEach(CompletableFuture::join);
  }
}
