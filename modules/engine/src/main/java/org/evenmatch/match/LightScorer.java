package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockReader;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.EarlierKeys;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.MembersBuilder;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileSink;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Scores whole blocks: the small ones many at a time, and each larger one as a single tile. */
final class LightScorer implements BlockReader.Listener {
  /** About the size from which blocks are tiles, for estimates. */
  static final int TILE_SIZE = 24;

  /** Small blocks are decoded and scored in batches that leave the code's tables in the cache. */
  private static final int BATCH_MEMBERS = 232;

  private static final int BATCH_BYTES = 256 << 10;

  // A page is made of many batches.
  private static final int PAGE_MEMBERS = 8192;
  private static final int PAGE_ID_BYTES = 1 << 20;
  private static final int PAGE_PLACES = 1 << 15;

  private final TaskContext context;
  private final int tileSize;
  private final Scorer scorer;
  private final ResultWriter result;
  private final TileScorer tiles;
  private final Predicate<Block> wanted;
  private final MembersBuilder builder;
  private final List<Block> batch = new ArrayList<>();
  private final long[] owned = new long[SizeClass.SMALL];
  private final int[] left =
      new int[(BATCH_MEMBERS + LightCosts.MOST_TILE_SIZE) * LightCosts.MOST_TILE_SIZE / 2];
  private final int[] right = new int[left.length];
  private final int[] placeOf = new int[left.length];
  private final long[] outcomes = new long[left.length];
  private final long[] places = new long[PAGE_PLACES + left.length];
  private final ColumnBuilder pageIds = new ColumnBuilder();
  private final ByteWriter pageSizes = new ByteWriter();
  private int pagePlaces;
  private long batchDigest;
  private BlockTotals totals = BlockTotals.ZERO;

  LightScorer(TaskContext context, FileSink sink, ScoreModel model, Predicate<Block> wanted) {
    this.context = context;
    this.tileSize = LightCosts.of(model).tileSize();
    this.scorer = Scorers.create(model, context.memory());
    this.result =
        new ResultWriter(
            sink, new Outcomes(model), RunJob.of(context).threshold(), context.memory());
    this.tiles = new TileScorer(context, scorer, result);
    this.wanted = wanted;
    this.builder = new MembersBuilder(context);
  }

  @Override
  public @Nullable MembersBuilder begin(Block block) {
    if (!wanted.test(block)) {
      return null;
    }
    if (block.size() >= tileSize) {
      scoreBatch();
      endPage();
    }
    return builder;
  }

  @Override
  public void end(Block block) {
    if (block.size() >= tileSize) {
      scoreAsTile(block);
      return;
    }
    batch.add(block);
    batchDigest += builder.takeDigest(block.keyLow());
    if (builder.size() >= BATCH_MEMBERS || builder.bytes() >= BATCH_BYTES) {
      scoreBatch();
      if (pageIds.rows() >= PAGE_MEMBERS
          || pagePlaces >= PAGE_PLACES
          || pageIds.byteSize() >= PAGE_ID_BYTES) {
        endPage();
      }
    }
  }

  MatchSummary finish() {
    scoreBatch();
    endPage();
    return new MatchSummary(result.finish(), totals);
  }

  private void scoreAsTile(Block block) {
    Members members = builder.build();
    Members ranked = members.select(members.rankOrder(scorer), 0, block.size());
    long scored = tiles.within(TileScorer.Side.of(ranked, scorer));
    totals = totals.plus(block.totals(builder.takeDigest(block.keyLow()), scored));
    builder.clear();
  }

  private void scoreBatch() {
    if (batch.isEmpty()) {
      return;
    }
    Members members = builder.build();
    int pairs = 0;
    int first = 0;
    int place = pagePlaces;
    for (Block block : batch) {
      int size = block.size();
      pageSizes.writeByte(size);
      pairs = listPairs(members.earlierKeys(), first, size, place, pairs);
      first += size;
      place += size * (size - 1) / 2;
    }
    scorer.scorePairs(members.fields(), left, right, pairs, outcomes);
    Arrays.fill(places, pagePlaces, place, Scorer.SKIPPED);
    for (int pair = 0; pair < pairs; pair++) {
      places[placeOf[pair]] = outcomes[pair];
    }
    pageIds.addAll(members.ids());
    context.progress(pairs);
    totals =
        totals.plus(new BlockTotals(batch.size(), first, batchDigest, place - pagePlaces, pairs));
    pagePlaces = place;
    batch.clear();
    batchDigest = 0;
    builder.clear();
  }

  private void endPage() {
    if (pagePlaces > 0) {
      PageShape shape =
          new PageShape.Triangles(
              result.members(List.of(pageIds.build())), Compression.compress(pageSizes));
      result.page(shape, CodePage.of(places, pagePlaces));
      pageIds.clear();
      pageSizes.truncate(0);
      pagePlaces = 0;
    }
  }

  /** Lists a block's owned pairs after the {@code listed} ones, and returns the new count. */
  private int listPairs(EarlierKeys earlierKeys, int first, int size, int firstPlace, int listed) {
    earlierKeys.smallPairs(first, first + size, owned);
    int pair = listed;
    int rowPlace = firstPlace;
    for (int row = 0; row < size; row++) {
      for (long others = owned[row]; others != 0; others &= others - 1) {
        int column = Long.numberOfTrailingZeros(others);
        left[pair] = first + row;
        right[pair] = first + column;
        placeOf[pair++] = rowPlace + column - row - 1;
      }
      rowPlace += size - row - 1;
    }
    return pair;
  }
}
