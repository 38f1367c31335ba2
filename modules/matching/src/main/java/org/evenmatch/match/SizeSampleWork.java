package org.evenmatch.match;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockReader;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.CountWork;
import org.evenmatch.analysis.EntryFormat;
import org.evenmatch.analysis.GroupLimits;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.MembersBuilder;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.result.PackedIds;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Scores a preview's sample, and measures the result without storing it.
 *
 * @param bigKey the big key whose sample it takes, or -1 for the sampled small blocks
 */
public record SizeSampleWork(String layout, int bigKey, int inputs, GroupLimits limits)
    implements Work<SizeSampleWork.Summary> {
  /**
   * The sample's result, and for a big block also that of a quarter of the sample.
   *
   * @param idBytes what a member's id takes in a result
   */
  public record Summary(Size all, Size quarter, double idBytes) implements Packed {}

  /** A result's members, pairs and bytes. */
  public record Size(long members, long pairs, long bytes) {}

  /** Only adds up what it is given. */
  private static final class Scale implements FileSink {
    long bytes;

    @Override
    public FileRef save(byte[] content, int length) {
      bytes += length;
      return new FileRef("", length, List.of());
    }
  }

  @Override
  public Summary run(TaskContext context) {
    KeyLayout where = context.decision(layout, KeyLayout.class);
    ScoreModel model = RunJob.of(context).model();
    return bigKey < 0 ? smallBlocks(context, where, model) : bigBlock(context, where, model);
  }

  private Summary smallBlocks(TaskContext context, KeyLayout where, ScoreModel model) {
    Scale scale = new Scale();
    LightScorer scorer = new LightScorer(context, scale, model, _ -> true);
    try (TaskContext.Scratch blocks = context.scratch(SizeClass.COUNT)) {
      CountWork.countSample(context, where, limits, blocks);
      BlockReader.read(context, blocks, 0, SizeClass.COUNT, scorer);
    }
    BlockTotals scored = scorer.finish().blocks();
    Size size = new Size(scored.members(), scored.owned(), scale.bytes);
    return new Summary(size, size, 0);
  }

  private Summary bigBlock(TaskContext context, KeyLayout where, ScoreModel model) {
    Members members = read(context, where);
    Members all = lowest(members, KeyLayout.SAMPLED_MEMBERS);
    Scorer scorer = Scorers.create(model);
    Members ranked = all.ranked(scorer);
    return new Summary(
        score(context, model, all),
        score(context, model, lowest(all, all.size() / 4)),
        (double) PackedIds.pack(ranked.ids()).length / Math.max(1, all.size()));
  }

  private Members read(TaskContext context, KeyLayout where) {
    MembersBuilder builder = new MembersBuilder(context);
    for (int input = 0; input < inputs; input++) {
      context
          .input(input)
          .read(
              where.samplePartition(bigKey),
              in -> {
                while (in.hasMore() && builder.heapBytes() < context.memory() / 3) {
                  builder.readWeighted(in);
                }
              });
    }
    return builder.build().withSources(RunJob.sources(context));
  }

  /** The members with the lowest hashes of ids. They keep their order, as that shortens the ids. */
  private static Members lowest(Members all, int most) {
    int[] order = IntStream.range(0, all.size()).toArray();
    long[] hashes =
        Arrays.stream(order).mapToLong(row -> EntryFormat.idHash(all.ids(), row)).toArray();
    IntArrays.stableSort(order, (a, b) -> Long.compareUnsigned(hashes[a], hashes[b]));
    int count = Math.min(order.length, most);
    Arrays.sort(order, 0, count);
    return all.select(order, 0, count);
  }

  private static Size score(TaskContext context, ScoreModel model, Members members) {
    Scale scale = new Scale();
    Scorer scorer = Scorers.create(model, context.memory());
    ResultWriter result = new ResultWriter(scale, new Outcomes(model), context.memory());
    Members ranked = members.ranked(scorer);
    long pairs = new TileScorer(context, scorer, result).within(TileScorer.Side.of(ranked, scorer));
    result.finish();
    return new Size(members.size(), pairs, scale.bytes);
  }
}
