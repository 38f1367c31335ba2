package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.evenmatch.faults.FaultyFiles.Call;
import org.evenmatch.faults.FaultyFiles.Effect;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A process copies a file of zeros, and the rule strikes its reads or its writes. */
final class FaultyFilesTest {
  private Path dir;
  private FaultyFiles faults;

  @BeforeEach
  void build(@TempDir Path folder) throws IOException, InterruptedException {
    Harness.assume("test -d /proc/self/fd && cc --version >/dev/null");
    dir = folder.toRealPath();
    faults = new FaultyFiles(FaultyFiles.build(Path.of("."), dir), dir.resolve("rule"));
    Files.write(dir.resolve("from"), new byte[100]);
  }

  @ParameterizedTest
  @EnumSource
  void callsOnOnlyTheNamedFilesFailOrFlipOneBit(Call call) throws Exception {
    assertThat(copy(Effect.FAILED, call, "other").waitFor()).isZero();
    assertThat(faults.hits()).isZero();
    assertThat(copy(Effect.FAILED, call, "@(from|to)").waitFor()).isOne();

    assertThat(copy(Effect.FLIPPED, call, "@(from|to)").waitFor()).isZero();
    assertThat(BitSet.valueOf(Files.readAllBytes(dir.resolve("to"))).cardinality()).isOne();
    assertThat(faults.hits()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aStuckCallGoesOnOnceTheRuleEnds(Call call) throws Exception {
    Process copy = copy(Effect.STUCK, call, "@(from|to)");
    try {
      while (faults.hits() == 0 && copy.isAlive()) {
        Thread.sleep(5);
      }
      assertThat(dir.resolve("to")).isEmptyFile();
    } finally {
      faults.end();
    }
    assertThat(copy.waitFor()).isZero();
    assertThat(dir.resolve("to")).hasBinaryContent(new byte[100]);
  }

  private Process copy(Effect effect, Call call, String names) throws IOException {
    faults.begin(effect, call, dir + "/" + names, 1, 7);
    var builder = new ProcessBuilder("dd", "if=from", "of=to").directory(dir.toFile());
    builder.environment().putAll(faults.environment());
    return builder.start();
  }
}
