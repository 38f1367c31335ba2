package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.cli.output.Display;
import org.evenmatch.cli.output.EvaluationText;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.JobRead;
import org.evenmatch.evaluate.Evaluation;
import org.evenmatch.evaluate.Evaluator;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.evaluate.WrongPair;
import org.evenmatch.job.JobFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Measure the precision, recall and F1 of a job's matches and entities against labels.",
    footer = {
      "%nExamples:",
      "  evenmatch evaluate job-1 labels.csv",
      "  evenmatch evaluate job-1 labels.parquet --sweep --errors errors.csv",
      "  evenmatch evaluate merged/ labels.csv",
      "  evenmatch evaluate job-1 pairs.csv --source dblp --source acm --min-score 5"
    })
final class EvaluateCommand implements Callable<Integer> {
  /** A job with no more pairs has all of them read unasked. */
  private static final long FEW_PAIRS = 2_000_000;

  @Parameters(
      index = "0",
      paramLabel = "JOB",
      description = "A job, or the folder that dedupe left.")
  private String job;

  @Parameters(
      index = "1",
      paramLabel = "LABELS",
      description =
          "A table: all true pairs (two ids a row), labelled pairs (two ids and 1 or 0),"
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

  @Option(
      names = "--sweep",
      description = "Read the pairs below the threshold too, and show a range of thresholds.")
  private boolean sweep;

  @Option(
      names = "--errors",
      paramLabel = "FILE",
      description = "List the false matches and the missed pairs there. That reads all pairs.")
  private @Nullable Path errors;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    try (SideTable table = errors == null ? null : new SideTable(errors, List.of(file))) {
      Labels labels = new Labels(file, sources);
      List<List<String>> rows = new ArrayList<>();
      Consumer<WrongPair> wrong = table == null ? null : pair -> rows.add(row(pair));
      Evaluation evaluation = namesFolder() ? ofFolder(labels, wrong) : ofCluster(labels, wrong);
      if (table != null) {
        table.publish(List.of("id_l", "id_r", "error", "score"), rows);
      }
      if (json) {
        Display.json(Json.builder().build().valueToTree(evaluation));
      } else {
        EvaluationText.print(evaluation, sweep);
      }
    }
    return 0;
  }

  /** A job's id wins over a folder of the same name. */
  private boolean namesFolder() {
    return !job.matches("job-[0-9]+") && (job.contains("/") || Files.isDirectory(Path.of(job)));
  }

  private Evaluation ofFolder(Labels labels, @Nullable Consumer<WrongPair> wrong)
      throws IOException {
    Path jobFile = Path.of(job, "job.yaml");
    if (!Files.isRegularFile(jobFile)) {
      throw Failure.badInput(job + " is no folder that dedupe left, as it has no job.yaml");
    }
    double threshold = JobFile.parse(DedupeCommand.readJobFile(jobFile)).threshold();
    if (minScore != null && minScore != threshold) {
      throw Failure.badInput(
          job
              + " has entities only for its own threshold; leave out --min-score, or run dedupe again");
    }
    return Evaluator.evaluate(CsvJobOutput.of(Path.of(job)), labels, threshold, false, wrong);
  }

  private Evaluation ofCluster(Labels labels, @Nullable Consumer<WrongPair> wrong) {
    try (Client client = connection.client();
        JobRead read = new JobRead(client, job)) {
      double threshold = Objects.requireNonNullElse(minScore, read.threshold());
      boolean allPairs =
          sweep
              || wrong != null
              || client.json(ApiCall.get("jobs", job, "report")).path("pairs").asLong()
                  <= FEW_PAIRS;
      return Evaluator.evaluate(CsvJobOutput.of(read), labels, threshold, allPairs, wrong);
    }
  }

  private static List<String> row(WrongPair pair) {
    return List.of(
        pair.left(),
        pair.right(),
        pair.cause().name().toLowerCase(Locale.ROOT),
        Objects.toString(pair.score(), ""));
  }
}
