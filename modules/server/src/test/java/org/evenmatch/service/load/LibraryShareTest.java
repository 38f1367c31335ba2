package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No library fills the cluster's metadata. */
class LibraryShareTest extends DatasetsFixture {
  @BeforeEach
  void register() {
    cluster.submit(new ChangeCredentials("add1", "lib1", "1", false));
    cluster.submit(new ChangeCredentials("add2", "lib2", "2", false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newFieldNamesInAnyDataSetUseUpOnlyItsOwnShare(boolean withRecord) throws IOException {
    assertThatThrownBy(
            () -> {
              for (int batch = 0; batch < 20; batch++) {
                load("d" + batch, "lib1", table(batch, withRecord));
              }
            })
        .hasMessageContaining("a library's limit");
    load("d0", "lib2", table(99, true));
    datasets.delete(
        "d0", caller("gone"), ReadOptions.DEFAULT.withSource("lib1"), files("ids", "1"));
  }

  @Test
  void soDoBatchesThatWait() throws IOException {
    load("d", "lib1", "id\n1\n");
    ReadOptions options = ReadOptions.DEFAULT.withSource("lib1").withLaterWins(true);
    String[] tables = IntStream.range(0, 20).mapToObj(n -> table(n, true)).toArray(String[]::new);
    Caller late = Caller.withoutPosition("late");
    assertThatThrownBy(
            () ->
                datasets.load(
                    "d", late, options, Replacement.DEFAULT, files("a.csv", tables), null))
        .hasMessageContaining("a library's limit");
  }

  @Test
  void soDoNewDataSets() {
    assertThatThrownBy(
            () -> {
              for (int batch = 0; batch < 300; batch++) {
                load("d" + batch, "lib1", "id\n");
              }
            })
        .hasMessageContaining("a library's limit");
  }

  @Test
  void theSameFieldsCountOnceAndTheOperatorsSourcesHaveNoShare() throws IOException {
    for (int batch = 0; batch < 20; batch++) {
      load("d", "lib1", table(0, true));
      load("d", "own", table(batch, true));
    }
    assertThat(datasets.queries().describe("d").live()).isEqualTo(2);
  }

  private static String table(int batch, boolean withRecord) {
    return IntStream.range(0, 990)
            .mapToObj(n -> ",barcode-%026d".formatted(990 * batch + n))
            .collect(Collectors.joining("", "id", "\n"))
        + (withRecord ? "1" + ",in".repeat(990) + "\n" : "");
  }

  private void load(String dataset, String source, String table) throws IOException {
    datasets.load(
        dataset,
        caller("k" + keys++),
        ReadOptions.DEFAULT.withSource(source),
        null,
        csv(table),
        null);
  }
}
