package org.evenmatch.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;
import org.apache.commons.io.function.IOSupplier;
import org.evenmatch.base.Failure;

/** Waits until a write shows, as it may do late in an eventually consistent store. */
final class Visibility {
  private static final int LOOKS = 30;

  private Visibility() {}

  /** The first view that shows the write. Fails as NOT_NOW, with this message, after the lag. */
  static <T> T await(Duration lag, IOSupplier<T> look, Predicate<T> shows, String otherwise)
      throws IOException {
    for (int looks = 1; ; looks++) {
      T view = look.get();
      if (shows.test(view)) {
        return view;
      }
      if (looks == LOOKS) {
        throw Failure.notNow(otherwise);
      }
      try {
        Thread.sleep(lag.dividedBy(LOOKS));
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      }
    }
  }
}
