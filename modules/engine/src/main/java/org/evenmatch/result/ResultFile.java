package org.evenmatch.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * A file of scored pairs. It needs no other file: each section lists its members' ids, and its
 * pages give the outcomes of pairs of those members.
 */
public record ResultFile(List<Section> sections) {
  private static final int LAYOUT_CHANGES = 2;

  /** Rises with the layout, and with the meaning of the outcomes that are stored. */
  static final int VERSION = Outcomes.VERSION + LAYOUT_CHANGES;

  private static final int OLDEST = 1;

  /** Some members and pages about them. */
  public record Section(byte[] packedIds, List<Page> pages) {
    /** Decodes the ids. A member's number is its row. */
    public Column ids() {
      return PackedIds.unpack(packedIds);
    }
  }

  /** Outcomes, and the pairs that they belong to. */
  public record Page(PageShape shape, CodePage codes) {
    /** Visits the pairs with a wanted outcome, which is given as an index into the page's. */
    public void scan(LongPredicate wanted, PageShape.PairVisitor pairs) {
      boolean[] selected = select(wanted);
      if (selected != null) {
        codes.scan(selected, shape.toPairs(pairs));
      }
    }

    /** Visits those of them that have one of these members. */
    void scan(LongPredicate wanted, BitSet members, PageShape.PairVisitor pairs) {
      if (!(shape instanceof PageShape.Rectangle rectangle)) {
        scan(
            wanted,
            (left, right, outcome) -> {
              if (members.get(left) || members.get(right)) {
                pairs.accept(left, right, outcome);
              }
            });
        return;
      }
      int rows = places() / rectangle.columns();
      boolean named =
          hasAny(members, rectangle.firstRow(), rows)
              || hasAny(members, rectangle.firstColumn(), rectangle.columns());
      boolean[] selected = named ? select(wanted) : null;
      if (selected != null) {
        codes.scanRuns(selected, rectangle.toPairsOf(members, rows, pairs));
      }
    }

    /** Finds the whole outcomes of the pairs that a scan gives. It decodes only when asked. */
    Levels levels() {
      return new Levels(this);
    }

    public int places() {
      return Arrays.stream(codes.counts()).sum();
    }

    /** Which of the page's outcomes are wanted, or null if none is. */
    public boolean @Nullable [] select(LongPredicate wanted) {
      long[] outcomes = codes.outcomes();
      boolean[] selected = new boolean[outcomes.length];
      boolean any = false;
      for (int i = 0; i < outcomes.length; i++) {
        selected[i] = codes.hasPairs(i) && wanted.test(outcomes[i]);
        any |= selected[i];
      }
      return any ? selected : null;
    }

    private static boolean hasAny(BitSet members, int first, int count) {
      int next = members.nextSetBit(first);
      return next >= 0 && next < first + count;
    }
  }

  /** The whole outcomes of one page's pairs, where a factored page lists only their scores. */
  static final class Levels {
    private final Page page;
    private CodePage.@Nullable Levels decoded;

    private Levels(Page page) {
      this.page = page;
    }

    long outcome(int left, int right, int outcomeIndex) {
      if (!(page.shape
          instanceof PageShape.Rectangle(int firstRow, int firstColumn, int columns))) {
        return page.codes.outcomes()[outcomeIndex];
      }
      if (decoded == null) {
        decoded = page.codes.levels();
      }
      return decoded.outcome((left - firstRow) * columns + right - firstColumn, outcomeIndex);
    }
  }

  public static ResultFile read(FileSource files, FileRef file) {
    ByteReader in = new ByteReader(files.read(file));
    int version = in.readVarInt();
    if (version < OLDEST || version > VERSION) {
      throw Failure.damaged(
          "result file " + file.name() + " has unknown format version " + version);
    }
    List<Section> sections = new ArrayList<>();
    while (in.hasMore()) {
      byte[] ids = in.readSized();
      List<Page> pages = new ArrayList<>();
      for (int left = in.readVarInt(); left > 0; left--) {
        pages.add(new Page(PageShape.readFrom(in), CodePage.readFrom(in)));
      }
      sections.add(new Section(ids, pages));
    }
    return new ResultFile(sections);
  }
}
