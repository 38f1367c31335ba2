package org.evenmatch.score;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Compression;
import org.evenmatch.bench.ScoreWorkload;
import org.evenmatch.record.Column;
import org.evenmatch.score.lanes.ByteLanes;

/**
 * Compares the run-length pages with two encodings of one byte a place, on the same outcomes. For
 * each it prints the stored bytes, and the CPU time to count and pack and to scan, per place.
 */
public final class PageEncodings {
  private static final int ROWS = 20_000;
  private static final int EVERY = 9;

  /** A page as indexes into its outcomes. */
  private record Page(int columns, byte[] indexes, long[] outcomes) {}

  private static long checksum;

  private PageEncodings() {}

  public static void main(String[] arguments) {
    for (ScoreWorkload workload :
        List.of(
            ScoreWorkload.CATALOG,
            ScoreWorkload.REPETITIVE_CATALOG,
            ScoreWorkload.NEAR_THRESHOLD)) {
      for (boolean ordered : new boolean[] {true, false}) {
        List<Page> pages = pages(workload.block(ROWS), ordered);
        System.out.println(workload + (ordered ? ", ordered" : ", as loaded"));
        measure("runs", pages, PageEncodings::runs, PageEncodings::scanRuns);
        measure("bytes", pages, page -> bytes(page, false), PageEncodings::scanBytes);
        measure("bytes xor row above", pages, page -> bytes(page, true), PageEncodings::scanBytes);
      }
    }
    System.out.println("checksum " + checksum);
  }

  private static List<Page> pages(ScoreWorkload.Block block, boolean ordered) {
    Scorer scorer = Scorers.create(block.model());
    int[] order = ordered ? scorer.order(block.fields()) : IntStream.range(0, ROWS).toArray();
    Scorer.Rows all =
        scorer.prepare(
            Stream.of(block.fields()).map(c -> c.select(order, 0, ROWS)).toArray(Column[]::new));
    List<Page> pages = new ArrayList<>();
    AtomicInteger seen = new AtomicInteger();
    scorer.scoreTile(
        all,
        all,
        null,
        (_, rows, _, columns, page) -> {
          if (seen.incrementAndGet() % EVERY == 0 && page.outcomes().length <= 256) {
            byte[] indexes = new byte[rows * columns];
            boolean[] wanted = new boolean[page.outcomes().length];
            Arrays.fill(wanted, true);
            page.scan(wanted, (place, index) -> indexes[place] = (byte) index);
            pages.add(new Page(columns, indexes, page.outcomes()));
          }
        });
    return pages;
  }

  private static void measure(
      String name, List<Page> pages, Function<Page, CodePage> pack, Consumer<CodePage> scan) {
    double places = pages.stream().mapToLong(page -> page.indexes.length).sum();
    List<CodePage> packed = pages.stream().map(pack).toList();
    System.out.printf(
        "  %-20s %.3f bytes, pack %.2f ns, scan %.2f ns%n",
        name,
        packed.stream().mapToLong(page -> page.packed().length).sum() / places,
        best(() -> pages.forEach(page -> checksum += pack.apply(page).counts()[0])) / places,
        best(() -> packed.forEach(scan)) / places);
  }

  private static long best(Runnable work) {
    long best = Long.MAX_VALUE;
    for (int round = 0; round < 5; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      work.run();
      best = Math.min(best, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
    }
    return best;
  }

  private static CodePage runs(Page page) {
    PageWriter writer = new PageWriter();
    byte[] batch = new byte[PageWriter.MAX_RUN + 1];
    long[] outcomes = new long[PageWriter.MAX_RUN];
    int[] ends = new int[PageWriter.MAX_RUN];
    for (int first = 0; first < page.indexes.length; first += PageWriter.MAX_RUN) {
      int size = Math.min(PageWriter.MAX_RUN, page.indexes.length - first);
      System.arraycopy(page.indexes, first, batch, 0, size);
      Arrays.fill(batch, size, batch.length, (byte) ~batch[size - 1]);
      long[] changes = new long[(size + 63) / 64];
      ByteLanes.markChanges(batch, size, changes);
      int runs = 0;
      for (int word = 0; word < changes.length; word++) {
        for (long bits = changes[word]; bits != 0; bits &= bits - 1) {
          int place = 64 * word + Long.numberOfTrailingZeros(bits);
          outcomes[runs] = page.outcomes[batch[place] & 0xFF];
          ends[runs++] = place + 1;
        }
      }
      writer.add(outcomes, ends, runs);
    }
    return writer.finish();
  }

  private static void scanRuns(CodePage page) {
    page.scan(new boolean[page.outcomes().length], (place, _) -> checksum += place);
  }

  private static CodePage bytes(Page page, boolean xor) {
    int[] partCounts = new int[4 * 256];
    byte[] codes = page.indexes.clone();
    for (int place = 0; place < codes.length; place++) {
      partCounts[(place & 3) * 256 + (codes[place] & 0xFF)]++;
    }
    for (int place = page.columns; xor && place < codes.length; place++) {
      codes[place] ^= page.indexes[place - page.columns];
    }
    int[] counts = new int[page.outcomes.length];
    Arrays.setAll(
        counts,
        i -> partCounts[i] + partCounts[256 + i] + partCounts[512 + i] + partCounts[768 + i]);
    return new CodePage(page.outcomes, counts, Compression.compress(codes, 0, codes.length));
  }

  /** Only decompresses, so this understates a scan. */
  private static void scanBytes(CodePage page) {
    checksum += Compression.decompress(page.packed())[0];
  }
}
