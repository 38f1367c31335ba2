package org.evenmatch.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.embedded.Engine;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.train.Training;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** How train and suggest take their files and labels, and print the trained job. */
final class TrainingOptions {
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

  @Nullable Path labels() {
    return labels;
  }

  ApiCall withSources(ApiCall call) {
    return call.with("source", sources);
  }

  void requireNoFileOptions() {
    if (naming.anyGiven()) {
      throw Failure.badInput(
          "--source, --source-pattern and --number-rows are for files; for labels, use --label-source");
    }
  }

  JsonNode onFiles(List<String> names, BiFunction<Engine, @Nullable Labels, Training> train)
      throws IOException {
    Labels known = labels == null ? null : new Labels(labels, sources);
    List<Engine.Input> inputs = naming.inputs(naming.of(InputPaths.open(names)), input, false);
    try (Engine engine = Engine.open()) {
      engine.loadAll(inputs, (_, _) -> {});
      return Json.builder().build().valueToTree(train.apply(engine, known));
    }
  }

  void print(JsonNode training) throws IOException {
    if (json) {
      Display.json(training);
    } else {
      System.out.write(training.path("job_file").asString().getBytes(StandardCharsets.UTF_8));
      System.out.flush();
      show(training);
    }
    ReportCommand.warn(training);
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
