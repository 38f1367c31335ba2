package org.evenmatch.score.sliced;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Access to planes in a {@link Workspace}. Kernels load and store them in place, since the JIT
 * stops inlining our methods in large ones, and would then put vectors on the heap.
 */
final class Plane {
  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  static final ByteOrder ORDER = ByteOrder.nativeOrder();
  static final int BYTES = INTS.vectorByteSize();
  static final int LANES = 8 * BYTES;
  static final int WORDS = LANES / Long.SIZE;

  /** From the address of one plane to that of the next. */
  static final long STEP = BYTES;

  /** The bytes of a strip, and of a number. */
  static final int STRIP = 8 * BYTES;

  /** The JIT drops its own checks for this constant segment. {@link #at} takes their place. */
  @SuppressWarnings("restricted")
  static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** Changes no address, but shows the JIT that sums of them cannot overflow. */
  private static final long ADDRESS_BITS = (1L << 60) - 1;

  private Plane() {}

  /** The address of an offset. It lies in the workspace whatever the offset, as does its strip. */
  static long at(long base, int offset) {
    assert offset >= 0 && offset < Workspace.BYTES : offset;
    return (base & ADDRESS_BITS) + (offset & (Workspace.BYTES - 1));
  }

  /** The 64 lanes from {@code 64 * word} on. */
  static long word(long base, int plane, int word) {
    return MEMORY.get(ValueLayout.JAVA_LONG_UNALIGNED, at(base, plane + 8 * word));
  }

  /** One lane's value in a number. */
  static int number(long base, int number, int lane) {
    int value = 0;
    for (int bit = 0; bit < 8; bit++) {
      value |= (int) ((word(base, number + bit * BYTES, lane >> 6) >>> lane) & 1) << bit;
    }
    return value;
  }

  static void flip(long base, int plane, int lane) {
    long address = at(base, plane + 8 * (lane >> 6));
    long word = MEMORY.get(ValueLayout.JAVA_LONG_UNALIGNED, address);
    MEMORY.set(ValueLayout.JAVA_LONG_UNALIGNED, address, word ^ 1L << lane);
  }
}
