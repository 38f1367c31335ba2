package org.evenmatch.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.diff.DiffFields;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OlderDigestsTest {
  @Test
  void anEditOfFormat6IsUndoneByALaterRelease(@TempDir Path scratch) throws IOException {
    byte[] book = "=LDR  00000nam a2200000 a 4500\n=001  1\n=245  10$aEmma\n".getBytes(UTF_8);
    List<RecordChunk> chunks = new ArrayList<>();
    RecordFiles.read(
        "a.mrk",
        new ByteArrayInputStream(book),
        ReadOptions.DEFAULT.withSource("s"),
        scratch,
        chunks::add);
    RecordChunk chunk = chunks.getFirst();
    ByteWriter stored = new ByteWriter();
    new DiffFields.Digests(DiffFields.of(null), chunk).write(0, stored);
    ByteWriter now = new ByteWriter();
    SnapshotDiff.digests(chunk).accept(now, 0);
    assertThat(new RecordChange.Content(ByteSlice.of(stored), ByteSlice.of(now)).differs())
        .isFalse();
    assertThat(new RecordChange.Content(ByteSlice.of("x".repeat(32)), ByteSlice.of(now)).differs())
        .isTrue();
  }
}
