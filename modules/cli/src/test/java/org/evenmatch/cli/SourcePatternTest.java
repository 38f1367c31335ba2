package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.evenmatch.format.input.InputFolders;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourcePatternTest {
  private static final Pattern FOLDER = Pattern.compile("feeds/([^/]+)/");

  private Path feeds;

  @BeforeEach
  void writeTwoSources(@TempDir Path temp) throws IOException {
    feeds = temp.resolve("feeds");
    for (String source : List.of("a", "b")) {
      Files.writeString(Files.createDirectories(feeds.resolve(source)).resolve("0.csv"), "id\n1\n");
    }
  }

  @Test
  void anUnfinishedFolderFailsOnlyItsOwnSource() throws IOException {
    Files.createDirectory(feeds.resolve("a/done"));
    Files.createDirectory(feeds.resolve("b/_temporary"));
    assertThat(SourceFiles.byPattern(List.of(feeds), FOLDER))
        .containsExactly(
            entry("a", List.of(feeds.resolve("a/0.csv"))), entry("b", List.of(feeds.resolve("b"))));
    assertThatThrownBy(() -> InputFolders.files(feeds.resolve("b")))
        .hasMessageContaining("not finished");
  }

  @Test
  void anUnfinishedFolderFailsOnlyItsOwnSourceUnderAnyPattern() throws IOException {
    Files.createFile(Files.createDirectories(feeds.resolve("b/_temporary/0")).resolve("1.csv"));
    assertThat(SourceFiles.byPattern(List.of(feeds), Pattern.compile("([^/]+)/[^/]*$")))
        .containsExactly(
            entry("a", List.of(feeds.resolve("a/0.csv"))), entry("b", List.of(feeds.resolve("b"))));
  }

  @Test
  void anUnfinishedFolderThatNamesNoSourceFailsThemAll() throws IOException {
    Files.createFile(feeds.resolve("b/_started_1"));
    assertThatThrownBy(() -> SourceFiles.byPattern(List.of(feeds), Pattern.compile("(\\d)\\.csv")))
        .hasMessageContaining("not finished");
  }

  @Test
  void anEmptyFolderThatIsNamedFailsOnlyItsOwnSource() throws IOException {
    Path empty = Files.createDirectory(feeds.resolve("c"));
    assertThat(SourceFiles.byPattern(List.of(feeds.resolve("a"), empty), FOLDER))
        .containsOnlyKeys("a", "c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_temporary/0/_temporary", ".spark-staging-1/_temporary"})
  void anUnfinishedFolderAboveTheSourcesFailsThemAll(String mark) throws IOException {
    Files.createDirectories(feeds.resolve(mark));
    assertThatThrownBy(() -> SourceFiles.byPattern(List.of(feeds), FOLDER))
        .hasMessageContaining("not finished");
  }
}
