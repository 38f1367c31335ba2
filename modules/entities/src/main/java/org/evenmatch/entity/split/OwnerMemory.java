package org.evenmatch.entity.split;

import org.evenmatch.base.HeapTooSmall;
import org.evenmatch.task.TaskContext;

/** An owner holds all members of its components, so it refuses them before they fill its heap. */
final class OwnerMemory {
  /** What a member takes beside its id, while it is sorted and later in an {@link EntityJoiner}. */
  private static final int MEMBER_BYTES = 80;

  /** What a conflict class takes in the joiner's sets and in their groups, beside its record. */
  static final int CLASS_BYTES = 56;

  private OwnerMemory() {}

  static long bytes(int members, long moreBytes) {
    return (long) MEMBER_BYTES * members + moreBytes;
  }

  static boolean fits(int members, long moreBytes) {
    return bytes(members, moreBytes) <= limit();
  }

  /** Partitions, sorting and the rest of the node need the other half. */
  private static long limit() {
    return Runtime.getRuntime().maxMemory() / 2;
  }

  /** Announces so many members, and the bytes of their ids and of whatever else they bring. */
  static void reserve(TaskContext context, int members, long moreBytes) {
    if (!fits(members, moreBytes)) {
      throw new HeapTooSmall(
          ("the rules under 'entities' cannot be applied to %,d or more connected records in the %,d MiB"
                  + " that a node has for them: give the nodes more with --memory, or raise"
                  + " --min-score so that fewer records are connected")
              .formatted(members, limit() >> 20));
    }
    context.needs(bytes(members, moreBytes));
  }
}
