package org.evenmatch.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.analysis.Counts;
import org.evenmatch.analysis.Tally;
import org.evenmatch.files.FileSource;
import org.evenmatch.plan.Planner;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Written;
import org.evenmatch.task.Stage;

/** Lists the accepted files of the match pass, after checking them against the analysis. */
final class ManifestBuilder {
  private final FileSource files;
  private final JobPlan plan;
  private final int[] shardStarts;
  private final List<Manifest.Part> parts = new ArrayList<>();
  private final Histogram histogram = new Histogram();

  ManifestBuilder(FileSource files, JobPlan plan) {
    this.files = files;
    this.plan = plan;
    this.shardStarts = new int[plan.analysis().shards().size() + 1];
  }

  /** Adds a tile task's pairs to the histogram, which need not wait for the stage's end. */
  void count(Stage.Accepted<Scored> task) {
    byte[] logged = task.summary().written().histogram();
    histogram.addEncoded(logged != null ? logged : files.read(task.files().getLast()));
  }

  /** Call this last, when each of these tasks has been counted. */
  Manifest build(List<Stage.Accepted<Scored>> tiles) {
    List<Manifest.Split> splits = addTiles(tiles);
    long pairs = plan.analysis().pairs();
    Coverage.requireEqual(
        "pairs in the files", pairs, parts.stream().mapToLong(Manifest.Part::pairs).sum());
    Coverage.requireEqual("pairs in the histogram", pairs, histogram.pairs());
    return new Manifest(Manifest.VERSION, parts, histogram.encode(), shardStarts, splits);
  }

  void addLight(List<Stage.Accepted<Scored>> accepted) {
    List<Stage.Accepted<Counts>> shards = plan.analysis().shards();
    int task = 0;
    for (int shard = 0; shard < shards.size(); shard++) {
      Tally found = Tally.ZERO;
      for (; task < accepted.size() && plan.light().shardOf()[task] == shard; task++) {
        found = found.plus(accepted.get(task).summary().blocks());
        add(accepted.get(task));
        count(accepted.get(task));
      }
      Coverage.requireEqual(
          "light blocks of shard " + shard,
          shards.get(shard).summary().owning(0, plan.firstHeavyClass()),
          found);
      shardStarts[shard + 1] = parts.size();
    }
  }

  private List<Manifest.Split> addTiles(List<Stage.Accepted<Scored>> accepted) {
    List<IntArrayList> tilesByBlock = plan.blocks().stream().map(_ -> new IntArrayList()).toList();
    for (int number = 0; number < accepted.size(); number++) {
      Planner.TileTask task = plan.tiles().get(number);
      Coverage.requireEqual(
          "pairs of tile task " + number,
          task.pairs(),
          accepted.get(number).summary().written().pairs());
      int firstPart = parts.size();
      add(accepted.get(number));
      for (Planner.Tile tile : task.tiles()) {
        tilesByBlock
            .get(task.block())
            .addAll(IntArrayList.of(tile.row(), tile.column(), firstPart, parts.size()));
      }
    }
    List<Manifest.Split> splits = new ArrayList<>();
    for (int number = 0; number < tilesByBlock.size(); number++) {
      SplitBlock split = plan.blocks().get(number);
      if (split.subBlocks() > 0) {
        splits.add(
            new Manifest.Split(
                split.block().keyHigh(),
                split.block().keyLow(),
                split.heavy().subBlockSize(),
                split.ranks(),
                tilesByBlock.get(number).toIntArray()));
      }
    }
    return splits;
  }

  private void add(Stage.Accepted<Scored> task) {
    Written written = task.summary().written();
    for (int file = 0; file < written.contents().size(); file++) {
      Written.Content content = written.contents().get(file);
      parts.add(new Manifest.Part(task.files().get(file), content.pairs(), content.maxScore()));
    }
  }
}
