package org.evenmatch.runtime;

import java.lang.ref.SoftReference;

/**
 * Softly held bytes, for work that outgrows its reservation and fills the heap. The collector then
 * frees them, which lets the node's other threads carry on while that work notices and fails.
 */
public final class HeapReserve {
  private static final int BYTES = (int) Math.min(Runtime.getRuntime().maxMemory() / 32, 16 << 20);

  private static HeapReserve current = new HeapReserve(new SoftReference<>(null));

  private final SoftReference<byte[]> bytes;

  HeapReserve(SoftReference<byte[]> bytes) {
    this.bytes = bytes;
  }

  /** The process's reserve, which is made again if it was used. */
  public static synchronized HeapReserve current() {
    if (current.isUsed()) {
      current = new HeapReserve(new SoftReference<>(new byte[BYTES]));
    }
    return current;
  }

  /** Whether the heap has been full since this reserve was made. */
  public boolean isUsed() {
    return bytes.get() == null;
  }
}
