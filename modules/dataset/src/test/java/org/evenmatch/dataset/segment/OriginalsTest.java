package org.evenmatch.dataset.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginalsTest {
  private final MemoryFiles files = new MemoryFiles();
  private final List<FileRange> reads = new ArrayList<>();
  private final FileSource watched =
      (file, offset, length) -> {
        reads.add(new FileRange(file, offset, length));
        return files.read(file, offset, length);
      };

  @Test
  void originalsFollowTheirRowsThroughSelectingJoiningAndStoring() {
    SplittableRandom random = new SplittableRandom(1);
    List<RecordChunk> chunks = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      RecordChunk chunk = chunk(1000 * i, 1 + random.nextInt(700));
      int rate = 1 << i;
      int[] rows =
          i % 4 == 0
              ? random.ints(50, 0, chunk.rows()).toArray()
              : IntStream.range(0, chunk.rows()).filter(_ -> random.nextInt(rate) > 0).toArray();
      chunks.add(Chunks.select(chunk, rows));
    }
    RecordChunk joined = Chunks.concatenate(chunks);
    Segment segment = Segment.write(joined, files);
    RecordChunk read = Wire.decode(Wire.encode(segment), Segment.class).read(files, _ -> true);

    assertThat(read.rows()).isEqualTo(joined.rows()).isGreaterThan(1000);
    assertThat(segment.hasOriginals()).isFalse();

    for (int row = 0; row < read.rows(); row++) {
      byte[] expected = original(Integer.parseInt(read.ids().text(row)));
      assertThat(read.originals().get(row)).isEqualTo(expected);
    }
  }

  @Test
  void marcComesBackFromPagesThatAreGroupedByTag() {
    SplittableRandom random = new SplittableRandom(2);
    List<byte[]> records = Stream.generate(() -> marc(random)).limit(4000).toList();
    Originals.Builder builder = new Originals.Builder();
    for (int row = 0; row < records.size(); row++) {
      builder.add(row, records.get(row), records.get(row).length);
    }
    List<Originals.Page> pages = builder.finish(records.size());
    Originals read = Originals.of(pages);

    assertThat(pages).hasSizeGreaterThan(2);
    assertThat(new ByteReader(Compression.decompressFrames(pages.get(1).frame())).readInt())
        .isNegative();
    for (int row = 0; row < records.size(); row++) {
      assertThat(read.get(row)).isEqualTo(records.get(row));
    }
  }

  /** A leader and fields of any bytes, with any of the 1,000 tags, an odd one or none. */
  private static byte[] marc(SplittableRandom random) {
    ByteWriter record = new ByteWriter();
    random.ints(24, 0, 256).forEach(record::writeByte);
    for (int left = random.nextInt(30); left > 0; left--) {
      String tag = Integer.toString(1000 + random.nextInt(1000)).substring(1);
      int digits = random.nextInt(10) == 0 ? random.nextInt(3) : 3;
      record.write(tag.substring(0, digits).getBytes(StandardCharsets.US_ASCII));
      random.ints(random.nextInt(1 << random.nextInt(9)), 0, 256).forEach(record::writeByte);
      record.writeByte(0x1E);
    }
    return record.toArray();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5000})
  void readingFieldsFetchesNoOriginal(int rows) {
    Segment segment = Segment.write(chunk(0, rows), files);

    assertThat(segment.read(watched, "v"::equals).fields()).containsOnlyKeys("v");
    assertThat(segment.readSample(watched, "v"::equals).rows()).isBetween(1, 300);
    assertThat(reads).allMatch(read -> read.offset() + read.length() <= segment.columnBytes());
    assertThat(segment.columnBytes()).isLessThan(segment.file().size() / 10);
  }

  @Test
  void oneOriginalTakesOnePage() {
    Segment segment = Segment.write(chunk(0, 5000), files);

    RecordChunk one = segment.read(watched, FieldNames.ORIGINAL::equals, new int[] {3210});

    assertThat(one.originals().get(0)).isEqualTo(original(3210)).isNotNull();
    assertThat(reads.stream().mapToInt(FileRange::length).sum()).isLessThan(560 << 10);
  }

  private static byte @Nullable [] original(int id) {
    SplittableRandom random = new SplittableRandom(id);
    byte[] original = new byte[1000 + random.nextInt(2000)];
    random.nextBytes(original);
    return id % 500 >= 490 ? null : original;
  }

  private static RecordChunk chunk(int first, int rows) {
    Originals.Builder originals = new Originals.Builder();
    for (int row = 0; row < rows; row++) {
      byte[] original = original(first + row);
      if (original != null) {
        originals.add(row, original, original.length);
      }
    }
    Column ids =
        Column.of(IntStream.range(first, first + rows).mapToObj(id -> List.of("" + id)).toList());
    return new RecordChunk(
        ids, Map.of("v", ids), new BitSet(), Originals.of(originals.finish(rows)));
  }
}
