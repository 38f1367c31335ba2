package org.evenmatch.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xerial.snappy.Snappy;

final class NativeLibrariesTest {
  @Test
  void parquetsCodecsNeedNoFilesOnceANodeHasStarted(@TempDir Path folder)
      throws IOException, InterruptedException {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + Files.createDirectory(folder.resolve("tmp")),
                "-cp",
                System.getProperty("java.class.path"),
                LaterShortage.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(node.getInputStream().readAllBytes(), UTF_8);

    assertThat(node.waitFor()).as(output).isZero();
  }

  /** After the start, no file can be made in the temporary folder. */
  static final class LaterShortage {
    private LaterShortage() {}

    public static void main(String[] args) throws IOException {
      NativeLibraries.load();
      Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
      PathUtils.deleteDirectory(temporary);
      Files.createFile(temporary);

      Snappy.compress(new byte[1]);
      Brotli4jLoader.ensureAvailability();
    }
  }
}
