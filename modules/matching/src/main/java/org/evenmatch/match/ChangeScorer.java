package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.EarlierKeys;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.analysis.PreparedMembers;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.result.WrittenFiles;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Scores a block's changed members against others. Pairs with a version that came go into the
 * task's result, and those with a version that went are only counted.
 */
final class ChangeScorer {
  /** Members of one kind. */
  record Group(ChangeKind kind, Members members) {
    Group withPlainLists() {
      return new Group(kind, members.withPlainLists());
    }
  }

  /** A rectangle that is scored pair by pair has pages of about so many places. */
  private static final int PAGE_PLACES = 1 << 16;

  /** With fewer pairs for each column, ranking the columns costs more than it saves. */
  private static final long RANKED_FROM = 256;

  private static final int LOGGED_BYTES = 4096;

  private final TaskContext context;
  private final TileScorer tiles;
  private final Scorer scorer;
  private final LightCosts costs;
  private final Histogram gone;

  ChangeScorer(TaskContext context, TileScorer tiles) {
    ScoreModel model = RunJob.of(context).model();
    this.context = context;
    this.tiles = tiles;
    this.scorer = tiles.scorer();
    this.costs = LightCosts.of(model);
    this.gone = new Histogram(new Outcomes(model));
  }

  /** Scores the owned pairs of a whole block, and returns their number. */
  long block(Members members, Mix mix) {
    if (mix.came() == members.size()) {
      return tiles.within(side(members));
    }
    Group came = new Group(ChangeKind.CAME, members.range(0, mix.came()));
    Group went = new Group(ChangeKind.WENT, members.range(mix.came(), mix.changed()));
    Group others = new Group(ChangeKind.UNCHANGED, members.range(mix.changed(), members.size()));
    return within(came) + within(went) + between(List.of(came, went), others);
  }

  /** Scores the owned pairs among changed members, and returns their number. */
  long within(Group changed) {
    long pairs = OwnedPairs.within(changed.members.earlierKeys());
    if (pairs == 0) {
      return 0;
    }
    if (2 * pairs < (long) changed.members.size() * costs.tileSize()) {
      Group plain = changed.withPlainLists();
      return new Listing(List.of(plain), plain.members, true).score();
    }
    TileScorer.Side side = side(changed.members);
    return tile(changed.kind, side, side);
  }

  /** Scores the owned pairs of changed members with others, and returns their number. */
  long between(List<Group> changed, Group others) {
    List<Group> paired = new ArrayList<>();
    long pairs = 0;
    long members = others.members.size();
    for (Group group : changed) {
      long own = OwnedPairs.between(group.members.earlierKeys(), others.members.earlierKeys());
      if (own > 0) {
        paired.add(group);
        pairs += own;
        members += group.members.size();
      }
    }
    if (pairs == 0) {
      return 0;
    }
    if (!costs.repayTile(pairs, members)) {
      return list(paired.stream().map(Group::withPlainLists).toList(), others.members);
    }
    TileScorer.Side columns =
        pairs >= RANKED_FROM * others.members.size()
            ? side(others.members)
            : TileScorer.Side.of(others.members, scorer);
    return paired.stream().mapToLong(group -> tile(group.kind, side(group.members), columns)).sum();
  }

  /** A stored sub-block as columns, which this worker keeps prepared for later rounds. */
  TileScorer.Side stored(SubBlockFiles subBlocks, int subBlock, FileSource files) {
    PreparedMembers members = PreparedMembers.of(context, subBlocks, subBlock, files);
    return new TileScorer.Side(
        members.ids(),
        members.earlierKeys(RunJob.sources(context)),
        members.rows(),
        BitSet.valueOf(subBlocks.gone().get(subBlock)).toLongArray());
  }

  /** Unpacks only as many columns at a time as fit. */
  private long list(List<Group> rows, Members columns) {
    int size = columns.size();
    if (size > 1 && columns.packedAway() > context.memory() / 16) {
      return list(rows, columns.range(0, size / 2)) + list(rows, columns.range(size / 2, size));
    }
    return new Listing(rows, columns.withPlainLists(), false).score();
  }

  /** Counts a pair with a version that went. */
  void addGone(long outcome) {
    gone.add(outcome, 1);
  }

  MatchSummary finish(BlockTotals blocks) {
    WrittenFiles written = tiles.result().finish();
    byte[] encoded = gone.encode();
    if (encoded.length <= LOGGED_BYTES) {
      return new MatchSummary(written, blocks, gone.pairs(), encoded);
    }
    context.sink().save(encoded, encoded.length);
    return new MatchSummary(written, blocks, gone.pairs(), null);
  }

  TileScorer.Side side(Members members) {
    return TileScorer.Side.of(members.ranked(scorer), scorer);
  }

  /** Scores the owned pairs of changed rows with some columns, and returns their number. */
  long tile(ChangeKind kind, TileScorer.Side rows, TileScorer.Side columns) {
    return kind == ChangeKind.WENT
        ? tiles.count(rows, columns, gone)
        : tiles.between(rows, columns);
  }

  /** Scores some groups of rows against the same columns pair by pair, which needs no index. */
  private final class Listing {
    private final List<Group> groups;
    private final Members columns;
    private final boolean diagonal;

    /** The rows, and after them the columns unless those are the rows. */
    private final Members all;

    private final int rows;
    private final Scorer.@Nullable Exclusions exclusions;

    Listing(List<Group> groups, Members columns, boolean diagonal) {
      this.groups = groups;
      this.columns = columns;
      this.diagonal = diagonal;
      List<Members> lists = new ArrayList<>(groups.stream().map(Group::members).toList());
      EarlierKeys rowKeys =
          EarlierKeys.concatenate(lists.stream().map(Members::earlierKeys).toList());
      lists.add(columns);
      all = diagonal ? columns : Members.concatenate(lists);
      rows = rowKeys.rows();
      exclusions = columns.earlierKeys().exclusions(rowKeys);
    }

    long score() {
      context.needs(3 * all.heapBytes());
      int width = Math.max(1, PAGE_PLACES / rows);
      long pairs = 0;
      for (int first = 0; first < columns.size(); first += width) {
        int count = Math.min(width, columns.size() - first);
        long[] places = new long[rows * count];
        int scored = fill(places, first, count);
        if (scored > 0) {
          write(places, first, count);
        }
        context.progress(scored);
        pairs += scored;
      }
      return pairs;
    }

    /** Scores so many columns, each with all rows in turn so that it is prepared once. */
    private int fill(long[] places, int first, int count) {
      int[] left = new int[places.length];
      int[] right = new int[places.length];
      long[] excluded = new long[Math.ceilDiv(rows, Long.SIZE)];
      int shift = diagonal ? 0 : rows;
      int pairs = 0;
      for (int column = first; column < first + count; column++) {
        if (exclusions != null) {
          Arrays.fill(excluded, 0);
          exclusions.mark(column, excluded);
        }
        for (int row = 0; row < (diagonal ? column : rows); row++) {
          if ((excluded[row >> 6] & 1L << row) == 0) {
            left[pairs] = row;
            right[pairs++] = shift + column;
          }
        }
      }
      long[] outcomes = new long[pairs];
      scorer.scorePairs(all.fields(), left, right, pairs, outcomes);
      Arrays.fill(places, Scorer.SKIPPED);
      for (int pair = 0; pair < pairs; pair++) {
        places[left[pair] * count + right[pair] - shift - first] = outcomes[pair];
      }
      return pairs;
    }

    private void write(long[] places, int first, int count) {
      Column ids = columns.ids().select(IntStream.range(first, first + count).toArray(), 0, count);
      int from = 0;
      for (Group group : groups) {
        long[] own = Arrays.copyOfRange(places, from, from + group.members.size() * count);
        from += own.length;
        if (group.kind == ChangeKind.WENT) {
          Arrays.stream(own).forEach(ChangeScorer.this::addGone);
        } else {
          ResultWriter.Corner corner = tiles.result().tile(group.members.ids(), ids);
          tiles
              .result()
              .page(
                  new PageShape.Rectangle(corner.row(), corner.column(), count),
                  CodePage.of(own, own.length));
        }
      }
    }
  }
}
