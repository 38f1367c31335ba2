package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a wide record's entries from the answers to its {@link Probes}, key after key.
 *
 * <p>Two members of a block leave their pair to an earlier key if both bring it along. Two wide
 * records both know the first small block that they share, so that key is enough. Any other member
 * brings all its keys, and the answer lists them. The keys of large blocks always come along. A
 * record stays away from a block whose members are all wide if it has met them all before.
 */
final class WideEntrySelector {
  private static final int NONE = -1;

  /** The key at which the record first met each wide partner. */
  private final Long2IntOpenHashMap metAt = new Long2IntOpenHashMap();

  /** The keys that it has used, by their low halves. A collision only adds a needless key. */
  private final Map<Long, IntArrayList> usedByLow = new HashMap<>();

  private final Set<Key> largeMemberSets = new HashSet<>();
  private final BitSet large = new BitSet();
  private final BitSet used = new BitSet();
  private final long record;

  /** The record's first {@code bigKeys} keys are big ones. */
  WideEntrySelector(long record, int bigKeys) {
    this.record = record;
    metAt.defaultReturnValue(NONE);
    large.set(0, bigKeys);
    used.set(0, bigKeys);
  }

  /** The positions of the keys to bring along to a key's block, or null to stay away. */
  int @Nullable [] earlierKeys(int position, long keyLow, ByteReader answer) {
    int kind = answer.readVarInt();
    int[] earlier =
        kind >= Probes.LARGE ? inLarge(position, kind, answer) : inSmall(position, kind, answer);
    if (earlier != null) {
      used.set(position);
      usedByLow.computeIfAbsent(keyLow, _ -> new IntArrayList(1)).add(position);
    }
    return earlier;
  }

  private int @Nullable [] inLarge(int position, int kind, ByteReader answer) {
    if (kind == Probes.LARGE_AND_WIDE
        && !largeMemberSets.add(new Key(answer.readLong(), answer.readLong()))) {
      return null;
    }
    large.set(position);
    return used.stream().toArray();
  }

  private int @Nullable [] inSmall(int position, int kind, ByteReader answer) {
    IntArrayList earlier = new IntArrayList();
    boolean meetsSomeone = kind == Probes.WITH_OTHERS;
    for (int left = answer.readVarInt(); left > 0; left--) {
      long partner = answer.readVar();
      if (partner != record) {
        int met = metAt.putIfAbsent(partner, position);
        if (met == NONE) {
          meetsSomeone = true;
        } else {
          earlier.add(met);
        }
      }
    }
    if (!meetsSomeone) {
      return null;
    }
    while (answer.hasMore()) {
      earlier.addAll(usedByLow.getOrDefault(answer.readLong(), IntArrayList.of()));
    }
    return IntStream.concat(large.stream(), earlier.intStream()).distinct().toArray();
  }
}
