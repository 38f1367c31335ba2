package org.evenmatch.rpc;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Bounds the connections of clients, so that they leave the node descriptors and heap for its
 * files, its log and its peers. At the limit, a new one takes the place of the one that has been
 * idle longest, or is refused.
 */
final class WebConnections {
  /** A client that has just connected or got an answer is likely to be sending. */
  static final Duration LEAST_IDLE = Duration.ofSeconds(1);

  private static final int HEAP_PER_CONNECTION = 32 << 10;
  private static final int OWN_DESCRIPTORS = 400;
  private static final int FEWEST = 64;

  /** One connection's place. */
  final class Place {
    private final AtomicInteger requests = new AtomicInteger();
    private volatile long idleSince = nanoClock.getAsLong();
    private volatile Runnable hangUp = () -> {};

    /** Says how to close the connection. Until then it keeps its place. */
    void opened(Runnable closing) {
      hangUp = closing;
      requestEnded();
    }

    void requestBegan() {
      requests.incrementAndGet();
    }

    void requestEnded() {
      idleSince = nanoClock.getAsLong();
      requests.decrementAndGet();
    }

    void closed() {
      synchronized (places) {
        places.remove(this);
      }
    }
  }

  private final Set<Place> places = new HashSet<>();
  private final LongSupplier limit;
  private final LongSupplier nanoClock;

  WebConnections(LongSupplier limit, LongSupplier nanoClock) {
    this.limit = limit;
    this.nanoClock = nanoClock;
  }

  /** The limit on open files is read each time, as it can be changed for a running process. */
  static WebConnections ofThisProcess() {
    long byHeap = Runtime.getRuntime().maxMemory() / HEAP_PER_CONNECTION;
    return new WebConnections(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? () -> Math.min(byHeap, within(system.getMaxFileDescriptorCount()))
            : () -> byHeap,
        System::nanoTime);
  }

  private static long within(long descriptors) {
    return descriptors < 0
        ? Long.MAX_VALUE
        : Math.max(FEWEST, descriptors - Math.max(OWN_DESCRIPTORS, descriptors / 4));
  }

  /** A place for a new connection, if there is one. */
  Optional<Place> admit() {
    Place place = new Place();
    place.requestBegan();
    long most = limit.getAsLong();
    Optional<Place> evicted = Optional.empty();
    synchronized (places) {
      if (places.size() >= most) {
        evicted = longestIdle();
        if (evicted.isEmpty()) {
          return Optional.empty();
        }
        places.remove(evicted.get());
      }
      places.add(place);
    }
    evicted.ifPresent(idle -> idle.hangUp.run());
    return Optional.of(place);
  }

  private Optional<Place> longestIdle() {
    long now = nanoClock.getAsLong();
    return places.stream()
        .filter(it -> it.requests.get() == 0 && now - it.idleSince >= LEAST_IDLE.toNanos())
        .max(Comparator.comparingLong(it -> now - it.idleSince));
  }
}
