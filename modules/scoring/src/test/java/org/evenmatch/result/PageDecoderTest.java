package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.score.CodePage;
import org.junit.jupiter.api.Test;

class PageDecoderTest {
  private static final int PAGES = 20;
  private static final int OUTCOMES = 1000;

  private final MemoryFiles files = new MemoryFiles();

  @Test
  void aSmallHeapHoldsFewPagesDecodedAndReadsThemAll() {
    List<ResultFile.Page> pages = read(1 << 20);

    assertThat(kept(pages)).isEqualTo(1);
    for (int page = 0; page < PAGES; page++) {
      assertThat(pages.get(page).codes().outcomes()).containsExactlyInAnyOrder(outcomes(page));
      assertThat(pages.get(page).places()).isEqualTo(OUTCOMES);
    }
  }

  @Test
  void aLargeHeapDecodesEachPageOnce() {
    assertThat(kept(read(1 << 30))).isEqualTo(PAGES);
  }

  /** How many pages give the same arrays again after all others were asked for. */
  private static long kept(List<ResultFile.Page> pages) {
    List<long[]> first = pages.stream().map(page -> page.codes().outcomes()).toList();
    return pages.stream().filter(page -> first.contains(page.codes().outcomes())).count();
  }

  private List<ResultFile.Page> read(long heap) {
    ByteWriter file = new ByteWriter();
    file.writeVar(ResultFile.VERSION);
    file.writeSized(new byte[1], 0, 1);
    file.writeVar(PAGES);
    for (int page = 0; page < PAGES; page++) {
      new PageShape.Rectangle(page, PAGES, OUTCOMES).writeTo(file);
      CodePage.of(outcomes(page), OUTCOMES).writeTo(file);
    }
    MaskedFile stored = MaskedFile.whole(files.save(file), 0);
    return ResultFile.read(files, stored, new PageDecoder(heap)).sections().getFirst().pages();
  }

  private static long[] outcomes(int page) {
    return LongStream.range(page, page + OUTCOMES).toArray();
  }
}
