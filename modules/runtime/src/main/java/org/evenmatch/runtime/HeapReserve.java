package org.evenmatch.runtime;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Softly held bytes, for work that outgrows its reservation and fills the heap. The collector then
 * frees them, which lets the node's other threads carry on while that work notices and fails.
 */
public final class HeapReserve {
  private static final int BYTES = (int) Math.min(Runtime.getRuntime().maxMemory() / 32, 16 << 20);

  private static final ReferenceQueue<byte[]> FREED = new ReferenceQueue<>();
  private static final Set<Runnable> WATCHERS = ConcurrentHashMap.newKeySet();

  static {
    Thread.ofPlatform().name("heap-reserve").daemon().start(HeapReserve::tellWatchers);
  }

  private static HeapReserve current = new HeapReserve(new SoftReference<>(null));

  private final SoftReference<byte[]> bytes;

  HeapReserve(SoftReference<byte[]> bytes) {
    this.bytes = bytes;
  }

  /** The process's reserve, which is made again if it was used. */
  public static synchronized HeapReserve current() {
    if (current.isUsed()) {
      current = new HeapReserve(new SoftReference<>(new byte[BYTES], FREED));
    }
    return current;
  }

  /** Gives up the reserve as a full heap would, so that the work which watches it fails. */
  public static synchronized void use() {
    current.bytes.enqueue();
  }

  /** Runs the watcher as soon as a reserve is used, since work can fill one in milliseconds. */
  public static void watch(Runnable watcher) {
    WATCHERS.add(watcher);
  }

  public static void unwatch(Runnable watcher) {
    WATCHERS.remove(watcher);
  }

  private static void tellWatchers() {
    while (true) {
      try {
        FREED.remove();
        WATCHERS.forEach(Runnable::run);
      } catch (OutOfMemoryError _) {
        // The others learn of it at their next check.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** Whether the heap has been full since this reserve was made. */
  public boolean isUsed() {
    return bytes.get() == null;
  }
}
