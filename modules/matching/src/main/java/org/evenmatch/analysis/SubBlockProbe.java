package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Packed;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;

/**
 * Scores a few records as tiles against stored sub-blocks, on a node that keeps those prepared.
 *
 * @param fields the records' compared fields
 * @param holders the nodes to try, in this order
 */
public record SubBlockProbe(
    String jobFile, Column[] fields, double minScore, SubBlockFiles subBlocks, List<String> holders)
    implements FileWork<SubBlockProbe.Matches> {
  /** More members in a share would make a single record wait longer. */
  private static final int MEMBERS_OF_SHARE = 1 << 13;

  /** Bounds an answer, unless one record has more matches. */
  private static final int MOST_MATCHES = 1 << 15;

  private static final int MOST_ID_BYTES = 2 << 20;

  /**
   * For each pair that reaches the lowest score: the record's row, the member, and the score.
   *
   * @param tooMany if so it has no pair, and fewer records must be sent
   */
  public record Matches(boolean tooMany, int[] rows, Column ids, double[] scores)
      implements Packed {}

  /** Some sub-blocks with so many members, for one of these nodes. */
  public record Share(SubBlockFiles subBlocks, int members, List<String> holders) {
    private static Share of(List<SubBlock> subBlocks) {
      return new Share(
          SubBlockFiles.of(subBlocks),
          subBlocks.stream().mapToInt(SubBlock::size).sum(),
          subBlocks.getFirst().holders());
    }
  }

  /** Shares out a block. Every caller sends a sub-block to the same node, so only one keeps it. */
  public static List<Share> shares(List<SubBlock> block) {
    List<Share> shares = new ArrayList<>();
    Map<List<String>, List<SubBlock>> open = new LinkedHashMap<>();
    for (SubBlock subBlock : block) {
      if (subBlock.size() > 0) {
        List<SubBlock> share =
            open.computeIfAbsent(
                subBlock.holders().stream().limit(1).toList(), _ -> new ArrayList<>());
        if (!share.isEmpty()
            && subBlock.size() + share.stream().mapToInt(SubBlock::size).sum() > MEMBERS_OF_SHARE) {
          shares.add(Share.of(share));
          share.clear();
        }
        share.add(subBlock);
      }
    }
    open.values().forEach(share -> shares.add(Share.of(share)));
    return shares;
  }

  @Override
  public FileRef file() {
    return subBlocks.files().getFirst().heldBy(holders);
  }

  @Override
  public boolean isSticky() {
    return true;
  }

  @Override
  public boolean isLookUp() {
    return true;
  }

  @Override
  public Class<Matches> answerType() {
    return Matches.class;
  }

  @Override
  public Matches run(FileSource files) {
    return run(files, ValueCache.NONE);
  }

  @Override
  public Matches run(FileSource files, ValueCache cache) {
    JobTools tools = JobTools.of(jobFile, null, files, cache);
    return tools.withScorer(
        scorer -> {
          Collector found =
              new Collector(
                  tools.outcomes(),
                  minScore,
                  fields[0].rows() > 1 ? MOST_MATCHES : Integer.MAX_VALUE);
          Scorer.Rows records = scorer.prepare(fields);
          scorer.keepFrom(minScore);
          for (int each = 0; each < subBlocks.slices().size() && !found.isFull(); each++) {
            PreparedMembers members =
                PreparedMembers.of(cache, tools.name(), subBlocks, each, files, scorer::prepare);
            BitSet gone = BitSet.valueOf(subBlocks.gone().get(each));
            scorer.scoreTile(records, members.rows(), null, found.among(members.ids(), gone));
          }
          return found.matches();
        });
  }

  /** Takes the pairs that reach a score out of tiles' pages. */
  private static final class Collector {
    private final Outcomes outcomes;
    private final double minScore;
    private final int most;
    private final IntArrayList rows = new IntArrayList();
    private final ColumnBuilder ids = new ColumnBuilder();
    private final DoubleArrayList scores = new DoubleArrayList();

    Collector(Outcomes outcomes, double minScore, int most) {
      this.most = most;
      this.outcomes = outcomes;
      this.minScore = minScore;
    }

    Scorer.PageSink among(Column members, BitSet gone) {
      return (firstRow, _, firstColumn, columns, page) -> {
        if (!isFull() && outcomes.maxScore(page) >= minScore) {
          page.scan(
              wanted(page),
              (place, index) -> {
                int member = firstColumn + place % columns;
                if (!gone.get(member) && !isFull()) {
                  rows.add(firstRow + place / columns);
                  ids.addRow(members, member);
                  scores.add(outcomes.score(page.outcomes()[index]));
                }
              });
        }
      };
    }

    private boolean[] wanted(CodePage page) {
      boolean[] wanted = new boolean[page.outcomes().length];
      for (int index = 0; index < wanted.length; index++) {
        wanted[index] = page.hasPairs(index) && outcomes.score(page.outcomes()[index]) >= minScore;
      }
      return wanted;
    }

    boolean isFull() {
      return rows.size() > most || (most == MOST_MATCHES && ids.byteSize() > MOST_ID_BYTES);
    }

    Matches matches() {
      return isFull()
          ? new Matches(true, new int[0], Column.missing(0), new double[0])
          : new Matches(false, rows.toIntArray(), ids.build(), scores.toDoubleArray());
    }
  }
}
