package org.evenmatch.client.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourcesFileTest {
  @TempDir private Path temp;

  @Test
  void valuesStayTextAndPathsStartAtTheFile() throws IOException {
    Feed feed = read("007: {dumps: a, deletions: 's3://b/c', id: 001, max-shrink: 50}");
    assertThat(feed.source()).isEqualTo("007");
    assertThat(feed.options().idColumn()).isEqualTo("001");
    assertThat(feed.folders().values()).containsExactly(temp.resolve("a").toString(), "s3://b/c");
    assertThat(feed.dumpParameters()).isEqualTo(Map.of("max_shrink", "50"));
    assertThat(feed.deletionOptions("gone.mrc", true).idColumn()).isEqualTo("001");
    assertThat(feed.deletionOptions("gone.csv", true).idColumn()).isNull();
    assertThat(feed.deletionOptions("gone.csv", false).idColumn()).isEqualTo("001");
    assertThat(feed.deletionOptions("gone.txt", false).idColumn()).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a: {dump: x}                         | unknown key 'dump'
          a: x                                 | give it settings
          a: {dumps: }                         | dumps needs one value
          a: {dumps: [x]}                      | dumps needs one value
          a: {id: x}                           | give either oai
          a: {dumps: x, changes: x}            | a folder of their own
          a: {dumps: x, set: y}                | set needs oai
          a: {changes: x, whole: true}         | whole needs dumps or oai
          a: {changes: x, order: "[0-9"}       | no regular expression
          a: {dumps: x, whole: yes}            | true or false
          a: {dumps: x, suppressed: 942}       | a subfield and its value
          a: {oai: "file:///x"}                | http or https address
          a: {dumps: "ftp://127.0.0.1/x"}      | not a path
          a: {dumps: x}, a: {dumps: y}         | duplicate key
          """)
  void aMistakeIsNamed(String sources, String message) {
    assertThatThrownBy(() -> read(sources))
        .isInstanceOf(Failure.class)
        .hasMessageContaining(message);
  }

  private Feed read(String sources) throws IOException {
    Path file = Files.writeString(temp.resolve("s.yaml"), "dataset: d\nsources: {" + sources + "}");
    return SourcesFile.read(file).feeds().getFirst();
  }
}
