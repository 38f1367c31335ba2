package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.base.Packed;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Counts the owned pairs of a patch of tiles from their members' earlier keys, for a block in which
 * those are too varied for the matrix.
 *
 * @param firstRow the number in its block of the first of the rows' sub-blocks
 */
public record TileCountWork(
    SubBlockFiles rows, int firstRow, SubBlockFiles columns, int firstColumn, Mix mix)
    implements Work<TileCountWork.Summary> {
  /** Two numbers for each tile of sub-blocks that meet: its index, and its owned pairs. */
  public record Summary(long[] tiles) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    SubBlockReads reads = new SubBlockReads(context);
    rows.planHeads(context, reads);
    columns.planHeads(context, reads);
    List<EarlierKeys> left =
        IntStream.range(0, rows.slices().size())
            .mapToObj(row -> rows.earlierKeys(row, context, reads))
            .toList();
    LongArrayList tiles = new LongArrayList();
    for (int column = firstColumn; column < firstColumn + columns.slices().size(); column++) {
      EarlierKeys right = columns.earlierKeys(column - firstColumn, context, reads);
      for (int row = firstRow; row < firstRow + left.size() && row <= column; row++) {
        if (!mix.meet(row, column)) {
          continue;
        }
        tiles.add(OwnedPairs.tileIndex(row, column));
        tiles.add(
            row == column
                ? OwnedPairs.within(right)
                : OwnedPairs.between(left.get(row - firstRow), right));
        context.progress(0);
      }
    }
    return new Summary(tiles.toLongArray());
  }
}
