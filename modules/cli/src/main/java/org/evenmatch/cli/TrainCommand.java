package org.evenmatch.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
import org.evenmatch.embedded.Engine;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.job.JobFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Fit a job's weights, prior, threshold and entity rules to its data, with or without labels.",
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

  @Option(
      names = "--labels",
      paramLabel = "FILE",
      description = "Learn from this table of labels, of any kind that evaluate takes.")
  private @Nullable Path labels;

  @Option(
      names = "--label-source",
      paramLabel = "NAME",
      description =
          "The source of the labels' ids; given twice, that of each column. Needed only if sources share ids.")
  private List<String> sources = new ArrayList<>();

  @Option(names = "--json", description = "Print the job file and the findings as JSON.")
  private boolean json;

  @Mixin private SourceOptions naming;
  @Mixin private InputOptions input;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    JsonNode training = inputNames.isEmpty() ? onCluster() : onFiles();
    if (json) {
      Display.json(training);
    } else {
      System.out.write(training.path("job_file").asString().getBytes(StandardCharsets.UTF_8));
      System.out.flush();
      show(training);
    }
    ReportCommand.warn(training);
    return 0;
  }

  private JsonNode onCluster() throws IOException {
    if (naming.anyGiven()) {
      throw Failure.badInput(
          "--source and --source-pattern name the sources of files; for labels, use --label-source");
    }
    try (Client client = connection.client();
        UploadBody both = labels == null ? null : new UploadBody(List.of(jobFile, labels))) {
      return client.json(
          both == null
              ? RunCommand.post("trainings", RunCommand.read(jobFile))
              : both.in(ApiCall.post("trainings").with("source", sources)));
    }
  }

  private JsonNode onFiles() throws IOException {
    String yaml = DedupeCommand.readJobFile(jobFile);
    var _ = JobFile.parse(yaml);
    Labels known = labels == null ? null : new Labels(labels, sources);
    List<Engine.Input> inputs =
        SourceOptions.inputs(naming.of(InputPaths.open(inputNames)), input, false);
    try (Engine engine = Engine.open()) {
      engine.loadAll(inputs, (_, _) -> {});
      return Json.builder().build().valueToTree(engine.train(yaml, known));
    }
  }

  private void show(JsonNode training) {
    Display.note(
        "Learned from %s among %s; %s are %s matches."
            .formatted(
                Display.count(training.path("pairs"), "pair"),
                Display.count(training.path("records"), "record"),
                Display.count(training.path("matches")),
                labels == null ? "estimated to be" : "labelled as"));
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode level : training.path("levels")) {
      rows.add(
          List.of(
              level.path("field").asString(),
              level.path("level").asString(),
              percent(level.path("m"), "%.1f%%"),
              percent(level.path("u"), "%.4f%%"),
              String.format(Locale.ROOT, "%+.2f", level.path("weight").asDouble()),
              level.path("fixed").asBoolean() ? "fixed" : ""));
    }
    Display.noteTable(
        List.of("FIELD", "LEVEL", ">OF MATCHES", ">OF RANDOM PAIRS", ">WEIGHT", ""), rows);
    Display.note(
        "A pair starts at %s, and is a match from %s. Records that score below %s never share an entity."
            .formatted(
                training.path("prior"), training.path("threshold"), training.path("apart_below")));
    if (training.path("one_per_source").asBoolean()) {
      Display.note("An entity holds at most one record of each source.");
    }
  }

  private static String percent(JsonNode share, String format) {
    return String.format(Locale.ROOT, format, 100 * share.asDouble());
  }
}
