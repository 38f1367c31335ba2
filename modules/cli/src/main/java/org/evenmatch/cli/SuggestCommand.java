package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Write a job file for a table: choose its comparisons and blocking rules, and train it.",
      "Prints the job file, ready to run, and shows what it found on standard error."
    },
    footer = {
      "%nExamples:",
      "  evenmatch suggest customers.csv > job.yaml",
      "  evenmatch suggest shop1.csv shop2.csv --link > job.yaml",
      "  evenmatch suggest --dataset people > job.yaml"
    })
final class SuggestCommand implements Callable<Integer> {
  /** The data set of a job that is suggested for files. */
  static final String DATASET = "records";

  static final String LINK =
      "State that no file or source has duplicates of its own, or with --no-link that one may.";
  static final String MAY_CHANGE =
      "State that duplicates often disagree in this column. Repeat it for more.";

  @Parameters(
      paramLabel = "FILE",
      converter = InputPaths.Checked.class,
      description = "Look at these files without a cluster. They are read as dedupe reads them.")
  private List<String> inputNames = new ArrayList<>();

  @Option(
      names = "--dataset",
      paramLabel = "NAME",
      description =
          "Look at this data set of the cluster. With files, only name it in the job file (default: "
              + DATASET
              + ").")
  private @Nullable String dataset;

  @Option(names = "--link", negatable = true, description = LINK)
  private @Nullable Boolean link;

  @Option(names = "--may-change", paramLabel = "COLUMN", description = MAY_CHANGE)
  private List<String> mayChange = new ArrayList<>();

  @Mixin private TrainingOptions training;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    String name = Objects.requireNonNullElse(dataset, DATASET);
    training.print(
        inputNames.isEmpty()
            ? onCluster()
            : training.onFiles(
                inputNames, (engine, labels) -> engine.suggest(name, link, mayChange, labels)));
    return 0;
  }

  private JsonNode onCluster() throws IOException {
    if (dataset == null) {
      throw Failure.badInput("give the files of a table, or --dataset NAME");
    }
    training.requireNoFileOptions();
    ApiCall call =
        ApiCall.post("datasets", dataset, "suggestions")
            .with("link", link)
            .with("may_change", mayChange);
    Path labels = training.labels();
    try (Client client = connection.client();
        UploadBody body = labels == null ? null : new UploadBody(List.of(labels))) {
      return client.json(body == null ? call : body.in(training.withSources(call)));
    }
  }
}
