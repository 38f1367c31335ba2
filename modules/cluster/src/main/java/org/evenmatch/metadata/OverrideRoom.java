package org.evenmatch.metadata;

import java.nio.charset.StandardCharsets;
import org.evenmatch.dataset.override.Decision;

/** The share of a node's heap that overrides may take. */
public final class OverrideRoom {
  private static final long LEAST_BYTES = 16 << 20;
  private static final long MOST_BYTES = 256 << 20;
  private static final int HEAP_SHARE = 16;

  /** About what a decision and each of its ids take on the heap, beside their text. */
  private static final int DECISION_BYTES = 150;

  private static final int ID_BYTES = 120;

  private OverrideRoom() {}

  /** Throws unless nodes with this heap can keep decisions of so many {@link #bytes}. */
  public static void require(long wanted, long heap) {
    long most = Math.clamp(heap / HEAP_SHARE, LEAST_BYTES, MOST_BYTES);
    if (wanted > most) {
      throw Refusals.full(
          ("has %,d MiB for overrides, and they are full. Forget some overrides, or drop the jobs"
                  + " that still hold forgotten ones")
              .formatted(most >> 20));
    }
  }

  /** About what a decision takes on the heap. */
  public static long bytes(Decision decision) {
    return DECISION_BYTES
        + utf8Bytes(decision.note().by() + decision.note().reason())
        + decision.ids().mapToLong(id -> ID_BYTES + utf8Bytes(id)).sum();
  }

  private static long utf8Bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }
}
