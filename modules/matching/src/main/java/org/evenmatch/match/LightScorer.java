package org.evenmatch.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockReader;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.MembersBuilder;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileSink;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Scores whole blocks: the small ones many at a time, and each larger one by itself. */
final class LightScorer implements BlockReader.Listener {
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
  private final ChangeScorer changes;
  private final Predicate<Block> wanted;
  private final MembersBuilder builder;
  private final List<Block> batch = new ArrayList<>();
  private final List<Mix> mixes = new ArrayList<>();

  /** The members of the batch that its page leaves out, and the pairs that it leaves out. */
  private final BitSet unlisted = new BitSet();

  private final IntArrayList gonePairs = new IntArrayList();
  private final long[] owned = new long[SizeClass.SMALL];
  private final int[] left =
      new int[(BATCH_MEMBERS + LightCosts.MOST_TILE_SIZE) * LightCosts.MOST_TILE_SIZE / 2];
  private final int[] right = new int[left.length];
  private final int[] placeOf = new int[left.length];
  private final long[] outcomes = new long[left.length];

  /** The last one is no page's, and takes the pairs that went. */
  private final long[] places = new long[PAGE_PLACES + left.length + 1];

  private final ColumnBuilder pageIds = new ColumnBuilder();
  private final ByteWriter pageSizes = new ByteWriter();
  private int pagePlaces;
  private long batchDigest;
  private BlockTotals totals = BlockTotals.ZERO;

  LightScorer(TaskContext context, FileSink sink, ScoreModel model, Predicate<Block> wanted) {
    this.context = context;
    this.tileSize = LightCosts.of(model).tileSize();
    TileScorer tiles = TileScorer.into(sink, context);
    this.scorer = tiles.scorer();
    this.result = tiles.result();
    this.changes = new ChangeScorer(context, tiles);
    this.wanted = wanted;
    this.builder = new MembersBuilder(context);
  }

  @Override
  public @Nullable MembersBuilder begin(Block block, Mix mix) {
    if (!wanted.test(block)) {
      return null;
    }
    if (standsAlone(block, mix)) {
      scoreBatch();
      endPage();
    }
    return builder;
  }

  @Override
  public void end(Block block, Mix mix) {
    if (standsAlone(block, mix)) {
      scoreAlone(block, mix);
      return;
    }
    batch.add(block);
    mixes.add(mix);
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

  /** Blocks of this size and more are scored as tiles. */
  int tileSize() {
    return tileSize;
  }

  MatchSummary finish() {
    scoreBatch();
    endPage();
    return changes.finish(totals);
  }

  private boolean standsAlone(Block block, Mix mix) {
    return block.size() > SizeClass.SMALL || mix.came() >= tileSize;
  }

  private void scoreAlone(Block block, Mix mix) {
    long scored = changes.block(builder.build(), mix);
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
    long allPairs = 0;
    for (int number = 0; number < batch.size(); number++) {
      int size = batch.get(number).size();
      Mix mix = mixes.get(number);
      int kept = pairs - gonePairs.size();
      members.earlierKeys().smallPairs(first, first + size, mix, owned);
      pairs = listPairs(first, size, mix, place, pairs);
      if (pairs - gonePairs.size() > kept) {
        pageSizes.writeByte(size - mix.went());
        place += (int) BlockTotals.pairsOf(size - mix.went());
        unlisted.set(first + mix.came(), first + mix.changed());
      } else {
        unlisted.set(first, first + size);
      }
      first += size;
      allPairs += BlockTotals.pairsOf(size);
    }
    scorer.scorePairs(members.fields(), left, right, pairs, outcomes);
    Arrays.fill(places, pagePlaces, place, Scorer.SKIPPED);
    for (int pair = 0; pair < pairs; pair++) {
      places[placeOf[pair]] = outcomes[pair];
    }
    gonePairs.forEach(pair -> changes.addGone(outcomes[pair]));
    pageIds.addAll(members.idsWithout(unlisted));
    context.progress(pairs);
    totals = totals.plus(new BlockTotals(batch.size(), first, batchDigest, allPairs, pairs));
    pagePlaces = place;
    batch.clear();
    mixes.clear();
    unlisted.clear();
    gonePairs.clear();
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

  /**
   * Lists the {@link #owned} pairs after the {@code listed} ones, and returns the new count. The
   * block's triangle lacks the members that went.
   */
  private int listPairs(int first, int size, Mix mix, int firstPlace, int listed) {
    int pair = listed;
    int rowPlace = firstPlace;
    for (int row = 0; row < mix.changed(); row++) {
      for (long others = owned[row]; others != 0; others &= others - 1) {
        int column = Long.numberOfTrailingZeros(others);
        left[pair] = first + row;
        right[pair] = first + column;
        if (row < mix.came()) {
          placeOf[pair++] = rowPlace + column - row - 1 - (column < mix.came() ? 0 : mix.went());
        } else {
          gonePairs.add(pair);
          placeOf[pair++] = places.length - 1;
        }
      }
      rowPlace += size - mix.went() - row - 1;
    }
    return pair;
  }
}
