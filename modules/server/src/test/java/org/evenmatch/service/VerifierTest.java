package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.result.FileAudit;
import org.evenmatch.result.Manifest;
import org.junit.jupiter.api.Test;

class VerifierTest {
  @Test
  void everyFileIsAuditedOnceWithOthersOfItsHolders() {
    List<Manifest.Part> parts =
        IntStream.range(0, 3000)
            .mapToObj(i -> new FileRef("f" + i, 1 << 20, List.of("a" + i % 10, "b" + i % 3)))
            .map(file -> new Manifest.Part(file, 20_000_000, 0))
            .toList();

    List<FileAudit> audits = Verifier.audits("", parts, 1);

    assertThat(audits.stream().flatMap(audit -> audit.files().stream()).map(FileRef::name).sorted())
        .isEqualTo(parts.stream().map(part -> part.file().name()).sorted().toList());
    assertThat(audits)
        .hasSize(300)
        .allMatch(
            audit -> Set.copyOf(audit.files().stream().map(FileRef::holders).toList()).size() == 1);
    assertThat(audits.stream().flatMapToInt(audit -> Arrays.stream(audit.sampleSizes())).sum())
        .isEqualTo(1000);
    assertThat(Verifier.audits("", List.of(), 1)).isEmpty();
  }
}
