package org.evenmatch.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.override.Decision.Kind;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverrideTablesTest {
  @Test
  void aTableGivesBackEveryKindOfDecisionInItsTurn(@TempDir Path folder) throws IOException {
    String likeAnArray = "[\"x\",\"y\"]";
    List<Decision> decisions =
        List.of(
            Decision.of("z", likeAnArray, note(Kind.TOGETHER)),
            Decision.of(" a", "=b;c", note(Kind.MOVE)),
            Decision.of("a", "b", note(Kind.APART)),
            Decision.split(List.of(likeAnArray), List.of(likeAnArray, "c", "d"), note(Kind.SPLIT)));
    Path table = folder.resolve("overrides.csv");
    try (OutputStream out = Files.newOutputStream(table)) {
      OverrideTables.write(decisions, TableFormat.CSV, out);
    }

    List<Decision> read = new ArrayList<>();
    OverrideTables.read(table, read::add);

    assertThat(read).isEqualTo(decisions);
  }

  @Test
  void anIdThatIsNotUtf8IsRefused(@TempDir Path folder) throws IOException {
    Path table = folder.resolve("overrides.csv");
    Files.writeString(
        table, "decision,id_l,id_r\napart,a,caf\u00e9\n", StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> OverrideTables.read(table, _ -> {}))
        .hasMessageContaining("line 2: the text is not UTF-8");
  }

  private static Decision.Note note(Kind kind) {
    return new Decision.Note(kind, 0, "", "");
  }
}
