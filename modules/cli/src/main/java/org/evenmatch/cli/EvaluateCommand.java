package org.evenmatch.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.client.JobRead;
import org.evenmatch.format.input.SmallTables;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

@Command(
    description = "Measure the precision, recall and F1 of a job's pairs against labels.",
    footer = {
      "%nExamples:",
      "  evenmatch evaluate job-1 labels.csv",
      "  evenmatch evaluate job-1 pairs.csv --source dblp --source acm --min-score 5"
    })
final class EvaluateCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(
      index = "1",
      paramLabel = "LABELS",
      description =
          "A CSV file with a header: all true pairs (two ids a row), labelled pairs (two ids and 1 or 0),"
              + " or true entities (id, entity_id).")
  private Path file;

  @Option(
      names = "--min-score",
      paramLabel = "S",
      description = "A match scores at least S. Default: the job's threshold.")
  private @Nullable Double minScore;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description =
          "The source of the labels' ids; given twice, that of each column. Needed only if sources share ids.")
  private List<String> sources = new ArrayList<>();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (sources.size() > 2) {
      throw Failure.badInput("--source can be given once or twice");
    }
    Evaluation evaluation = new Evaluation(new Labels(file, sources));
    try (Client client = connection.client();
        JobRead read = new JobRead(client, job)) {
      forEachRow(
          PairsCommand.matches(read, minScore, TableFormat.CSV),
          row -> evaluation.addMatch(row.get(0), row.get(1)));
      if (evaluation.needsRecords()) {
        forEachRow(
            read.export("entities", null, TableFormat.CSV),
            row -> evaluation.addRecord(row.get(0)));
      }
    }
    print(evaluation.figures());
    return 0;
  }

  private static void forEachRow(Export table, Consumer<List<String>> action) throws IOException {
    Path copy = Files.createTempFile("evenmatch-evaluate-", ".csv");
    // Ctrl-C skips the finally block.
    copy.toFile().deleteOnExit();
    try {
      try (OutputStream out = Files.newOutputStream(copy)) {
        table.writeTo(out);
      }
      SmallTables.read(
          copy,
          (row, line) -> {
            if (line > 1) {
              action.accept(row);
            }
          });
    } finally {
      Files.delete(copy);
    }
  }

  private void print(Map<String, Number> figures) {
    if (json) {
      Display.json(JsonMapper.shared().valueToTree(figures));
      return;
    }
    Display.line("These figures count matching pairs, not entities.");
    figures.forEach(
        (name, figure) -> {
          String text =
              figure instanceof Double share
                  ? String.format(Locale.ROOT, "%.4f", share)
                  : figure.toString();
          Display.line("%-19s %s".formatted(name.replace('_', ' '), text));
        });
  }
}
