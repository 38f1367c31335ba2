package org.evenmatch.format.marc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarcRevisionsTest {
  @Test
  void everyFieldHasARevisionUpToTheReaders(@TempDir Path scratch) throws IOException {
    Set<String> fields = new HashSet<>();
    RecordFiles.read(
        "a.mrc",
        new ByteArrayInputStream(MarcSamples.utf8(MarcSamples.book("1", "245 10$aSalt"))),
        ReadOptions.DEFAULT.withSource("s"),
        scratch,
        chunk -> fields.addAll(chunk.fields().keySet()));

    assertThat(MarcRevisions.addedSince(0))
        .as("a new field needs an entry in MarcRevisions")
        .containsExactlyInAnyOrderElementsOf(fields);
    assertThat(MarcRevisions.addedSince(MarcRevisions.READER)).isEmpty();
    assertThat(MarcRevisions.changedSince(MarcRevisions.READER)).isEmpty();
  }
}
