package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.score.RowBits;
import org.evenmatch.task.TaskContext;

/** Reads what {@link MatchWriter} wrote. */
final class MatchReader {
  private MatchReader() {}

  /** Takes a row, whose bytes may refer to the last header. */
  interface RowVisitor {
    void accept(int member, long outcome, ByteReader bytes);
  }

  /** Takes a row with its later members. The list is used again. */
  interface PairsVisitor {
    void accept(int member, long outcome, IntArrayList others);
  }

  static void forEachRow(
      TaskContext.Partitions input, int partition, Consumer<ByteReader> headers, RowVisitor rows) {
    RecordWriter.readEach(
        input,
        partition,
        in -> {
          Waits.checkInterrupt();
          int member = in.readVarInt() - 1;
          long outcome = member < 0 ? 0 : in.readVar();
          int length = in.readVarInt();
          ByteReader bytes = new ByteReader(in.array(), in.position(), length);
          in.skip(length);
          if (member < 0) {
            headers.accept(bytes);
          } else {
            rows.accept(member, outcome, bytes);
          }
        });
  }

  static void forEachPairs(TaskContext.Partitions input, int partition, PairsVisitor pairs) {
    forEachPairs(input, partition, _ -> true, pairs);
  }

  /** The same for the rows of some members. */
  static void forEachPairs(
      TaskContext.Partitions input, int partition, IntPredicate wanted, PairsVisitor pairs) {
    IntArrayList header = new IntArrayList();
    IntArrayList others = new IntArrayList();
    forEachRow(
        input,
        partition,
        in -> members(in, header),
        (member, outcome, in) -> {
          if (wanted.test(member)) {
            int form = in.readByte();
            pairs.accept(
                member,
                outcome,
                form == MatchWriter.LIST ? members(in, others) : places(form, in, header, others));
          }
        });
  }

  /** Fills a list with the members of a header, or of a row that lists them. */
  static IntArrayList members(ByteReader in, IntArrayList members) {
    members.clear();
    while (in.hasMore()) {
      members.add(in.readVarInt());
    }
    return members;
  }

  private static IntArrayList places(
      int form, ByteReader in, IntArrayList header, IntArrayList members) {
    members.clear();
    for (int word = 0; form == MatchWriter.BITMAP && in.hasMore(); word++) {
      for (long bits = in.readLong(); bits != 0; bits &= bits - 1) {
        members.add(header.getInt(RowBits.column(word, bits)));
      }
    }
    for (int place = 0; in.hasMore(); ) {
      place += in.readVarInt();
      members.add(header.getInt(place));
    }
    return members;
  }
}
