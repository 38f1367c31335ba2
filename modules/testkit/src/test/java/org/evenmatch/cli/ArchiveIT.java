package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.consensus.RatisPatchTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/** The release archive, unpacked away from the checkout and run in a bare environment. */
@Timeout(600)
class ArchiveIT {
  private final String version = System.getProperty("evenmatch.version");
  private final Path archive =
      Path.of("target", "evenmatch-" + version + ".tar.gz").toAbsolutePath();
  @TempDir Path folder;

  @Test
  void runsTheDemoThroughALinkWithoutMaven() throws Exception {
    Files.createDirectory(folder.resolve("a b"));
    shell("tar -xzf '" + archive + "' -C 'a b' && ln -s 'a b'/*/bin/evenmatch link");
    Files.writeString(folder.resolve("mvn"), "#!/bin/sh\nexit 1\n").toFile().setExecutable(true);

    RatisPatchTest.assertRunsPatched(Path.of("target", "evenmatch.jar"));
    RatisPatchTest.assertRunsPatched(folder.resolve("a b/evenmatch-" + version + "/evenmatch.jar"));
    assertThat(shell("./link --version")).isEqualTo("evenmatch " + version + "\n");
    assertThat(shell("./link \"$(printf 'b\\303\\274cher')\" 2>&1; echo $?"))
        .contains("'bücher'")
        .endsWith("2\n");
    // The launcher leaves an empty cache if it cannot make one, and commands are then just slower.
    assertThat(shell("find 'a b' -name '*.aot' -size +1000")).isNotBlank();
    assertThat(shell("./link completion")).contains("--min-score");
    assertThat(shell("./link demo --scale 0.00001"))
        .contains("node5", "HASHING BY KEY", "entities, such as");
    for (String option : List.of("-Xmn200m", "-Xmx48m", "-XX:NewSize=200m", "-XX:+UseG1GC")) {
      String link = "EVENMATCH_JAVA_OPTS=" + option + " ./link ";
      assertThat(shell(link + "--version")).isEqualTo("evenmatch " + version + "\n");
      assertThat(shell(link + "load --help")).startsWith("Usage");
      assertThat(shell(link + "generate --help")).startsWith("Usage");
    }
    String unusableTemp = "EVENMATCH_JAVA_OPTS='-Djava.io.tmpdir=missing -XX:+UseG1GC'";
    assertThat(
            shell(unusableTemp + " ./link node --data d --credentials c --seeds s 2>&1; echo $?"))
        .contains("cannot run the compression library from missing")
        .endsWith("2\n");
  }

  @Test
  void readsXzAfterItsFolderHasMoved() throws Exception {
    shell("tar -xzf '" + archive + "' && evenmatch-*/bin/evenmatch --version");
    shell("mv evenmatch-* moved");
    try (var out =
        new XZOutputStream(Files.newOutputStream(folder.resolve("a.mrk.xz")), new LZMA2Options())) {
      out.write(
          "=LDR  00000nam a2200000   4500\n=001  1\n=245  10$aEmma\n"
              .getBytes(StandardCharsets.UTF_8));
    }

    assertThat(shell("moved/bin/evenmatch dedupe a.mrk.xz --out result 2>&1"))
        .contains("Read 1 record");
  }

  private String shell(String command) throws IOException, InterruptedException {
    Path errors = folder.resolve("errors.txt");
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", command)
            .directory(folder.toFile())
            .redirectError(errors.toFile());
    builder.environment().clear();
    builder.environment().put("PATH", folder + ":" + System.getenv("PATH"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    String out = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, Files.readString(errors)).isZero();
    return out;
  }
}
