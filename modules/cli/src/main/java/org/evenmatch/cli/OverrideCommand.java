package org.evenmatch.cli;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Json;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.service.load.Overrides;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "Decide that records belong together, or apart.",
      "The decision holds in the entities of every job that starts later."
    },
    footer = {
      "%nExamples:",
      "  evenmatch override catalog --apart lib1:42 lib2:7 --reason 'other edition'",
      "  evenmatch override catalog --forget lib1:42 lib2:7"
    })
final class OverrideCommand implements Runnable {
  private static final class Choice {
    @Option(
        names = "--together",
        arity = "2",
        paramLabel = "ID",
        description = "Keep two records in one entity, whatever they score.")
    private List<String> together = new ArrayList<>();

    @Option(
        names = "--apart",
        arity = "2",
        paramLabel = "ID",
        description = "Keep two records in different entities.")
    private List<String> apart = new ArrayList<>();

    @Option(
        names = "--split",
        arity = "1..*",
        paramLabel = "ID",
        description = "Keep these members of one published entity apart from its other members.")
    private List<String> split = new ArrayList<>();

    @Option(
        names = "--forget",
        arity = "2",
        paramLabel = "ID",
        description = "Take back every decision that joins or parts two records.")
    private List<String> forget = new ArrayList<>();
  }

  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @ArgGroup(multiplicity = "1")
  private Choice choice = new Choice();

  @Option(names = "--by", paramLabel = "NAME", description = "Who decided.")
  private @Nullable String by;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why.")
  private @Nullable String reason;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description =
          "A repeat of the command with this key changes nothing, and gets the first answer.")
  private @Nullable String key;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    Map<Overrides.Action, List<String>> given = new EnumMap<>(Overrides.Action.class);
    given.put(Overrides.Action.TOGETHER, choice.together);
    given.put(Overrides.Action.APART, choice.apart);
    given.put(Overrides.Action.SPLIT, choice.split);
    given.put(Overrides.Action.FORGET, choice.forget);
    given.values().removeIf(List::isEmpty);
    Map.Entry<Overrides.Action, List<String>> chosen = given.entrySet().iterator().next();
    byte[] body =
        Json.encode(new Overrides.Request(chosen.getKey(), chosen.getValue(), by, reason));
    ApiCall call =
        ApiCall.post("datasets", dataset, "overrides")
            .withKey(key)
            .sending("application/json", body);
    try (Client client = connection.client()) {
      JsonNode receipt = new ChangeSender(client).apply(call);
      int removed = receipt.path("removed").asInt();
      String done =
          chosen.getKey() == Overrides.Action.FORGET
              ? "Forgot " + removed + (removed == 1 ? " decision." : " decisions.")
              : removed == 0
                  ? "Saved the decision."
                  : "Saved the decision in place of the earlier one.";
      Display.note(done + " This holds for the jobs that start from now on.");
      if (json) {
        Display.json(receipt);
      }
    }
  }
}
