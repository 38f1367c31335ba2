package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.MatchDigest;
import org.evenmatch.result.PairScans;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job keeps its rare matches apart, and readers get from them what the pages hold. */
class MatchFilesTest {
  private static final int FIELDS = 5;

  /** Fields without weight, which make so many outcomes that tiles are factored. */
  private static final int IDLE_FIELDS = 8;

  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  /** The blocks are scored in tiles of sub-blocks, in one tile each, and many to a page. */
  @ParameterizedTest
  @ValueSource(ints = {6000, 300, 20})
  void theMatchFilesGiveThePairsOfThePagesInTheirOrder(int blockSize) {
    String job = job(4);
    Flow.Commit commit =
        run(job, blockSize == 20 ? 200_000 : blockSize == 300 ? 30_000 : 6000, blockSize);
    Manifest manifest = manifest(commit, job);
    Map<Integer, Manifest.Part> kept = manifest.scores().kept().files();

    assertThat(kept).isNotEmpty();
    kept.forEach(
        (number, matches) -> {
          FileRef part = manifest.parts().get(number).file();
          assertThat(commit.keep()).contains(matches.file());
          assertThat(manifest.partsReaching(4))
              .contains(MaskedFile.whole(matches.file(), matches.pairs()));
          assertThat(matches.file().size()).isLessThan(part.size());
          MatchDigest.Answer digest =
              new MatchDigest(job, manifest.source(number, 4), -9).run(files);
          assertThat(digest)
              .isEqualTo(new MatchDigest(job, manifest.source(number), 4).run(files))
              .isNotEqualTo(new MatchDigest(job, manifest.source(number), 5).run(files));
          assertThat(digest.pairs()).isEqualTo(matches.pairs());
        });
    for (double minScore : new double[] {3, 4, 4.5}) {
      assertThat(read(job, manifest.partsReaching(minScore), minScore))
          .isNotEmpty()
          .isEqualTo(read(job, manifest.sources(), minScore));
    }
  }

  @Test
  void aBlockInWhichMostPairsMatchKeepsOnlyItsPages() {
    Manifest manifest = manifest(run(job(1), 6000, 6000), job(1));

    assertThat(manifest.scores().kept().files()).isEmpty();
    assertThat(manifest.partsReaching(1)).isEqualTo(manifest.sources());
  }

  @Test
  void layeredTilesAreNotDecodedByTheJob() {
    String job = job(4, FIELDS);

    assertThat(manifest(run(job, 6000, 6000), job).scores().kept().files()).isEmpty();
  }

  private List<String> read(String job, List<MaskedFile> parts, double minScore) {
    Outcomes outcomes = new Outcomes(JobFile.parse(job).model());
    List<String> pairs = new ArrayList<>();
    PairScans.read(
        PairScans.ofAll(parts, minScore),
        1,
        scan -> scan.run(files, () -> outcomes),
        outcomes,
        batch -> {
          for (int i = 0; i < batch.size(); i++) {
            Column ids = batch.ids();
            pairs.add(
                ids.text(batch.left()[i])
                    + " "
                    + ids.text(batch.right()[i])
                    + " "
                    + batch.scores()[i]);
          }
        });
    return pairs;
  }

  private static String job(int threshold) {
    return job(threshold, FIELDS + IDLE_FIELDS);
  }

  /** A pair scores the number of equal ones among its first fields. */
  private static String job(int threshold, int fields) {
    return "{dataset: d, blocking: [[key]], threshold: %d, compare: %s}"
        .formatted(
            threshold,
            IntStream.range(0, fields)
                .mapToObj(
                    field ->
                        "{field: f%d, levels: [{exact: true, weight: %d}], else: 0}"
                            .formatted(field, field < FIELDS ? 1 : 0))
                .toList());
  }

  private Flow.Commit run(String job, int records, int blockSize) {
    Random random = new Random(blockSize);
    Map<String, Column> columns = new HashMap<>();
    columns.put("key", column(IntStream.range(0, records).map(i -> i / blockSize)));
    for (int field = 0; field < FIELDS + IDLE_FIELDS; field++) {
      columns.put("f" + field, column(random.ints(records, 0, field < FIELDS ? 11 : 1000)));
    }
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(new RecordChunk(column(IntStream.range(0, records)), columns, new BitSet()));
      Snapshot snapshot = new Snapshot(List.of(writer.finish(null, false)));
      return new LocalFlows(1, files).run(new MatchFlow(job, snapshot)).commit();
    }
  }

  private static Column column(IntStream values) {
    return Column.of(values.mapToObj(value -> List.of("v" + value)).toList());
  }

  private Manifest manifest(Flow.Commit commit, String job) {
    return Manifest.read(files, ((MatchResult) commit.result()).manifest(), JobFile.parse(job));
  }
}
