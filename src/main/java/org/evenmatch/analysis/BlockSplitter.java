package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;

/** Cuts blocks into sub-blocks and packs those into files. */
final class BlockSplitter implements BlockReader.Listener {
  /** Small files put a giant's sub-blocks on many nodes. */
  private static final int FILE_BYTES = 1 << 20;

  /** Each goes to nodes that this one may never have called, so saving one by one takes seconds. */
  private static final int FILES_AT_ONCE = 16;

  private final TaskContext context;
  private final Scorer scorer;
  private final int maxSubBlockSize;
  private final Giants giants;
  private final MembersBuilder usual;
  private MembersBuilder builder;
  private final List<SplitWork.Heavy> blocks = new ArrayList<>();
  private final ByteWriter file = new ByteWriter();
  private final ByteWriter ranks = new ByteWriter();
  private final List<byte[]> unsaved = new ArrayList<>();
  private int files;
  private Tally tally = Tally.ZERO;

  BlockSplitter(TaskContext context, ScoreModel model, int maxSubBlockSize, Giants giants) {
    this.context = context;
    this.scorer = Scorers.create(model);
    this.maxSubBlockSize = maxSubBlockSize;
    this.giants = giants;
    this.usual = new MembersBuilder(model);
    this.builder = usual;
  }

  @Override
  public MembersBuilder begin(Block block) {
    usual.clear();
    builder = usual; // Lets the last giant go before the next is made.
    builder = giants.builderFor(block).orElse(usual);
    return builder;
  }

  @Override
  public void end(Block block) {
    if (block.owned() == 0) {
      blocks.add(new SplitWork.Heavy(block, 0, block.size(), List.of(), new long[0], 0));
      return;
    }
    Members members = builder.build();
    int[] order = members.rankOrder(scorer);
    int count = Math.ceilDiv(block.size(), maxSubBlockSize);
    int size = Math.ceilDiv(block.size(), count);
    int ranksOffset = ranks.size();
    List<SplitWork.Place> places = new ArrayList<>();
    long digest = 0;
    double cost = 0;
    for (int from = 0; from < order.length; from += size) {
      Members subBlock = members.select(order, from, Math.min(order.length, from + size));
      places.add(store(subBlock));
      digest += subBlock.digest(block.keyLow(), 0, subBlock.size());
      cost += scorer.cost(subBlock.fields()) / count;
      context.progress(0);
    }
    long[] tiles = OwnedPairs.byTile(members.overlap().select(order, 0, order.length), size);
    tally = tally.plus(block.tally(digest, Arrays.stream(tiles).sum()));
    blocks.add(new SplitWork.Heavy(block, cost, size, places, tiles, ranksOffset));
  }

  SplitWork.Summary finish() {
    endFile();
    saveFiles();
    if (ranks.size() > 0) {
      context.sink().save(ranks);
    }
    return new SplitWork.Summary(blocks, tally);
  }

  private SplitWork.Place store(Members subBlock) {
    for (int row = 0; row < subBlock.size(); row++) {
      ranks.writeInt((int) Entries.idHash(subBlock.ids(), row));
    }
    byte[] packed = subBlock.pack();
    SplitWork.Place place = new SplitWork.Place(files, file.size(), packed.length);
    file.write(packed);
    if (file.size() >= FILE_BYTES) {
      endFile();
    }
    if (unsaved.size() >= Math.clamp(context.memory() / 8 / FILE_BYTES, 1, FILES_AT_ONCE)) {
      saveFiles();
    }
    return place;
  }

  private void endFile() {
    if (file.size() > 0) {
      unsaved.add(Arrays.copyOf(file.array(), file.size()));
      files++;
      file.truncate(0);
    }
  }

  private void saveFiles() {
    context.spreadingSink().saveAll(unsaved);
    unsaved.clear();
  }
}
