package org.evenmatch.match.layer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.RowBits;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Counts the pairs that a reader finds in some files of a result. It reads them through, so a job
 * runs it only once many versions have gone. The count goes by the stored ids and places, and so
 * shares nothing with the change round, which goes by keys.
 */
public record MaskCheck(List<MaskedFile> files) implements Work<Long> {
  private static final long FILE_NANOS = 100_000;
  private static final long NANOS_PER_BYTE = 10;
  private static final FileShares.Limits TASK_NANOS =
      new FileShares.Limits(100_000_000, 1_000_000_000);

  /** Fails unless the files have just so many unmasked pairs. It reads each file through. */
  public static void run(FlowContext flow, List<MaskedFile> files, long pairs) {
    List<Task<Long>> tasks =
        FileShares.plan(flow, "masked", files, MaskedFile::file, MaskCheck::nanos, TASK_NANOS)
            .stream()
            .map(MaskCheck::task)
            .toList();
    long found =
        flow.submit("check-mask", Long.class, tasks).await().stream()
            .mapToLong(Stage.Accepted::summary)
            .sum();
    if (found != pairs) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "the mask leaves %s pairs in the files, not %s".formatted(found, pairs));
    }
  }

  private static Task<Long> task(FileShares.Share<MaskedFile> share) {
    List<MaskedFile> files = share.items();
    double nanos = files.stream().mapToDouble(MaskCheck::nanos).sum();
    return new Task<>(new MaskCheck(files), List.of(), share.worker(), 0, nanos)
        .withLocalBytes(files.stream().mapToLong(part -> part.file().size()).sum());
  }

  private static long nanos(MaskedFile part) {
    return FILE_NANOS + NANOS_PER_BYTE * part.file().size();
  }

  @Override
  public Long run(TaskContext context) {
    long pairs = 0;
    for (MaskedFile file : files) {
      for (ResultFile.Section section : ResultFile.read(context.files(), file).sections()) {
        for (ResultFile.Page page : section.pages()) {
          context.progress(0);
          pairs += unmasked(page, section.masked());
        }
      }
    }
    return pairs;
  }

  private static long unmasked(ResultFile.Page page, BitSet masked) {
    if (masked.isEmpty()) {
      return page.codes().pairs();
    }
    return switch (page.shape()) {
      case PageShape.Rectangle rectangle -> unmasked(page, rectangle, masked);
      case PageShape.Triangles blocks ->
          page.codes().pairs() - pairsAt(maskedPlaces(blocks, masked), page.codes());
      case PageShape.Listed _ -> throw new IllegalStateException("a part is a match file");
    };
  }

  /** The rising places that have a masked member. */
  private static IntList maskedPlaces(PageShape.Triangles blocks, BitSet masked) {
    IntList places = new IntArrayList();
    int first = blocks.firstMember();
    int place = 0;
    int next = masked.nextSetBit(first);
    for (int size : Compression.decompress(blocks.packedSizes())) {
      int end = first + size;
      if (next >= 0 && next < end) {
        addMasked(first, end, place, masked, places);
        next = masked.nextSetBit(end);
      }
      first = end;
      place += size * (size - 1) / 2;
    }
    return places;
  }

  private static void addMasked(int first, int end, int firstPlace, BitSet masked, IntList places) {
    for (int row = first, place = firstPlace; row < end; row++) {
      for (int column = row + 1; column < end; column++, place++) {
        if (masked.get(row) || masked.get(column)) {
          places.add(place);
        }
      }
    }
  }

  /** How many of some rising places hold a pair. */
  private static int pairsAt(IntList places, CodePage codes) {
    boolean[] skipped = new boolean[codes.outcomes().length];
    for (int outcome = 0; outcome < skipped.length; outcome++) {
      skipped[outcome] = !codes.hasPairs(outcome);
    }
    var counter =
        new CodePage.RunVisitor() {
          int next;
          int pairs = places.size();

          @Override
          public void accept(int first, int end, int outcome) {
            for (; next < places.size() && places.getInt(next) < end; next++) {
              pairs -= places.getInt(next) >= first ? 1 : 0;
            }
          }
        };
    if (!places.isEmpty()) {
      codes.scanRuns(skipped, counter);
    }
    return counter.pairs;
  }

  /** Most rectangles share no pair with another key, and their members alone give the count. */
  private static long unmasked(ResultFile.Page page, PageShape.Rectangle at, BitSet masked) {
    int rows = page.places() / at.columns();
    long all = orderedPlaces(at, rows, new BitSet());
    long left = orderedPlaces(at, rows, masked);
    int stored = page.codes().pairs();
    if (stored == all || left == all) {
      return Math.min(stored, left);
    }
    int[] planes =
        IntStream.range(0, page.codes().outcomes().length)
            .map(outcome -> page.codes().hasPairs(outcome) ? 0 : RowBits.NONE)
            .toArray();
    long[] pairs = {0};
    page.scanPlanes(
        1,
        planes,
        (_, bits) -> {
          for (int word = 0; word < RowBits.words(at.columns()); word++) {
            pairs[0] += Long.bitCount(bits[word]);
          }
        });
    return pairs[0];
  }

  /**
   * The places between unmasked members whose row comes before its column. No other place ever
   * holds a pair.
   */
  private static long orderedPlaces(PageShape.Rectangle at, int rows, BitSet masked) {
    int end = at.firstColumn() + at.columns();
    int first = Math.clamp(at.firstRow(), at.firstColumn(), end);
    int later = end - first - masked.get(first, end).cardinality();
    long places = 0;
    for (int row = at.firstRow(); row < at.firstRow() + rows; row++) {
      if (!masked.get(row)) {
        later -= row >= first && row < end ? 1 : 0;
        places += later;
      }
    }
    return places;
  }
}
