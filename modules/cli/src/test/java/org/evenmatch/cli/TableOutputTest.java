package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evenmatch.base.Failure;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class TableOutputTest {
  private static TableFormat formatOf(String arguments) {
    return CommandLine.populateCommand(new TableOutput(), ("--out " + arguments).split(" ", -1))
        .format();
  }

  @ParameterizedTest
  @CsvSource({
    "x.csv.gz, CSV",
    "X.JSONL.GZ, JSONL",
    "x.ndjson, JSONL",
    "x.tsv, TSV",
    "x.tab.gz, TSV",
    "x.json, JSON",
    "a.csv/x.parquet, PARQUET",
    "v1.2/x, CSV",
    "-, CSV",
    "/dev/null, CSV",
    "x.y/, PARQUET",
    "x.txt --format tsv, TSV"
  })
  void theNameDecides(String arguments, TableFormat format) {
    assertThat(formatOf(arguments)).isEqualTo(format);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"x.xlsx", "x.txt", "x.xml", "x.parquet.gz", "x.csv.zst", "x.zip --format csv"})
  void aNameThatCannotBeWrittenIsRefused(String arguments) {
    assertThatThrownBy(() -> formatOf(arguments))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("cannot be written");
  }
}
