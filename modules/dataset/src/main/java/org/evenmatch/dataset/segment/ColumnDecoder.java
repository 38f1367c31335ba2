package org.evenmatch.dataset.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.record.CitedColumn;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** Decodes the same rows of a segment's columns, of which the cited ones share one pass. */
final class ColumnDecoder {
  private final int rows;
  private final BitSet needed;
  private final int @Nullable [] some;
  private final Consumer<List<CitedColumn>> heads;
  private final ByteWriter buffer = new ByteWriter();
  private final List<CitedColumn> cited = new ArrayList<>();
  private final List<Supplier<Column>> columns = new ArrayList<>();

  /**
   * Starts on a segment of so many rows.
   *
   * @param some the needed rows in the wanted order, or null for all
   * @param heads gives columns the pages of the originals
   */
  ColumnDecoder(int rows, BitSet needed, int @Nullable [] some, Consumer<List<CitedColumn>> heads) {
    this.rows = rows;
    this.needed = needed;
    this.some = some;
    this.heads = heads;
  }

  void add(byte[] stored, int offset, int length) {
    if (CitedColumn.startsAt(stored, offset)) {
      CitedColumn column =
          new CitedColumn(new ByteReader(stored, offset, length), rows, needed.cardinality());
      cited.add(column);
      columns.add(() -> inOrder(column.build()));
    } else {
      Column column = pick(Compression.decompress(stored, offset, length, buffer));
      columns.add(() -> column);
    }
  }

  private Column pick(ByteReader in) {
    if (some == null) {
      return Column.readFrom(in);
    }
    return RowPicker.suits(some, rows)
        ? RowPicker.read(in, some)
        : Column.readFrom(in).select(some, 0, some.length);
  }

  private Column inOrder(Column rising) {
    if (some == null || RowPicker.rises(some)) {
      return rising;
    }
    int[] held = needed.stream().toArray();
    int[] places = Arrays.stream(some).map(row -> Arrays.binarySearch(held, row)).toArray();
    return rising.select(places, 0, places.length);
  }

  /** The columns in the order in which they were added. */
  List<Column> finish() {
    if (!cited.isEmpty()) {
      heads.accept(cited);
    }
    return columns.stream().map(Supplier::get).toList();
  }
}
