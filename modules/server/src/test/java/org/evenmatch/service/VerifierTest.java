package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.KeyHash;
import org.evenmatch.result.FileAudit;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Mask;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.MatchDigest;
import org.evenmatch.result.ScoreSummary;
import org.junit.jupiter.api.Test;

class VerifierTest {
  @Test
  void aFileThatReadersWouldSkipWronglyIsAFault() {
    Manifest manifest =
        new Manifest(
            null,
            List.of(new Manifest.Part(new FileRef("f", 1, List.of()), 3)),
            List.of(Manifest.Index.ofAllKeys(KeyHash.STRONG, 1, 0)),
            Mask.NONE,
            null,
            new ScoreSummary(0, new double[] {2.5}, null, ScoreSummary.Kept.NONE));

    assertThat(Verifier.compare(manifest, 0, 3, 2.5)).isEmpty();
    assertThat(Verifier.compare(manifest, 0, 3, 2.6))
        .singleElement()
        .asString()
        .contains("a higher score");
    assertThat(Verifier.compare(manifest, 0, 4, 2.5))
        .singleElement()
        .asString()
        .contains("the 3 pairs");
  }

  @Test
  void aMatchFileThatDiffersFromItsPartIsAFault() {
    Manifest.Part matches = new Manifest.Part(new FileRef("m", 1, List.of()), 2);
    ScoreSummary.Kept kept = new ScoreSummary.Kept(1, new TreeMap<>(Map.of(0, matches)));
    Manifest manifest =
        new Manifest(
            null,
            List.of(new Manifest.Part(new FileRef("f", 1, List.of()), 3)),
            List.of(Manifest.Index.ofAllKeys(KeyHash.STRONG, 1, 0)),
            Mask.NONE,
            null,
            new ScoreSummary(0, new double[] {2.5}, null, kept));

    assertThat(Verifier.compareMatchFiles("", manifest, 1, _ -> new MatchDigest.Answer(2, 7)))
        .isEmpty();
    assertThat(Verifier.compareMatchFiles("", manifest, 1, _ -> new MatchDigest.Answer(1, 7)))
        .hasSize(1);
    assertThat(
            Verifier.compareMatchFiles(
                "",
                manifest,
                1,
                digest -> new MatchDigest.Answer(2, digest.file().name().hashCode())))
        .containsExactly("file m does not hold the matches of file f");
  }

  @Test
  void aMatchFileIsCheckedWithItsMaskedPairsToo() {
    Manifest.Part matches = new Manifest.Part(new FileRef("m", 1, List.of()), 2);
    Mask.Piece bucket = new Mask.Piece(new FileRef("k", 1, List.of()), 0, new int[] {0, 1});
    Manifest manifest =
        new Manifest(
            null,
            List.of(new Manifest.Part(new FileRef("f", 1, List.of()), 3)),
            List.of(Manifest.Index.ofAllKeys(KeyHash.STRONG, 1, 0)),
            new Mask(1, 1, List.of(bucket), new int[][] {{0, 1}}),
            null,
            new ScoreSummary(
                0,
                new double[] {2.5},
                null,
                new ScoreSummary.Kept(1, new TreeMap<>(Map.of(0, matches)))));

    assertThat(
            Verifier.compareMatchFiles(
                "",
                manifest,
                1,
                digest -> new MatchDigest.Answer(digest.part().mask().isEmpty() ? 2 : 1, 7)))
        .isEmpty();
  }

  @Test
  void everyFileIsAuditedOnceWithOthersOfItsHolders() {
    List<MaskedFile> parts =
        IntStream.range(0, 3000)
            .mapToObj(i -> new FileRef("f" + i, 1 << 20, List.of("a" + i % 10, "b" + i % 3)))
            .map(file -> MaskedFile.whole(file, 20_000_000))
            .toList();

    List<FileAudit> audits = Verifier.audits("", parts, 1);

    assertThat(
            audits.stream()
                .flatMap(audit -> audit.files().stream())
                .map(part -> part.file().name())
                .sorted())
        .isEqualTo(parts.stream().map(part -> part.file().name()).sorted().toList());
    assertThat(audits)
        .hasSize(300)
        .allMatch(
            audit ->
                Set.copyOf(audit.files().stream().map(part -> part.file().holders()).toList())
                        .size()
                    == 1);
    assertThat(audits.stream().flatMapToInt(audit -> Arrays.stream(audit.sampleSizes())).sum())
        .isEqualTo(1000);
    assertThat(Verifier.audits("", List.of(), 1)).isEmpty();
  }
}
