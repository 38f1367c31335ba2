package org.evenmatch.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.RecordsRead;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a data set's records back from a cluster. */
final class RecordsIT {
  @TempDir Path scratch;

  @Test
  void anExportKeepsItsSnapshotThroughADropAndTheDeathOfEveryNode() throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 3)) {
      Files.write(scratch.resolve("north.mrc"), books(0, 5000, "First"));
      Files.write(scratch.resolve("changes.mrc"), books(4000, 5100, "Second"));
      Files.writeString(scratch.resolve("south.csv"), "id,title\n1,Salt\n");
      cluster.run("load", "d", "north.mrc", "--source", "north").ok();
      cluster.run("load", "d", "changes.mrc", "--source", "north").ok();
      cluster.run("load", "d", "south.csv", "--source", "south").ok();
      String expected =
          new String(books(0, 4000, "First"), UTF_8)
              + new String(books(4000, 5100, "Second"), UTF_8);

      assertThat(cluster.run("records", "d", "--source", "south").ok())
          .isEqualTo("id,title\nsouth:1,Salt\n");
      assertThat(cluster.run("records", "d").ok().lines()).hasSize(1 + 5100 + 1);
      assertThat(cluster.run("records", "d", "--source", "east").exit()).isEqualTo(2);
      TestCluster.Result refused = cluster.run("records", "d", "--format", "marcxml");
      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.out()).isEmpty();
      assertThat(refused.err()).contains("lack: south.", "reload");

      try (Client client = cluster.connect("cluster.yaml");
          RecordsRead read =
              new RecordsRead(
                  client,
                  ApiCall.get("datasets", "d", "records", "parts").with("source", "north"),
                  OutputFormat.named("marc"))) {
        cluster.run("drop", "dataset", "d").ok();
        ByteArrayOutputStream out =
            new ByteArrayOutputStream() {
              @Override
              public synchronized void write(byte[] bytes, int from, int length) {
                if (size() == 0) {
                  cluster.kill(cluster.nodes("up").toArray(String[]::new));
                  cluster.cluster("start").ok();
                }
                super.write(bytes, from, length);
              }
            };
        read.export().writeTo(out);
        assertThat(Arrays.mismatch(out.toByteArray(), expected.getBytes(UTF_8))).isEqualTo(-1);
      }
    }
  }

  /** Their notes hardly compress, so that they fill several parts. */
  private static byte[] books(int first, int end, String title) {
    ByteWriter file = new ByteWriter();
    for (int id = first; id < end; id++) {
      byte[] note = new byte[3000];
      new SplittableRandom(id).nextBytes(note);
      List<WholeField> fields =
          List.of(
              WholeField.of("001", "b" + id),
              WholeField.of("245", "10\u001Fa" + title + " café"),
              WholeField.of("500", "  \u001Fa" + Base64.getEncoder().encodeToString(note)));
      MarcFormat.MARC.write(new WholeRecord("00000nam a2200000 a 4500", fields), "a book", file);
    }
    return file.toArray();
  }
}
