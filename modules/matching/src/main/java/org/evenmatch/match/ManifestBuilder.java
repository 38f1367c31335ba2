package org.evenmatch.match;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Revisions;
import org.evenmatch.plan.Planner;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.HistogramSum;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.ScoreSummary;
import org.evenmatch.result.WrittenFiles;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.Stage;

/** Lists the accepted files of the match pass, after checking them against the counts. */
final class ManifestBuilder {
  private final JobPlan plan;
  private final int[] shardStarts;
  private final List<Manifest.Part> parts = new ArrayList<>();
  private final List<Manifest.Split> splits = new ArrayList<>();
  private final DoubleArrayList maxScores = new DoubleArrayList();
  private final SortedMap<Integer, Manifest.Part> matchFiles = new TreeMap<>();
  private final JobSpec job;
  private final HistogramSum histogram;
  private final HistogramSum gone;

  ManifestBuilder(FileSource files, JobPlan plan, JobSpec job) {
    this.job = job;
    this.histogram = new HistogramSum(files, new Outcomes(job.model()));
    this.gone = new HistogramSum(files, new Outcomes(job.model()));
    this.plan = plan;
    this.shardStarts = new int[plan.small().firstBuckets().length];
  }

  /** Adds a tile task's pairs to the histogram, which need not wait for the stage's end. */
  void count(Stage.Accepted<MatchSummary> task) {
    List<FileRef> saved = new ArrayList<>(task.files());
    gone.add(task.summary().gone(), saved::removeLast);
    histogram.add(task.summary().written().histogram(), saved::removeLast);
  }

  /** The counted pairs with a version that went. */
  Histogram gone() {
    return gone.total();
  }

  /** Call this first. */
  void addLight(List<Stage.Accepted<MatchSummary>> accepted) {
    List<LightPlan.Item> items = plan.light().items();
    int task = 0;
    for (SmallBlocks.Shard shard : plan.small().shards()) {
      BlockTotals found = BlockTotals.ZERO;
      for (; task < accepted.size() && items.get(task).shard().equals(shard); task++) {
        found = found.plus(accepted.get(task).summary().blocks());
        add(accepted.get(task));
        count(accepted.get(task));
      }
      CoverageCheck.requireEqual(
          "light blocks of shard " + shard.number(),
          shard.counts().owning(0, SizeClass.COUNT),
          found);
      shardStarts[shard.number() + 1] = parts.size();
    }
  }

  /** Adds a round's tasks, each of which has been counted. */
  void addTiles(TilePlan tiles, List<Stage.Accepted<MatchSummary>> accepted) {
    List<IntArrayList> tilesByBlock = tiles.blocks().stream().map(_ -> new IntArrayList()).toList();
    for (int number = 0; number < accepted.size(); number++) {
      List<Planner.TileTask> task = tiles.tasks().get(number);
      CoverageCheck.requireEqual(
          "pairs of tile task " + number,
          TilePlan.pairs(task),
          accepted.get(number).summary().pairs());
      int firstPart = parts.size();
      add(accepted.get(number));
      for (Planner.TileTask patch : task) {
        SplitBlock block = tiles.blocks().get(patch.block());
        for (Planner.Tile tile : patch.tiles()) {
          int row = block.remainingNumber(tile.row());
          int column = block.remainingNumber(tile.column());
          if (row >= 0) {
            tilesByBlock
                .get(patch.block())
                .addAll(IntArrayList.of(row, column, firstPart, parts.size()));
          }
        }
      }
    }
    for (int number = 0; number < tilesByBlock.size(); number++) {
      SplitBlock block = tiles.blocks().get(number);
      Key key = block.key();
      List<Manifest.Run> runs = block.remaining().runs();
      splits.add(
          new Manifest.Split(
              key.high(), key.low(), runs, 0, tilesByBlock.get(number).toIntArray()));
    }
  }

  Manifest build() {
    long pairs = plan.pairs() - gone().pairs();
    CoverageCheck.requireEqual(
        "pairs in the files", pairs, parts.stream().mapToLong(Manifest.Part::pairs).sum());
    CoverageCheck.requireEqual("pairs in the histogram", pairs, histogram.total().pairs());
    return Manifest.of(
        Revisions.current(job),
        parts,
        new Manifest.Index(job.keyHash(), plan.small().firstBuckets(), shardStarts, splits, true),
        histogram.total(),
        maxScores.toDoubleArray(),
        new ScoreSummary.Kept(job.threshold(), matchFiles));
  }

  private void add(Stage.Accepted<MatchSummary> task) {
    Iterator<FileRef> saved = task.files().iterator();
    for (WrittenFiles.Content content : task.summary().written().contents()) {
      parts.add(new Manifest.Part(saved.next(), content.pairs()));
      if (content.keptMatches() > 0) {
        matchFiles.put(parts.size() - 1, new Manifest.Part(saved.next(), content.keptMatches()));
      }
      maxScores.add(content.maxScore());
    }
  }
}
