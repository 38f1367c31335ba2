package org.evenmatch.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Show how two records got their score, and why they share an entity or do not.",
    footer = "%nExample:%n  evenmatch explain job-1 lib1:42 lib2:7")
final class ExplainCommand implements Runnable {
  /** A record may have 100,000 keys or values, which would bury the rest. */
  private static final int MOST_LISTED = 20;

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "ID1")
  private String one;

  @Parameters(index = "2", paramLabel = "ID2")
  private String other;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(
      names = "--min-score",
      paramLabel = "S",
      description = "Explain the entities for this lowest score. Default: the job's threshold.")
  private @Nullable Double minScore;

  @Option(names = "--pair-only", description = "Explain only the score, and compute no entities.")
  private boolean pairOnly;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode explanation =
          client.json(
              ApiCall.get("jobs", job, "explanation")
                  .with("id_l", one)
                  .with("id_r", other)
                  .with("min_score", minScore)
                  .with("pair_only", pairOnly ? true : null));
      if (json) {
        Display.json(explanation);
      } else {
        print(explanation);
        if (!pairOnly) {
          printEntities(explanation.path("entities"), explanation.path("id_r").asString());
        }
      }
    }
  }

  private void print(JsonNode pair) {
    boolean compared = pair.path("compared").asBoolean();
    if (compared) {
      printKeys("Shared keys", pair.path("shared_keys"), pair.path("shared_key_count"));
    } else {
      Display.line("Never compared: " + pair.path("reason").asString() + ".");
      printKeys("Keys of " + one, pair.path("keys_l"), pair.path("key_count_l"));
      printKeys("Keys of " + other, pair.path("keys_r"), pair.path("key_count_r"));
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("(prior)", "", pair.path("prior").asString(), "", ""));
    for (JsonNode field : pair.path("fields")) {
      rows.add(
          List.of(
              field.path("field").asString(),
              field.path("level").asString()
                  + (field.path("as_loaded").asBoolean(false) ? " (values as loaded)" : ""),
              field.path("weight").asString(),
              values(field.path("values_l")),
              values(field.path("values_r"))));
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

  private static void printEntities(JsonNode entities, String goal) {
    String left = entities.path("entity_id_l").asString();
    if (entities.path("together").asBoolean()) {
      Display.line("\nBoth are in the entity " + left + ".");
      printChain("They were joined through", entities.path("matches"), goal);
      return;
    }
    Display.line(
        "\nThey are in different entities: %s and %s."
            .formatted(left, entities.path("entity_id_r").asString()));
    if (entities.path("connected").asBoolean()) {
      Display.line(keptApart(entities.path("kept_apart")));
      printChain("Without the rules they would be joined through", entities.path("matches"), goal);
    } else {
      Display.line("No chain of matches connects them.");
      if (entities.path("kept_apart").isObject()) {
        Display.line(keptApart(entities.path("kept_apart")));
      }
    }
  }

  private static String keptApart(JsonNode conflict) {
    if (!conflict.isObject()) {
      return "The job's rules for entities keep other records of their component apart.";
    }
    if (conflict.has("override")) {
      return "Kept apart by " + override(conflict, "id_l", "id_r");
    }
    if (!conflict.hasNonNull("id_l")) {
      return "Kept apart by %s, for a pair that an earlier release scored or that is not among the billion pairs that explain scores."
          .formatted(conflict.path("rule").asString());
    }
    return "Kept apart by %s: %s and %s %s."
        .formatted(
            conflict.path("rule").asString(),
            conflict.path("id_l").asString(),
            conflict.path("id_r").asString(),
            conflict.hasNonNull("source")
                ? "are both from the source " + conflict.path("source").asString()
                : "score " + conflict.path("score").asString());
  }

  private static void printChain(String start, JsonNode matches, String goal) {
    Display.line(start + (matches.size() == 1 ? " this match:" : " these matches:"));
    Display.table(
        List.of("FROM", "TO", ">SCORE"),
        matches
            .valueStream()
            .map(
                match ->
                    Stream.of("from", "to", "score")
                        .map(
                            name ->
                                match.hasNonNull(name) ? match.path(name).asString() : "override")
                        .toList())
            .toList());
    matches
        .valueStream()
        .filter(match -> match.has("override"))
        .forEach(match -> Display.line("Joined by " + override(match, "from", "to")));
    String last = matches.path(matches.size() - 1).path("to").asString(goal);
    if (!last.equals(goal)) {
      Display.line("The chain goes on. For the rest, explain %s and %s.".formatted(last, goal));
    }
  }

  /** The override of a step or a conflict in words, given the names of its records' fields. */
  private static String override(JsonNode pair, String left, String right) {
    JsonNode override = pair.path("override");
    String by = override.path("by").asString();
    String reason = override.path("reason").asString();
    return "the override --%s on %s and %s, made%s at %s%s"
        .formatted(
            override.path("decision").asString(),
            pair.path(left).asString(),
            pair.path(right).asString(),
            by.isEmpty() ? "" : " by " + by,
            override.path("time").asString(),
            reason.isEmpty() ? "." : ": " + reason);
  }

  private static void printKeys(String title, JsonNode keys, JsonNode count) {
    Display.line(title + ":" + (keys.isEmpty() ? " none" : ""));
    keys.valueStream().limit(MOST_LISTED).forEach(key -> Display.line("  " + key(key)));
    int unlisted = count.asInt(keys.size()) - Math.min(keys.size(), MOST_LISTED);
    if (unlisted > 0) {
      Display.line("  " + rest(unlisted));
    }
  }

  private static String values(JsonNode values) {
    return values
            .valueStream()
            .limit(MOST_LISTED)
            .map(JsonNode::asString)
            .collect(Collectors.joining(" | "))
        + (values.size() > MOST_LISTED ? " " + rest(values.size() - MOST_LISTED) : "");
  }

  private static String rest(int count) {
    return "and " + count + " more (see --json)";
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
