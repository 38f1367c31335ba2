package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every command of the tutorial, in order, in one shell. */
class TutorialIT {
  @Test
  void theTutorialWorks(@TempDir Path temp) throws IOException, InterruptedException {
    String output = PageScript.run(temp, String.join("", PageScript.blocks("docs/tutorial.md")));
    assertThat(figure(output, "precision")).isGreaterThan(0.999);
    assertThat(figure(output, "recall")).isGreaterThan(0.94);
    List<String> entities = Files.readAllLines(temp.resolve("merged/entities.csv"));
    assertThat(entities).hasSameSizeAs(Files.readAllLines(temp.resolve("sample/truth.csv")));
    assertThat(sorted(temp.resolve("merged/matches.csv")))
        .isEqualTo(sorted(temp.resolve("matches.csv")));
    assertThat(sorted(temp.resolve("merged/entities.csv")))
        .isEqualTo(sorted(temp.resolve("entities.csv")));
    assertThat(marcRecords(temp.resolve("union.mrc")))
        .isEqualTo(
            entities.stream().skip(1).map(row -> row.replaceFirst(".*,", "")).distinct().count());
    assertThat(marcRecords(temp.resolve("update.mrc"))).isEqualTo(2);
    assertThat(sorted(temp.resolve("library1-changes.csv")))
        .map(row -> row.replaceFirst(",e[0-9-]+,", ",OLD,"))
        .containsExactly("library1:1,OLD,", "library1:2,OLD,");
  }

  private static long marcRecords(Path file) throws IOException {
    return Files.readString(file).chars().filter(c -> c == 0x1D).count();
  }

  private static double figure(String output, String name) {
    Matcher line =
        Pattern.compile("(?m)^that match +(?<precision>\\S+) +(?<recall>\\S+)").matcher(output);
    assertThat(line.find()).as(output).isTrue();
    return Double.parseDouble(line.group(name));
  }

  private static List<String> sorted(Path table) throws IOException {
    return Files.readAllLines(table).stream().skip(1).sorted().toList();
  }
}
