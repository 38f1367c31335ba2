package org.evenmatch.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOBiFunction;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.client.Export;
import org.evenmatch.client.JobRead;
import org.evenmatch.evaluate.JobOutput;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.read.SmallTables;

/** A job's tables as CSV, from a cluster or from the folder that {@code dedupe} left. */
final class CsvJobOutput implements JobOutput {
  /** Opens the table "pairs" or "entities" for a lowest score. */
  private final IOBiFunction<String, Double, InputStream> tables;

  private CsvJobOutput(IOBiFunction<String, Double, InputStream> tables) {
    this.tables = tables;
  }

  static JobOutput of(JobRead read) {
    return new CsvJobOutput(
        (table, minScore) ->
            stream(
                read.export(
                    table,
                    minScore == Double.NEGATIVE_INFINITY ? null : minScore,
                    TableFormat.CSV)));
  }

  /** The folder has both tables only for the job's own threshold. */
  static JobOutput of(Path folder) {
    return new CsvJobOutput(
        (table, _) ->
            Files.newInputStream(
                folder.resolve(table.equals("pairs") ? "matches.csv" : "entities.csv")));
  }

  @Override
  public void forEachPair(double minScore, PairSink pairs) {
    forEachRow(
        "pairs",
        minScore,
        List.of("id_l", "id_r", "score"),
        row -> pairs.accept(row.get(0), row.get(1), score(row.get(2))));
  }

  private static double score(String text) {
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException _) {
      throw Failure.badInput("the table of pairs has '" + text + "' for a score");
    }
  }

  @Override
  public void forEachEntity(double minScore, BiConsumer<String, String> records) {
    forEachRow(
        "entities",
        minScore,
        List.of("id", "entity_id"),
        row -> records.accept(row.get(0), row.get(1)));
  }

  private void forEachRow(
      String table, double minScore, List<String> columns, Consumer<List<String>> action) {
    Uncheck.run(
        () ->
            SmallTables.readCsv(
                table + ".csv",
                tables.apply(table, minScore),
                (row, line) -> {
                  if (line == 1 ? !row.equals(columns) : row.size() != columns.size()) {
                    throw Failure.badInput(
                        "line %d of the table of %s lacks the columns %s"
                            .formatted(line, table, String.join(",", columns)));
                  }
                  if (line > 1) {
                    action.accept(row);
                  }
                }));
  }

  /** The export's bytes as they come. If it fails, so does the read that reaches their end. */
  private static InputStream stream(Export export) throws IOException {
    Pipe pipe = Pipe.open();
    ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor();
    Future<Export> written =
        thread.submit(
            () -> {
              try (OutputStream out = Channels.newOutputStream(pipe.sink())) {
                export.writeTo(out);
                return export;
              }
            });
    thread.shutdown();
    return new ProxyInputStream(Channels.newInputStream(pipe.source())) {
      @Override
      protected void afterRead(int count) {
        if (count < 0) {
          var _ = Waits.result(written);
        }
      }
    };
  }
}
