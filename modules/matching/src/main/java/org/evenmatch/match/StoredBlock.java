package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.EarlierKeySets;
import org.evenmatch.analysis.GatherWork;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.RetireWork;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.plan.BlockCuts;
import org.evenmatch.plan.Granularity;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Stage;

/**
 * Members of a big block, in stored sub-blocks. Those that can have no pair are in none.
 *
 * @param cost estimated nanoseconds a pair
 * @param runs where the members' ranks are stored
 */
record StoredBlock(
    Key key, int size, List<SubBlock> subBlocks, double cost, List<Manifest.Run> runs) {
  static StoredBlock empty(Key key) {
    return new StoredBlock(key, 0, List.of(), 1, List.of());
  }

  /** As it would be cut, from its row alone. The row must have its sets. */
  static StoredBlock imagine(BlockDistributionMatrix.Row row, int subBlockSize) {
    long count = row.ownedAtMost() == 0 ? 0 : Math.ceilDiv(row.size(), subBlockSize);
    List<SubBlock> subBlocks = new ArrayList<>();
    for (long number = 0; number < count; number++) {
      long from = number * row.size() / count;
      long to = (number + 1) * row.size() / count;
      subBlocks.add(
          SubBlock.of(
              (int) (to - from), Objects.requireNonNull(row.sets()).range(from, to), List.of()));
    }
    return new StoredBlock(row.key(), row.size(), subBlocks, 1, List.of());
  }

  /** From its gathered stretches, in their order. */
  static StoredBlock assemble(BlockDistributionMatrix.Row row, List<Piece> pieces) {
    List<List<SubBlock.Slice>> slices = new ArrayList<>();
    List<Manifest.Run> runs = new ArrayList<>();
    double cost = 0;
    for (Piece piece : pieces) {
      List<FileRef> files = piece.task.files();
      for (int number = 0; number < piece.gathered.runs().size(); number++) {
        GatherWork.Run run = piece.gathered.runs().get(number);
        int first = piece.stretch.runs().get(number).firstSubBlock();
        int[] sizes = run.slices().stream().mapToInt(GatherWork.Slice::members).toArray();
        while (slices.size() < first + sizes.length) {
          slices.add(new ArrayList<>());
        }
        for (int slice = 0; slice < sizes.length; slice++) {
          GatherWork.Slice place = run.slices().get(slice);
          if (place.members() > 0) {
            slices
                .get(first + slice)
                .add(new SubBlock.Slice(place, files.get(place.file()), piece.task.worker()));
          }
        }
        int members = Arrays.stream(sizes).sum();
        FileRange ranks =
            new FileRange(files.getLast(), run.ranksOffset(), members * Integer.BYTES);
        runs.add(new Manifest.Run(ranks, first, sizes));
        cost += (double) run.cost() * members / row.size();
      }
    }
    return new StoredBlock(
        row.key(), row.size(), slices.stream().map(StoredBlock::subBlock).toList(), cost, runs);
  }

  /**
   * The same, but neighbouring slices share a sub-block as far as {@code limits} allow. A block is
   * cut by the length of its text, and packed lists can make it several times smaller.
   */
  static StoredBlock assemble(
      BlockDistributionMatrix.Row row, List<Piece> pieces, Granularity limits) {
    Map<Integer, Long> bytesOfGroup = new HashMap<>();
    for (Piece piece : pieces) {
      for (int run = 0; run < piece.gathered.runs().size(); run++) {
        bytesOfGroup.merge(
            piece.stretch.runs().get(run).firstSubBlock(),
            piece.gathered.runs().get(run).sliceBytes(),
            Long::sum);
      }
    }
    StoredBlock cut = assemble(row, pieces);
    List<SubBlock> joined = new ArrayList<>();
    List<Manifest.Run> runs = new ArrayList<>();
    for (int next = 0; next < cut.runs.size(); ) {
      int first = cut.runs.get(next).firstSubBlock();
      List<SubBlock> group =
          cut.subBlocks.subList(first, first + cut.runs.get(next).slices().length);
      long fitting =
          Math.min(
              limits.subBlockSize() / group.stream().mapToInt(SubBlock::size).reduce(1, Math::max),
              limits.joinedBytes() / Math.max(1, bytesOfGroup.getOrDefault(first, 0L)));
      int[] ends = shares(group.size(), (int) Math.ceilDiv(group.size(), Math.max(1, fitting)));
      for (; next < cut.runs.size() && cut.runs.get(next).firstSubBlock() == first; next++) {
        Manifest.Run run = cut.runs.get(next);
        int[] sizes = new int[ends.length - 1];
        Arrays.setAll(sizes, i -> Arrays.stream(run.slices(), ends[i], ends[i + 1]).sum());
        runs.add(new Manifest.Run(run.ranks(), joined.size(), sizes));
      }
      for (int i = 1; i < ends.length; i++) {
        joined.add(
            subBlock(
                group.subList(ends[i - 1], ends[i]).stream()
                    .flatMap(each -> each.slices().stream())
                    .toList()));
      }
    }
    return new StoredBlock(cut.key, cut.size, joined, cut.cost, runs);
  }

  /** The bounds of so many nearly equal shares, from 0 to {@code size}. */
  private static int[] shares(int size, int count) {
    return IntStream.rangeClosed(0, count).map(i -> (int) ((long) i * size / count)).toArray();
  }

  /** A stretch, as a gather task found it. */
  record Piece(BlockCuts.Stretch stretch, GatherWork.Gathered gathered, Stage.Accepted<?> task) {}

  private static SubBlock subBlock(List<SubBlock.Slice> slices) {
    EarlierKeySets.Builder sets = new EarlierKeySets.Builder();
    slices.forEach(slice -> sets.add(slice.place().sets()));
    return SubBlock.of(
        slices.stream().mapToInt(slice -> slice.place().members()).sum(), sets.build(), slices);
  }

  /** These sub-blocks, and then those of others. */
  StoredBlock plus(StoredBlock others) {
    Stream<Manifest.Run> shifted = others.runs.stream().map(run -> run.movedBy(subBlocks.size()));
    return new StoredBlock(
        key,
        Math.addExact(size, others.size),
        Stream.concat(subBlocks.stream(), others.subBlocks.stream()).toList(),
        bytes() > others.bytes() ? cost : others.cost,
        Stream.concat(runs.stream(), shifted).toList());
  }

  /** What is left once some sub-blocks, counted from this one, have lost members. */
  StoredBlock after(int first, List<RetireWork.Shrunk> losses) {
    List<SubBlock> left = new ArrayList<>(subBlocks);
    for (RetireWork.Shrunk loss : losses) {
      int at = first + loss.subBlock();
      left.set(at, new SubBlock(loss.size(), loss.sets(), left.get(at).slices(), loss.gone()));
    }
    return new StoredBlock(key, left.stream().mapToInt(SubBlock::size).sum(), left, cost, runs);
  }

  /** Whether the sub-blocks hold all members. */
  boolean holdsAll() {
    return subBlocks.stream().mapToInt(SubBlock::size).sum() == size;
  }

  private long bytes() {
    return subBlocks.stream().mapToLong(SubBlock::bytes).sum();
  }
}
