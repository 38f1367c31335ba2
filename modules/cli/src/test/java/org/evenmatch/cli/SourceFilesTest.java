package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceFilesTest {
  @ParameterizedTest
  @CsvSource({
    "st.louis.zip, st.louis",
    "st.louis.tar.gz, st.louis",
    "st.louis.csv.zip, st.louis",
    "st.louis.marc.json.tgz, st.louis",
    "st.louis.mrc.gz, st.louis",
    "st.paul.gz, st.paul",
    "north.dat, north",
    "export.north, export.north",
    "export.north.CSV, export.north",
    "north.dat.gz, north"
  })
  void onlyExtensionsAreTakenOff(String file, String source) {
    assertThat(SourceFiles.stem(Path.of(file))).isEqualTo(source);
  }

  @Test
  void aFolderKeepsItsName(@TempDir Path feeds) throws IOException {
    assertThat(SourceFiles.stem(Files.createDirectory(feeds.resolve("st.paul"))))
        .isEqualTo("st.paul");
  }

  @Test
  void longNamesStayApart() {
    String north = SourceFiles.stem(Path.of("x".repeat(100) + "north.csv"));
    assertThat(north)
        .hasSize(90)
        .isNotEqualTo(SourceFiles.stem(Path.of("x".repeat(100) + "south.csv")));
  }
}
