package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.KeyHash;
import org.evenmatch.match.RandomCatalog;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.TablePack;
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
    ByteWriter file = square(SIDE);
    FileRange mask =
        mask(
            Stream.concat(
                Stream.of("r7", "r555"), new Random(1).longs(otherIds).mapToObj(Long::toString)));

    List<String> pairs = read(new MaskedFile(files.save(file), 0, 1, List.of(mask)));

    assertThat(pairs.stream().distinct().count()).isEqualTo(399 * 399).isEqualTo(pairs.size());
    assertThat(pairs).noneMatch(pair -> pair.contains("r7 ") || pair.contains("r555 "));
    assertThat(read(new MaskedFile(files.save(file), 0, 2, List.of(mask)))).hasSize(SIDE * SIDE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 12})
  void shortScansShareCallsAndKeepTheirOrder(int atOnce) {
    Random random = new Random(atOnce);
    FileRange mask = mask(Stream.of("r0", "r21"));
    List<String> nodes = new ArrayList<>(List.of("a", "b", "c", "d", "e"));
    List<MaskedFile> parts = new ArrayList<>();
    for (int part = 0; part < 40; part++) {
      int side = part < 8 ? 260 : 1 + random.nextInt(20);
      Collections.shuffle(nodes, random);
      FileRef file = files.save(square(side)).heldBy(List.copyOf(nodes.subList(0, 3)));
      parts.add(new MaskedFile(file, (long) side * side, 1, List.of(mask)));
    }
    AtomicInteger fullest = new AtomicInteger();
    PairScans.Runner runner =
        new PairScans.Runner() {
          @Override
          public PairScan.Answer run(PairScan scan) {
            return scan.run(files, () -> outcomes);
          }

          @Override
          public List<PairScan.Answer> runAll(List<PairScan> scans, List<String> holders) {
            assertThat(holders).hasSizeGreaterThan(1);
            assertThat(scans).allMatch(scan -> scan.file().file().holders().containsAll(holders));
            List<PairScan.Answer> answers = PairScan.runAll(scans, files, () -> outcomes);
            fullest.accumulateAndGet(
                answers.stream()
                    .flatMap(each -> each.sections().stream())
                    .mapToInt(PairScan.Found::count)
                    .sum(),
                Math::max);
            return answers;
          }
        };

    List<String> pairs = new ArrayList<>();
    PairScans.read(
        PairScans.ofAll(parts, 0),
        atOnce,
        runner,
        outcomes,
        batch -> RandomCatalog.describe(batch, pairs));

    assertThat(pairs.equals(parts.stream().flatMap(part -> read(part).stream()).toList())).isTrue();
    assertThat(fullest).hasValue(1 << 17);
  }

  @Test
  void aShardReadsWhatWentUnderEachOfItsKeys() {
    Manifest.Index layer =
        new Manifest.Index(
            KeyHash.STRONG,
            new int[] {0, 1, 30, 31, 100},
            new int[] {0, 1, 2, 3, 4},
            List.of(),
            true);
    LongStream edges =
        IntStream.of(1, 30, 31)
            .mapToLong(bucket -> HashSpan.part(bucket, 100).first() ^ Long.MIN_VALUE)
            .flatMap(key -> LongStream.of(key - 1, key));
    for (long key : LongStream.concat(edges, new Random(1).longs(5000)).toArray()) {
      assertThat(layer.spansOf(layer.shardOf(key))).anyMatch(span -> span.holds(Gone.ofKey(key)));
    }
    assertThatThrownBy(() -> Gone.NONE.shareOf(layer, 4)).hasMessageContaining("no index names");
  }

  /** The table is held whole, or passed through a filter, or probed by the file's ids. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10_000, 100_000})
  void eachSectionOfAFoldedFileLosesOnlyWhatWentAfterItsRound(int otherIds) {
    ByteWriter folded = new ByteWriter();
    for (int round : new int[] {3, 5, 7}) {
      ResultFile.append(files, new MaskedFile(files.save(square(10)), 0, round, List.of()), folded);
    }
    List<KeyedRow> rows = new ArrayList<>(List.of(went("r1", 2), went("r1", 5), went("r402", 6)));
    new Random(2).longs(otherIds).forEach(id -> rows.add(went("x" + id, 9)));
    Collections.sort(rows);
    TablePack pack = new TablePack(files, files, 64 << 20);
    Supplier<LayeredTable> table = pack.update(Gone.NONE.table(), rows, Long.MAX_VALUE);
    pack.save();
    Gone.Share share =
        new Gone(table.get(), rows.size(), 9)
            .shareOf(Manifest.Index.ofAllKeys(KeyHash.STRONG, 1, 3), 0);

    List<String> pairs = read(new MaskedFile(files.save(folded), 0, 3, List.of(), share));

    assertThat(pairs).hasSize(9 * 9 + 10 * 9 + 10 * 10);
  }

  private static KeyedRow went(String id, int round) {
    return KeyedRow.ofNumber(Gone.ofId(ByteSlice.of(id)), Gone.value(ByteSlice.of(id), round));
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

  /** A file with the pairs of so many records and as many others. */
  private static ByteWriter square(int side) {
    ByteWriter file = new ByteWriter();
    file.writeVar(ResultFile.VERSION);
    byte[] members =
        PackedIds.pack(
            Column.of(IntStream.range(0, 2 * SIDE).mapToObj(i -> List.of("r" + i)).toList()));
    file.writeSized(members, 0, members.length);
    file.writeVar(1);
    new PageShape.Rectangle(0, SIDE, side).writeTo(file);
    CodePage.of(new long[side * side], side * side).writeTo(file);
    return file;
  }

  /** Masks ids in the first two layers, as format 7 did. */
  private FileRange mask(Stream<String> ids) {
    ByteWriter group = new ByteWriter();
    ids.forEach(id -> group.writeSized(id.getBytes(StandardCharsets.UTF_8), 0, id.length()));
    ByteWriter groups = new ByteWriter();
    groups.writeVar(2);
    groups.writeSized(group.array(), 0, group.size());
    byte[] content = Compression.compress(groups);
    ByteWriter bucket = new ByteWriter();
    bucket.writeSized(content, 0, content.length);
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
