package org.evenmatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SideTableTest {
  @TempDir private Path folder;

  @Test
  void isCsvUnlessItsNameSaysOtherwise() throws IOException {
    assertThat(written("rejects.log")).hasContent("a,b\n1,\"x,y\"\n");
    assertThat(written("rejects.tsv")).hasContent("a\tb\n1\tx,y\n");
    try (InputStream in = new GZIPInputStream(Files.newInputStream(written("matrix.csv.gz")))) {
      assertThat(new String(in.readAllBytes(), UTF_8)).isEqualTo("a,b\n1,\"x,y\"\n");
    }
  }

  @Test
  void refusesANameThatPromisesAnotherKindOfFile() {
    assertThatThrownBy(() -> written("matrix.xlsx")).hasMessageContaining("cannot be written");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void writesIntoAPipeAndLeavesItInPlace() throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process reader = new ProcessBuilder("cat", pipe.toString()).start();
    try {
      assertThat(Files.isRegularFile(written("pipe"))).isFalse();
      assertThat(reader.inputReader().readLine()).isEqualTo("a,b");
    } finally {
      reader.destroy();
    }
  }

  private Path written(String name) throws IOException {
    try (SideTable table = new SideTable(folder.resolve(name), List.of())) {
      table.publish(List.of("a", "b"), List.of(List.of("1", "x,y")));
    }
    return folder.resolve(name);
  }
}
