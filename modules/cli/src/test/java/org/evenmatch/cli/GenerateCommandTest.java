package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.job.JobFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GenerateCommandTest {
  @TempDir Path folder;

  /** Benchmarks compare commits on the generated night, so its bytes must not drift. */
  @ParameterizedTest
  @CsvSource({
    "--scale 1e-6, jsonl, a7c88a1cde642284f3808dfdf320fbdd8d96dabcdc85cf93345c9b1ee78c7c5f",
    "--scale 1e-6 --marc, mrc, ffa033933c4ef9e4ff49ecbc87589a22761c376510150e175dcf549be4e235e4"
  })
  void writesTheSameNightOnEveryCommit(String options, String extension, String sha256)
      throws Exception {
    assertThat(generate(options)).isZero();
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    for (int source = 0; source < 4; source++) {
      digest.update(
          Files.readAllBytes(folder.resolve("records/lib000" + source + "-part0." + extension)));
    }
    assertThat(HexFormat.of().formatHex(digest.digest())).isEqualTo(sha256);
    assertThat(JobFile.parse(Files.readString(folder.resolve("job.yaml"))).dataset())
        .isEqualTo("night");
  }

  @Test
  void aFolderTakesMorePartsAndChangesButNoOtherNight() {
    assertThat(generate("--giant 100 --parts 2 --part 0")).isZero();
    assertThat(generate("--giant 100 --parts 2 --part 1 --truth")).isZero();
    assertThat(generate("--giant 100 --parts 2 --changes 0.5")).isZero();
    assertThat(folder.resolve("truth/entities-part1.csv")).exists();
    assertThat(folder.resolve("changes")).isDirectoryContaining("glob:**.jsonl");
    assertThat(generate("--giant 100 --parts 2 --changes 0.5 --night 2")).isZero();
    assertThat(generate("--giant 100 --parts 2 --changes 0.5 --night 2 --dumps")).isZero();
    for (String each : List.of("changes", "deleted", "records")) {
      assertThat(folder.resolve("night2").resolve(each)).isNotEmptyDirectory();
    }
    assertThat(generate("--giant 100 --parts 2 --marc")).isEqualTo(2);
    assertThat(generate("--giant 100 --parts 3")).isEqualTo(2);
    assertThat(generate("--giant 100 --parts 2 --changes 0.1")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--seed 1",
        "--scale 2",
        "--scale NaN",
        "--giant 1",
        "--giant 9 --scale 1",
        "--giant 9 --parts 0",
        "--giant 9 --part 1",
        "--giant 9 --changes 0",
        "--giant 9 --sample 1",
        "--giant 9 --sources",
        "--giant 9 --kind series",
        "--giant 9 --marc --kind small",
        "--scale 1e-6 --kind distinct",
        "--giant 9 --night 1",
        "--giant 9 --night 0 --changes 0.1",
        "--giant 9 --changes 0.1 --dumps",
        "--giant 9 --job job.yaml",
        "--giant 9 --dataset a:b"
      })
  void refusesBadOptionsAndWritesNothing(String options) {
    assertThat(generate(options)).isEqualTo(2);
    assertThat(folder).isEmptyDirectory();
  }

  private int generate(String options) {
    return Main.run(
        Stream.concat(
                Stream.of("generate", "--out", folder.toString()), Stream.of(options.split(" ")))
            .toArray(String[]::new));
  }
}
