package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
import org.evenmatch.job.JobFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Fit a job's weights, prior, threshold and apart_below to its data, with or without labels.",
      "Prints the job file, ready to run, and shows what it found on standard error."
    },
    footer = {
      "%nExamples:",
      "  evenmatch train job.yaml > trained.yaml",
      "  evenmatch train job.yaml --labels labels.csv > trained.yaml",
      "  evenmatch train job.yaml north.csv south.csv > trained.yaml"
    })
final class TrainCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "JOB.yaml", description = "The job file.")
  private Path jobFile;

  @Parameters(
      index = "1..*",
      paramLabel = "FILE",
      converter = InputPaths.Checked.class,
      description = "Train on these files without a cluster. They are read as dedupe reads them.")
  private List<String> inputNames = new ArrayList<>();

  @Mixin private TrainingOptions training;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    training.print(inputNames.isEmpty() ? onCluster() : onFiles());
    return 0;
  }

  private JsonNode onCluster() throws IOException {
    training.requireNoFileOptions();
    Path labels = training.labels();
    try (Client client = connection.client();
        UploadBody both = labels == null ? null : new UploadBody(List.of(jobFile, labels))) {
      return client.json(
          both == null
              ? RunCommand.post("trainings", RunCommand.read(jobFile))
              : both.in(training.withSources(ApiCall.post("trainings"))));
    }
  }

  private JsonNode onFiles() throws IOException {
    String yaml = DedupeCommand.readJobFile(jobFile);
    var _ = JobFile.parse(yaml);
    return training.onFiles(inputNames, (engine, labels) -> engine.train(yaml, labels));
  }
}
