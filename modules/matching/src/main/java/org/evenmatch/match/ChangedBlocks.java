package org.evenmatch.match;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.EarlierKeySets;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.job.JobSpec;
import org.evenmatch.plan.BlockCuts;
import org.evenmatch.plan.Granularity;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * Splits the big blocks of a change round. The members that came, those that went and the unchanged
 * ones each have sub-blocks of their own. The unchanged members of a block that the parent has
 * stored are not gathered again.
 */
final class ChangedBlocks implements BlockSplitter {
  /**
   * A tile has at most this fraction of a worker's pairs. More tiles prepare a member more often.
   */
  private static final int TILES_PER_WORKER = 4;

  /** A block's changed members of one kind are cut into about so many sub-blocks at most. */
  private static final int MOST_SUB_BLOCKS = 128;

  /** Each thread gets a task of tiles, unless that would not repay its file. */
  private static final double LEAST_TASK_NANOS = 5e7;

  /** One block's rows of the matrix, and what the parent has stored of it. */
  private record Touched(
      Key key, Map<ChangeKind, BlockDistributionMatrix.Row> rows, @Nullable StoredBlock stored) {
    int size(ChangeKind kind) {
      BlockDistributionMatrix.Row row = rows.get(kind);
      return row == null ? 0 : row.size();
    }

    @Nullable EarlierKeySets sets(ChangeKind kind) {
      BlockDistributionMatrix.Row row = rows.get(kind);
      return row == null ? new EarlierKeySets(List.of()) : row.sets();
    }

    /** Exact if all members have sets, and those that went have left {@code unchanged}. */
    long ownedAtMost(@Nullable StoredBlock unchanged) {
      long pairs = 0;
      for (ChangeKind kind : List.of(ChangeKind.CAME, ChangeKind.WENT)) {
        BlockDistributionMatrix.Row row = rows.get(kind);
        if (row != null) {
          pairs += row.ownedAtMost();
          pairs += row.ownedAtMostWith(size(ChangeKind.UNCHANGED), sets(ChangeKind.UNCHANGED));
          for (SubBlock others : unchanged == null ? List.<SubBlock>of() : unchanged.subBlocks()) {
            pairs += row.ownedAtMostWith(others.size(), others.sets());
          }
        }
      }
      return pairs;
    }
  }

  private final FlowContext flow;
  private final AnalysisRound round;
  private final PlanResources resources;
  private final Map<Key, Touched> touched = new LinkedHashMap<>();
  private final Granularity granularity;
  private final long thinSide;
  private final int mostSubBlocks;
  private final Gathering gathering;

  /** Starts gathering. */
  ChangedBlocks(
      FlowContext flow,
      AnalysisRound round,
      PlanResources resources,
      JobSpec job,
      PassInput input) {
    Map<Key, StoredBlock> stored = input.stored();
    this.flow = flow;
    this.round = round;
    this.resources = resources;
    List<BlockDistributionMatrix.Row> rows = round.matrix().rows();
    for (BlockDistributionMatrix.Row row : rows) {
      touched
          .computeIfAbsent(
              row.key(), key -> new Touched(key, new EnumMap<>(ChangeKind.class), stored.get(key)))
          .rows
          .put(round.layout().kindOf(row.number()), row);
    }
    long pairs =
        touched.values().stream().mapToLong(block -> block.ownedAtMost(block.stored)).sum();
    LightCosts costs = LightCosts.of(job.model());
    long members =
        touched.values().stream()
            .mapToLong(block -> block.stored == null ? 0 : block.stored.size())
            .sum();
    double nanos = members * costs.keptMemberNanos() + costs.nanos(0, 0, pairs);
    granularity =
        resources
            .granularity(pairs, rows.stream().filter(this::needsRuns).toList())
            .within(Math.max(LEAST_TASK_NANOS, nanos / resources.threads()));
    int wideSide =
        stored.values().stream()
            .filter(block -> touched.containsKey(block.key()))
            .flatMap(block -> block.subBlocks().stream())
            .mapToInt(SubBlock::size)
            .reduce(granularity.subBlockSize(), Math::max);
    if (job.acrossSources()) {
      long ofParent = Objects.requireNonNull(input.breakEven()).parent().pairs();
      pairs = (long) (pairs * shareAcrossSources(ofParent));
    }
    thinSide = pairs / resources.workers().size() / TILES_PER_WORKER / wideSide;
    // That share is far too low if a new source meets the one that filled the blocks.
    mostSubBlocks =
        job.acrossSources()
            ? Math.min(MOST_SUB_BLOCKS, TILES_PER_WORKER * resources.workers().size())
            : MOST_SUB_BLOCKS;
    gathering =
        new Gathering(
            flow,
            round,
            resources,
            granularity,
            BlockCuts.tasks(rows, this::cut, granularity.runWeight(), resources.threads()));
  }

  @Override
  public Granularity granularity() {
    return granularity;
  }

  @Override
  public List<SplitBlock> await() {
    Map<Integer, List<StoredBlock.Piece>> pieces = gathering.await();
    Map<Key, StoredBlock> shrunk = retire(pieces);
    List<SplitBlock> blocks = new ArrayList<>();
    for (Touched block : touched.values()) {
      StoredBlock came = gathered(block, ChangeKind.CAME, pieces);
      StoredBlock went = gathered(block, ChangeKind.WENT, pieces);
      StoredBlock stored = shrunk.getOrDefault(block.key, block.stored);
      SplitBlock split =
          SplitBlock.of(
              came.plus(went)
                  .plus(stored != null ? stored : gathered(block, ChangeKind.UNCHANGED, pieces)),
              new Mix(came.subBlocks().size(), went.subBlocks().size()));
      if (split.hasSets()) {
        CoverageCheck.requireEqual(
            "pairs of tiles", block.ownedAtMost(stored), split.block().owned());
      }
      if (split.mix().changed() > 0) {
        blocks.add(split);
      }
    }
    TileCounts.complete(flow, round, resources, blocks);
    return blocks;
  }

  /** A change round sees only a part of most blocks, so its report names none. */
  @Override
  public Map<Key, String> memberIds() {
    return Map.of();
  }

  /**
   * About the share of the touched blocks' pairs that are between sources, by the parent's count.
   * The matrix cannot tell, as it lacks the stored members. It is halved, as too many tiles do less
   * harm than too few.
   */
  private double shareAcrossSources(long parentPairs) {
    double all = 1;
    for (Touched block : touched.values()) {
      all +=
          BlockTotals.pairsOf(
              block.stored != null ? block.stored.size() : block.size(ChangeKind.UNCHANGED));
    }
    return Math.min(1, parentPairs / all) / 2;
  }

  /** A stored block must learn of its changed members, even if they have no pair in it. */
  private boolean needsRuns(BlockDistributionMatrix.Row row) {
    return round.layout().kindOf(row.number()) != ChangeKind.UNCHANGED
        || Objects.requireNonNull(touched.get(row.key())).ownedAtMost(null) > 0;
  }

  private List<BlockCuts.Stretch> cut(BlockDistributionMatrix.Row row) {
    long members =
        round.layout().kindOf(row.number()) == ChangeKind.UNCHANGED
            ? row.size()
            : Math.max(thinSide, row.size() / mostSubBlocks);
    return BlockCuts.cut(row, granularity.upTo(members), needsRuns(row));
  }

  private StoredBlock gathered(
      Touched block, ChangeKind kind, Map<Integer, List<StoredBlock.Piece>> pieces) {
    BlockDistributionMatrix.Row row = block.rows.get(kind);
    if (row == null) {
      return StoredBlock.empty(block.key);
    }
    StoredBlock members =
        StoredBlock.assemble(row, Objects.requireNonNull(pieces.get(row.number())));
    CoverageCheck.requireEqual("all members in sub-blocks", needsRuns(row), members.holdsAll());
    return members;
  }

  /** Takes the members that went out of the stored blocks, and returns what is left of those. */
  private Map<Key, StoredBlock> retire(Map<Integer, List<StoredBlock.Piece>> pieces) {
    List<Retirement.Loss> losses = new ArrayList<>();
    for (Touched block : touched.values()) {
      if (block.stored != null && block.size(ChangeKind.WENT) > 0) {
        losses.add(new Retirement.Loss(block.stored, gathered(block, ChangeKind.WENT, pieces)));
      }
    }
    return Retirement.run(flow, round.name("retire"), resources, losses);
  }
}
