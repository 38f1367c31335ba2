package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Measures a shard's largest blocks in a pass of their own. Columns that grew to a giant's size
 * would take up to two and a half times its room.
 */
final class Giants implements BlockReader.Listener, BlockReader.Target {
  private static final int FIRST_CLASS = SizeClass.of(1 << 15);
  private static final int PIECE_BYTES = 1 << 18;

  /** A member's share of columns and of sorting them, beside its text. */
  private static final int HEAP_A_VALUE = 16;

  /** The values and bytes of the ids, and then of each field. */
  private record Sizes(int[] values, int[] bytes) {}

  private final TaskContext context;
  private final int columns;
  private final MembersBuilder piece;
  private final Map<Block, Sizes> measured = new HashMap<>();
  private Sizes sizes = new Sizes(new int[0], new int[0]);

  private Giants(TaskContext context, ScoreModel model) {
    this.context = context;
    this.columns = 1 + model.fields().size();
    this.piece = new MembersBuilder(model);
  }

  static Giants measure(TaskContext context, ScoreModel model) {
    Giants giants = new Giants(context, model);
    BlockReader.read(context, FIRST_CLASS, SizeClass.COUNT, giants);
    return giants;
  }

  /** A builder that is just large enough, if the block is a giant. */
  Optional<MembersBuilder> builderFor(Block block) {
    Sizes known = measured.get(block);
    if (known == null) {
      return Optional.empty();
    }
    context.needs(
        HEAP_A_VALUE * IntStream.of(known.values).asLongStream().sum()
            + 2 * IntStream.of(known.bytes).asLongStream().sum());
    ColumnBuilder[] all = new ColumnBuilder[columns];
    Arrays.setAll(all, c -> new ColumnBuilder(block.size(), known.values[c], known.bytes[c]));
    return Optional.of(new MembersBuilder(all[0], Arrays.copyOfRange(all, 1, columns)));
  }

  @Override
  public BlockReader.@Nullable Target begin(Block block) {
    sizes = new Sizes(new int[columns], new int[columns]);
    return block.owned() == 0 ? null : this;
  }

  @Override
  public void read(ByteReader in) {
    piece.read(in);
    if (piece.bytes() >= PIECE_BYTES) {
      addPiece();
    }
  }

  @Override
  public long bytes() {
    return piece.bytes();
  }

  @Override
  public void end(Block block) {
    addPiece();
    measured.put(block, sizes);
  }

  private void addPiece() {
    Members members = piece.build();
    for (int c = 0; c < columns; c++) {
      Column column = c == 0 ? members.ids() : members.fields()[c - 1];
      sizes.values[c] += column.values();
      sizes.bytes[c] += column.byteSize();
    }
    piece.clear();
  }
}
