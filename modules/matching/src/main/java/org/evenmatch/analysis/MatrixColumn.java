package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One part's column of the {@link BlockDistributionMatrix}. It goes through the replicated log, so
 * it is packed tightly.
 *
 * <pre>
 * column := cell*
 * cell   := keyGap members extraBytes vote? setCount set*    a setCount of 0 stands for too many
 * vote   := 127 source lead                                 only in a job across sources
 * set    := members keyCount key*                            only sets that have keys
 * </pre>
 *
 * The stored setCount is one more than the sets.
 */
public record MatrixColumn(byte[] encoded) {
  /** A member weighs its bytes, but at least this, for the arrays that hold and sort it. */
  public static final int LEAST_WEIGHT = 128;

  private static final int[] NO_KEYS = {};

  private static final int VOTE = 127;

  /** Receives the cells that have members. */
  interface Cells {
    /** Returns where the cell's members are to be added up by their earlier keys. */
    EarlierKeySets.Builder accept(int key, int members, long weight, @Nullable MajoritySource vote);
  }

  void forEach(Cells cells) {
    ByteReader in = new ByteReader(encoded);
    for (int key = 0; in.hasMore(); ) {
      key += in.readVarInt();
      int members = in.readVarInt();
      long weight = (long) members * LEAST_WEIGHT + in.readVar();
      int count = in.readVarInt();
      MajoritySource vote = null;
      if (count == VOTE) {
        vote = new MajoritySource();
        vote.add(in.readVarInt(), in.readVar());
        count = in.readVarInt();
      }
      readSets(in, count, members, cells.accept(key, members, weight, vote));
    }
  }

  private static void readSets(ByteReader in, int count, int members, EarlierKeySets.Builder sets) {
    if (count == 0) {
      sets.add(null);
      return;
    }
    long left = members;
    for (int set = 1; set < count; set++) {
      long own = in.readVar();
      int[] keys = new int[in.readVarInt()];
      Arrays.setAll(keys, _ -> in.readVarInt());
      sets.add(keys, 0, keys.length, own);
      left -= own;
    }
    if (left > 0) {
      sets.add(NO_KEYS, 0, 0, left);
    }
  }

  /** Counts a part's members. */
  static final class Builder {
    private final int[] members;
    private final long[] extraBytes;
    private final EarlierKeySets.Builder[] sets;
    private final @Nullable MajoritySource[] votes;

    Builder(int keys) {
      votes = new MajoritySource[keys];
      members = new int[keys];
      extraBytes = new long[keys];
      sets =
          Stream.generate(EarlierKeySets.Builder::new)
              .limit(keys)
              .toArray(EarlierKeySets.Builder[]::new);
    }

    void add(int key, int[] earlier, int earlierCount, int bytes) {
      members[key]++;
      extraBytes[key] += Math.max(0, bytes - LEAST_WEIGHT);
      if (earlierCount > 0) {
        sets[key].add(earlier, 0, earlierCount, 1);
      }
    }

    /** Notes a member's source, or -1, in a job across sources. */
    void addSource(int key, int source) {
      MajoritySource vote = Objects.requireNonNullElseGet(votes[key], MajoritySource::new);
      vote.add(source, 1);
      votes[key] = vote;
    }

    int members(int key) {
      return members[key];
    }

    MatrixColumn build() {
      ByteWriter out = new ByteWriter();
      for (int key = 0, last = 0; key < members.length; key++) {
        if (members[key] > 0) {
          out.writeVar(key - last);
          out.writeVar(members[key]);
          out.writeVar(extraBytes[key]);
          MajoritySource vote = votes[key];
          if (vote != null) {
            out.writeVar(VOTE);
            out.writeVar(vote.source());
            out.writeVar(vote.lead());
          }
          write(sets[key].build(), out);
          last = key;
        }
      }
      return new MatrixColumn(out.toArray());
    }

    private static void write(@Nullable EarlierKeySets sets, ByteWriter out) {
      if (sets == null) {
        out.writeVar(0);
        return;
      }
      out.writeVar(sets.groups().size() + 1L);
      for (EarlierKeySets.Group group : sets.groups()) {
        out.writeVar(group.members());
        out.writeVar(group.keys().length);
        Arrays.stream(group.keys()).forEach(out::writeVar);
      }
    }
  }
}
