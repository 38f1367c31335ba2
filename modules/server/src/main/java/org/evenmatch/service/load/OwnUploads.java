package org.evenmatch.service.load;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The uploads that this node is working on. */
final class OwnUploads {
  private final Set<String> ids = new HashSet<>();
  private @Nullable Long lastEnded;

  synchronized void add(String id) {
    ids.add(id);
  }

  synchronized void remove(String id) {
    ids.remove(id);
    lastEnded = System.nanoTime();
  }

  synchronized Set<String> ids() {
    return Set.copyOf(ids);
  }

  synchronized int count() {
    return ids.size();
  }

  /** Whether it has one, or had one within so many nanoseconds. */
  synchronized boolean anyWithin(long nanos) {
    return !ids.isEmpty() || (lastEnded != null && System.nanoTime() - lastEnded < nanos);
  }
}
