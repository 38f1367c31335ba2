package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.score.RowBits;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;

/**
 * Offers the matches that {@link MatchWriter} wrote to a joiner, by falling score and then by ids.
 * They stream through from the disk, and the heap holds one row of them.
 */
final class MatchRows {
  private static final int MAX_OFFERED_WORDS = 1 << 20;

  /** What an entry of {@link #offered} takes beside its bitmap. */
  private static final int ENTRY_WORDS = 6;

  private final EntityJob job;
  private final EntityJoiner joiner;
  private final Dictionary headerBytes = new Dictionary(64);
  private final List<int[]> headers = new ArrayList<>();
  private int header;

  /**
   * For each header, the places that were found to be in a {@link EntityJoiner#isFull full} entity.
   */
  private final List<long[]> inFull = new ArrayList<>();

  /**
   * By entity and header, the places that the entity has been offered. A match that was offered
   * once can never join anything again, so most words of a dense component are skipped whole.
   */
  private final Long2ObjectOpenHashMap<long[]> offered = new Long2ObjectOpenHashMap<>();

  private int offeredWords;

  /** The open row's rank and member, and the rivalries of the entities that it may still join. */
  private long rank;

  private int rowMember;

  private final IntArrayList candidates = new IntArrayList();

  /** For each of those rivalries its first member in the row, and otherwise 0. */
  private final int[] firstMatch;

  private final BitSet ordered = new BitSet();

  MatchRows(EntityJob job, EntityJoiner joiner) {
    this.job = job;
    this.joiner = joiner;
    this.firstMatch = new int[joiner.rivalries()];
  }

  void offerAll(TaskContext context, TaskContext.Partitions input, int partition) {
    ByteWriter record = new ByteWriter();
    try (SortedRecords sorted = new SortedRecords(context)) {
      MatchReader.forEachRow(
          input,
          partition,
          this::readHeader,
          (member, outcome, in) -> {
            if (job.isMatch(outcome)) {
              record.truncate(0);
              record.writeVar(header);
              record.write(in.array(), in.position(), in.end() - in.position());
              sorted.add(rank(outcome), member, record.array(), 0, record.size());
            }
          });
      sorted.forEachByBoth(this::add);
    }
    offerRow();
  }

  /** A number that rises as the score falls. Equal scores get the same. */
  private long rank(long outcome) {
    // Subtracting from 0.0 gives the same for -0.0 and 0.0.
    long bits = Double.doubleToLongBits(0.0 - job.outcomes().score(outcome));
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  private void readHeader(ByteReader in) {
    header = headerBytes.add(in.array(), in.position(), in.end());
    if (header == headers.size()) {
      IntArrayList members = MatchReader.members(in, new IntArrayList());
      headers.add(members.toIntArray());
      inFull.add(new long[Math.ceilDiv(members.size(), Long.SIZE)]);
    }
  }

  private void add(long nextRank, long member, ByteReader in) {
    if (nextRank != rank || member != rowMember) {
      offerRow();
      rank = nextRank;
      rowMember = (int) member;
    }
    int headerNumber = in.readVarInt();
    int entity = joiner.entityOf(rowMember);
    if (joiner.isFull(entity)) {
      return;
    }
    int form = in.readByte();
    if (form == MatchWriter.LIST) {
      while (in.hasMore()) {
        consider(entity, in.readVarInt());
      }
      return;
    }
    int[] members = headers.get(headerNumber);
    long[] old = offered(entity, headerNumber);
    long[] full = inFull.get(headerNumber);
    if (form == MatchWriter.BITMAP) {
      for (int word = 0; word < old.length; word++) {
        considerNew(entity, members, word, in.readLong() & ~full[word], old, full);
      }
    }
    for (int place = 0; in.hasMore(); ) {
      place += in.readVarInt();
      considerNew(entity, members, place >>> 6, (1L << place) & ~full[place >>> 6], old, full);
    }
  }

  private void considerNew(
      int entity, int[] members, int word, long matches, long[] old, long[] full) {
    long bits = matches & ~old[word];
    for (old[word] |= bits; bits != 0; bits &= bits - 1) {
      int other = members[RowBits.column(word, bits)];
      if (joiner.isFull(joiner.entityOf(other))) {
        full[word] |= Long.lowestOneBit(bits);
      } else {
        consider(entity, other);
      }
    }
  }

  private long[] offered(int entity, int headerNumber) {
    long entry = (long) entity << Integer.SIZE | headerNumber;
    long[] places = offered.get(entry);
    if (places == null) {
      if (offeredWords > MAX_OFFERED_WORDS) {
        offered.clear();
        offeredWords = 0;
      }
      places = new long[Math.ceilDiv(headers.get(headerNumber).length, Long.SIZE)];
      offered.put(entry, places);
      offeredWords += places.length + ENTRY_WORDS;
    }
    return places;
  }

  /**
   * Of a row's matches within one {@link EntityJoiner#rivalry}, only the first in id order counts.
   */
  private void consider(int entity, int other) {
    int otherEntity = joiner.entityOf(other);
    if (joiner.mayJoin(entity, otherEntity)) {
      int rivalry = joiner.rivalry(otherEntity);
      int first = firstMatch[rivalry];
      if (first == 0) {
        candidates.add(rivalry);
      }
      firstMatch[rivalry] = first == 0 ? other : Math.min(first, other);
    }
  }

  private void offerRow() {
    int member = rowMember;
    int[] others = candidates.elements();
    int count = candidates.size();
    int last = member;
    for (int i = 0; i < count; i++) {
      int rivalry = others[i];
      others[i] = firstMatch[rivalry];
      firstMatch[rivalry] = 0;
      last = Math.max(last, others[i]);
    }
    if ((long) count * Long.SIZE < last - member) {
      Arrays.sort(others, 0, count);
    } else {
      sortDense(others, count, member);
    }
    for (int i = 0; i < count && !joiner.isFull(joiner.entityOf(member)); i++) {
      joiner.offer(member, others[i]);
    }
    candidates.clear();
  }

  /** Sorts distinct numbers above a floor in linear time. */
  private void sortDense(int[] numbers, int count, int floor) {
    for (int i = 0; i < count; i++) {
      ordered.set(numbers[i] - floor);
    }
    for (int i = 0, bit = -1; i < count; i++) {
      bit = ordered.nextSetBit(bit + 1);
      numbers[i] = floor + bit;
    }
    ordered.clear();
  }
}
