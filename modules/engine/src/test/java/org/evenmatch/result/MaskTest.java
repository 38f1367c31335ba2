package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.KeyHash;
import org.evenmatch.job.Keys;
import org.evenmatch.match.RandomCatalog;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaskTest {
  private static final int SIDE = 400;

  private final MemoryFiles files = new MemoryFiles();
  private final Outcomes outcomes =
      new Outcomes(JobFile.parse("{dataset: d, blocking: [[k]], compare: []}").model());

  /** With many ids of other files, the mask is too long to be held whole. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50_000})
  void aScanGoesOnWhereItsAnswerEndedAndLeavesOutMaskedPairs(int otherIds) {
    ByteWriter file = new ByteWriter();
    file.writeVar(ResultFile.VERSION);
    byte[] members =
        PackedIds.pack(
            Column.of(IntStream.range(0, 2 * SIDE).mapToObj(i -> List.of("r" + i)).toList()));
    file.writeSized(members, 0, members.length);
    file.writeVar(1);
    new PageShape.Rectangle(0, SIDE, SIDE).writeTo(file);
    CodePage.of(new long[SIDE * SIDE], SIDE * SIDE).writeTo(file);
    FileRange mask =
        mask(
            Stream.concat(
                Stream.of("r7", "r555"), new Random(1).longs(otherIds).mapToObj(Long::toString)));

    List<String> pairs = read(new MaskedFile(files.save(file), 0, 1, List.of(mask)));

    assertThat(pairs.stream().distinct().count()).isEqualTo(399 * 399).isEqualTo(pairs.size());
    assertThat(pairs).noneMatch(pair -> pair.contains("r7 ") || pair.contains("r555 "));
    assertThat(read(new MaskedFile(files.save(file), 0, 2, List.of(mask)))).hasSize(SIDE * SIDE);
  }

  @Test
  void aShardReadsTheBucketOfEachOfItsKeys() {
    Random random = new Random(1);
    List<Mask.Piece> pieces =
        IntStream.range(0, 11)
            .mapToObj(
                i ->
                    new Mask.Piece(
                        new FileRef("m" + i, 7, List.of()),
                        7 * i,
                        IntStream.rangeClosed(0, 7).toArray()))
            .toList();
    Manifest.Index layer =
        new Manifest.Index(
            KeyHash.STRONG,
            new int[] {0, 1, 30, 31, 100},
            new int[] {0, 1, 2, 3, 4},
            List.of(),
            true);
    Mask mask = new Mask(1, 77, pieces, new int[0][]).over(List.of(layer), 4);

    for (long key : random.longs(5000).toArray()) {
      int bucket = Keys.range(key, 77);
      assertThat(mask.of(layer.shardOf(key)))
          .filteredOn(range -> range.file().name().equals("m" + bucket / 7))
          .singleElement()
          .matches(
              range ->
                  range.offset() <= bucket % 7 && bucket % 7 < range.offset() + range.length());
    }
    assertThat(mask.of(0)).containsExactly(new FileRange(pieces.getFirst().file(), 0, 1));
    assertThatThrownBy(() -> mask.over(List.of(layer), 5)).hasMessageContaining("no index names");
  }

  @Test
  void morePairsCannotGoThanThereWere() {
    Histogram pairs = new Histogram(outcomes);
    Histogram gone = new Histogram(outcomes);
    pairs.add(0, 2);
    gone.add(0, 2);

    assertThat(pairs.subtract(gone).byScore()).isEmpty();
    assertThatThrownBy(() -> pairs.subtract(gone)).hasMessageContaining("than the result had");
  }

  /** Masks ids in the first two layers. */
  private FileRange mask(Stream<String> ids) {
    ByteWriter group = new ByteWriter();
    ids.forEach(id -> group.writeSized(id.getBytes(StandardCharsets.UTF_8), 0, id.length()));
    ByteWriter bucket = new ByteWriter();
    MaskBucket.extend(new byte[0], 2, group, bucket);
    return new FileRange(files.save(bucket), 0, bucket.size());
  }

  private List<String> read(MaskedFile file) {
    List<String> pairs = new ArrayList<>();
    PairScans.read(
        PairScans.ofAll(List.of(file), 0),
        1,
        scan -> scan.run(files, () -> outcomes),
        outcomes,
        batch -> RandomCatalog.describe(batch, pairs));
    return pairs;
  }
}
