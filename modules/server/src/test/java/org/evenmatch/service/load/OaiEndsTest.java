package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.format.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Harvests of only deletions, under {@code --id oai-end}. */
class OaiEndsTest extends DatasetsFixture {
  @ParameterizedTest
  @ValueSource(strings = {"bib/42", "LIB01-42", "bib:42", "b42", "ABC0142", "00042"})
  void deletionsThatMissOnlyByAPrefixAreRefused(String end) throws IOException {
    load("s", false, "41,v\n42,v\n");
    assertThatThrownBy(() -> harvest("bib/7", end))
        .hasMessageContainingAll("no s:" + end, "there is s:42", "--id oai");
    assertThat(current()).containsOnlyKeys("s:41", "s:42");
  }

  @Test
  void otherDeletionsPass() throws IOException {
    load("s", false, "2,v\n7,v\n42,v\n10/7,v\n");
    harvest("42", "bib/2");
    harvest("42", "bib/9");
    harvest("10/7");
    assertThat(current()).containsOnlyKeys("s:2", "s:7");
  }

  @Test
  void digitsBeforeAPaddedIdAreAPrefix() throws IOException {
    load("s", false, "00041,v\n00042,v\n");
    assertThatThrownBy(() -> harvest("1000042")).hasMessageContaining("there is s:00042");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ocm42", "ocm142", "142", "042", "10/42"})
  void aRepeatedDeletionPasses(String id) throws IOException {
    load("s", false, "42,v\n" + id + ",v\n");
    harvest(id);
    harvest(id);
    assertThat(current()).containsOnlyKeys("s:42");
  }

  @Test
  void deletionsThatADumpHasAlreadyMadePass() throws IOException {
    load("s", true, "42,v\nocm7,v\n");
    harvest("ocm42", "142");
    assertThat(current()).containsOnlyKeys("s:42", "s:ocm7");
  }

  @KnownIssue("a prefix of only digits makes a number that the source may have had")
  @Test
  void deletionsBehindAPlainNumberAreRefused() throws IOException {
    load("s", false, "41,v\n42,v\n");
    assertThatThrownBy(() -> harvest("142")).hasMessageContaining("there is s:42");
  }

  @KnownIssue("nothing stored shows that the prefix was part of an id")
  @Test
  void aRepeatPassesAfterADumpWithoutItsForm() throws IOException {
    load("s", false, "42,v\nocm42,v\n");
    harvest("ocm42");
    load("s", true, "42,v\n");
    assertThatCode(() -> harvest("ocm42")).doesNotThrowAnyException();
  }

  private void harvest(String... ends) throws IOException {
    String deletion =
        "<record><header status='deleted'><identifier>oai:x.org:%s</identifier></header></record>";
    String xml =
        Arrays.stream(ends)
            .map(deletion::formatted)
            .collect(Collectors.joining("", "<OAI-PMH><ListRecords>", "</ListRecords></OAI-PMH>"));
    ReadOptions options = ReadOptions.fromParameters(Map.of("source", "s", "id", "oai-end")::get);
    datasets.load(
        "d", caller("k" + keys++), options, null, List.of(file("a.xml", xml)).iterator(), null);
  }
}
