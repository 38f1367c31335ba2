package org.evenmatch.catalogue.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.read.SegmentRows;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadImagesTest {
  private final MemoryFiles files = new MemoryFiles();

  @Test
  void aFewImagesComeWithoutTheirSegment(@TempDir Path scratch) {
    List<TestSnapshots.Row> rows =
        IntStream.range(0, 1000).mapToObj(i -> new TestSnapshots.Row("a:" + i, "v" + i)).toList();
    Batch batch = TestSnapshots.batch(files, scratch, "a", false, rows, 1000);
    SegmentRows some = SegmentRows.of(batch, IntStream.of(7, 900)).getFirst();
    List<String> found = new ArrayList<>();

    new ReadImages(new LocateImages.Stored(some, "a", Batch.NO_MARC))
        .forEach(
            new OnlyHolders(),
            row -> {
              RecordImage image = Wire.decode(row.value().toArray(), RecordImage.class);
              found.add(row.key() + "=" + image.fields().get("v").text(0));
            });

    assertThat(found).containsExactly("a:7=v7", "a:900=v900");
  }

  /** The work and its answer travel as they do between nodes. */
  private final class OnlyHolders implements FileSource, FileWork.Runner {
    @Override
    public byte[] read(FileRef file, int offset, int length) {
      throw new AssertionError("the segment was fetched");
    }

    @Override
    public FileWork.Runner holders() {
      return this;
    }

    @Override
    public <A extends Packed> A run(FileWork<A> work) {
      FileWork<?> sent = Wire.decode(Wire.encode(work), FileWork.class);
      return Wire.decode(Wire.encode(sent.run(files)), work.answerType());
    }
  }
}
