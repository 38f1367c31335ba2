package org.evenmatch.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.client.Call;
import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Show how two records got their score, or why they were never compared.",
    footer = "%nExample:%n  evenmatch explain job-1 lib1:42 lib2:7")
final class ExplainCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "ID1")
  private String one;

  @Parameters(index = "2", paramLabel = "ID2")
  private String other;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private Connection connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode explanation =
          client.json(Call.get("jobs", job, "explanation").with("id_l", one).with("id_r", other));
      if (json) {
        Display.json(explanation);
      } else {
        print(explanation);
      }
    }
  }

  private void print(JsonNode pair) {
    boolean compared = pair.path("compared").asBoolean();
    if (compared) {
      printKeys("Shared keys", pair.path("shared_keys"));
    } else {
      Display.line("Never compared: " + pair.path("reason").asString() + ".");
      printKeys("Keys of " + one, pair.path("keys_l"));
      printKeys("Keys of " + other, pair.path("keys_r"));
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("(prior)", "", pair.path("prior").asString(), "", ""));
    for (JsonNode field : pair.path("fields")) {
      rows.add(
          List.of(
              field.path("field").asString(),
              field.path("level").asString(),
              field.path("weight").asString(),
              Display.texts(field.path("values_l"), " | "),
              Display.texts(field.path("values_r"), " | ")));
    }
    Display.line("");
    Display.table(List.of("FIELD", "LEVEL", ">WEIGHT", "ID1", "ID2"), rows);
    String score = pair.path("score").asString();
    String verdict = pair.path("match").asBoolean() ? "a match" : "no match";
    Display.line(
        compared
            ? "\nTotal score %s: %s at the threshold of %s."
                .formatted(score, verdict, pair.path("threshold").asString())
            : "\nHad they been compared, the total would be " + score + ".");
  }

  private static void printKeys(String title, JsonNode keys) {
    Display.line(title + ":" + (keys.isEmpty() ? " none" : ""));
    keys.forEach(key -> Display.line("  " + key(key)));
  }

  /** A blocking key in words. */
  static String key(JsonNode key) {
    return "rule "
        + key.path("rule").asString()
        + ": "
        + IntStream.range(0, key.path("fields").size())
            .mapToObj(i -> key.path("fields").path(i).asString() + "=" + key.path("values").path(i))
            .collect(Collectors.joining(", "));
  }
}
