package org.evenmatch.result;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileSink;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;

/**
 * Makes the <i>match file</i> of one result file: a {@link ResultFile} that lists only the pairs at
 * or above the job's threshold, in the same order. A file that is short or full of matches gets
 * none, as its own pages are about as cheap to read. Nor does one whose matches lie mostly in
 * layered tiles, as the job would spend on decoding those what it saves one reader. The pages'
 * headers tell all that, so nothing is decoded in vain.
 */
final class MatchFile {
  /** Fewer pairs take less time to decode than three copies of another file take to store. */
  private static final long LEAST_PAIRS = 250_000;

  private static final int LEAST_PAIRS_PER_MATCH = 16;

  /** Keeps a match file below the size of its result file, however well that is compressed. */
  private static final int LEAST_BYTES_PER_MATCH = 8;

  /** At most one in so many of a file's bytes may be in layered tiles that hold a match. */
  private static final int BYTES_PER_LAYERED_BYTE = 8;

  private record Selected(ResultFile.Page page, boolean[] outcomes) {}

  private record Section(byte[] packedIds, List<Selected> pages) {}

  private final Outcomes outcomes;
  private final double threshold;
  private final List<Section> sections = new ArrayList<>();
  private List<Selected> pages = new ArrayList<>();
  private long matches;
  private long layeredBytes;
  private long countBytes;

  MatchFile(Outcomes outcomes, double threshold) {
    this.outcomes = outcomes;
    this.threshold = threshold;
  }

  /** Takes the open section's next page, with its highest score. */
  void add(ResultFile.Page page, double maxScore) {
    boolean[] selected =
        maxScore < threshold ? null : page.select(outcome -> outcomes.score(outcome) >= threshold);
    if (selected != null) {
      pages.add(new Selected(page, selected));
      countBytes += (Long.BYTES + Integer.BYTES + 1L) * selected.length;
      if (page.shape() instanceof PageShape.Rectangle && !page.codes().isFactored()) {
        layeredBytes += page.codes().packed().length;
      }
      for (int i = 0; i < selected.length; i++) {
        matches += selected[i] ? page.codes().counts()[i] : 0;
      }
    }
  }

  /** The heap that the counts of the open file's pages take. Stored, they can be ten times less. */
  long countBytes() {
    return countBytes;
  }

  void endSection(byte[] packedIds) {
    if (!pages.isEmpty()) {
      sections.add(new Section(packedIds, pages));
      pages = new ArrayList<>();
    }
  }

  /**
   * Ends a result file of so many pairs and bytes. Returns the pairs of the match file that it has
   * saved, or 0 if it has saved none.
   */
  long endFile(long pairs, int bytes, FileSink sink) {
    boolean repays =
        pairs >= LEAST_PAIRS
            && layeredBytes <= bytes / BYTES_PER_LAYERED_BYTE
            && matches <= Math.min(pairs / LEAST_PAIRS_PER_MATCH, bytes / LEAST_BYTES_PER_MATCH);
    long kept = repays ? matches : 0;
    if (kept > 0) {
      ByteWriter file = new ByteWriter();
      file.writeVar(ResultFile.VERSION);
      sections.forEach(section -> write(section, file));
      sink.save(file);
    }
    sections.clear();
    matches = 0;
    layeredBytes = 0;
    countBytes = 0;
    return kept;
  }

  /** Writes a section of one page, and of only the members that have a match. */
  private static void write(Section section, ByteWriter file) {
    IntArrayList members = new IntArrayList();
    LongArrayList found = new LongArrayList();
    for (Selected selected : section.pages()) {
      Waits.checkInterrupt();
      CodePage codes = selected.page().codes();
      PageShape.PairVisitor list =
          (left, right, outcome) -> {
            members.add(left);
            members.add(right);
            found.add(codes.outcomes()[outcome]);
          };
      codes.scan(selected.outcomes(), selected.page().shape().toPairs(list));
    }

    Column ids = PackedIds.unpack(section.packedIds());
    int[] pairs = members.toIntArray();
    int[] named = renumber(pairs, ids.rows());
    byte[] packed = PackedIds.pack(ids.select(named, 0, named.length));
    OptionalInt round = PackedIds.roundOf(section.packedIds());
    packed = round.isPresent() ? PackedIds.inRound(packed, round.getAsInt()) : packed;
    file.writeSized(packed, 0, packed.length);
    file.writeVar(1);
    PageShape.Listed.of(pairs).writeTo(file);
    CodePage.of(found.elements(), found.size()).writeTo(file);
  }

  /** Replaces each number by its rank among those that occur, and returns those in rising order. */
  private static int[] renumber(int[] numbers, int bound) {
    int[] ranks = new int[bound];
    for (int number : numbers) {
      ranks[number] = 1;
    }
    int[] occurring = new int[bound];
    int count = 0;
    for (int number = 0; number < bound; number++) {
      occurring[count] = number;
      int occurs = ranks[number];
      ranks[number] = count;
      count += occurs;
    }
    Arrays.setAll(numbers, i -> ranks[numbers[i]]);
    return Arrays.copyOf(occurring, count);
  }
}
