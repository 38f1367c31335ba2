package org.evenmatch.entity.repair;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.split.Marks;
import org.evenmatch.entity.stored.KeyProbes;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.table.TableLayout;

/** A job's decisions under the ids that they name, so that a repair reads only its own. */
public final class DecisionTable {
  private static final long WRITER_MEMORY = 64 << 20;

  /**
   * One decision of a record.
   *
   * @param mark see {@link Marks#side}
   * @param partner the other record of a decision that joins, and otherwise empty
   */
  record Entry(int mark, boolean wholeEntities, ByteSlice partner) {
    boolean joins() {
      return !partner.isEmpty();
    }

    KeyedRow row(String id) {
      ByteWriter value = new ByteWriter(32);
      value.writeVar(mark);
      value.writeByte(wholeEntities ? 1 : 0);
      partner.write(value);
      return new KeyedRow(ByteSlice.of(id), ByteSlice.of(value));
    }
  }

  private DecisionTable() {}

  /** Saves decisions, which come oldest first. Without any there is no file. */
  public static SortedTable save(FileSource files, FileSink sink, List<Decision> decisions) {
    List<KeyedRow> rows = new ArrayList<>();
    for (int number = 0; number < decisions.size(); number++) {
      Decision decision = decisions.get(number);
      for (boolean right : List.of(false, true)) {
        List<String> others = right ? decision.left() : decision.right();
        Entry entry =
            new Entry(
                Marks.side(number, right),
                decision.note().kind() == Decision.Kind.TOGETHER,
                decision.joins() ? ByteSlice.of(others.getFirst()) : ByteSlice.EMPTY);
        (right ? decision.right() : decision.left()).forEach(id -> rows.add(entry.row(id)));
      }
    }
    SortedTableWriter table = new SortedTableWriter(files, sink, WRITER_MEMORY, TableLayout.PLAIN);
    rows.stream().sorted().forEach(table::add);
    return table.table();
  }

  /** The ids of each decision that only one of two jobs has, or that joins in another turn. */
  public static List<List<String>> differences(List<Decision> ours, List<Decision> theirs) {
    Set<Decision> own = new HashSet<>(ours);
    Set<Decision> other = new HashSet<>(theirs);
    List<Decision> turns = joinsAmong(ours, other);
    List<Decision> otherTurns = joinsAmong(theirs, own);
    return Stream.concat(
            Stream.concat(ours.stream(), theirs.stream())
                .filter(decision -> own.contains(decision) != other.contains(decision)),
            IntStream.range(0, turns.size())
                .filter(turn -> !turns.get(turn).equals(otherTurns.get(turn)))
                .mapToObj(turns::get))
        .map(decision -> decision.ids().toList())
        .toList();
  }

  private static List<Decision> joinsAmong(List<Decision> decisions, Set<Decision> some) {
    return decisions.stream()
        .filter(each -> each.note().kind() == Decision.Kind.TOGETHER && some.contains(each))
        .distinct()
        .toList();
  }

  /** Gives each decision of some ids. */
  static void find(
      FileSource files,
      SortedTable table,
      Collection<ByteSlice> ids,
      BiConsumer<ByteSlice, Entry> found) {
    if (!table.pieces().isEmpty()) {
      KeyProbes.find(files, LayeredTable.of(table), ids)
          .forEach(
              row -> {
                ByteReader in = row.value().reader();
                found.accept(
                    row.key(), new Entry(in.readVarInt(), in.readByte() == 1, ByteSlice.read(in)));
              });
    }
  }
}
