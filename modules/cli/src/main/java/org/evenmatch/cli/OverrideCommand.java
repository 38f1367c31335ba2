package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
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
      "  evenmatch override catalog --forget lib1:42 lib2:7",
      "  evenmatch override catalog --file overrides.csv"
    })
final class OverrideCommand implements Callable<Integer> {
  private static final class Choice {
    @Option(
        names = "--together",
        arity = "2",
        paramLabel = "ID",
        description = "Join the whole entities of two records, whatever they score.")
    private List<String> together = new ArrayList<>();

    @Option(
        names = "--move",
        arity = "2",
        paramLabel = "ID",
        description =
            "Put two records into one entity, which their matches join if the rules allow.")
    private List<String> move = new ArrayList<>();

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

    @Option(
        names = "--file",
        paramLabel = "FILE",
        description = "Add the rows of a table like that of 'overrides', all or nothing.")
    private @Nullable Path file;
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

  @Mixin private PublishedOption published;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (choice.file != null && (by != null || reason != null)) {
      throw Failure.badInput("with --file, give by and reason as columns of the table");
    }
    try (Client client = connection.client()) {
      published.requireFollowed(client, dataset);
      ChangeSender changes = new ChangeSender(client);
      JsonNode receipt = choice.file == null ? decide(changes) : addAll(changes, choice.file);
      if (json) {
        Display.json(receipt);
      }
      published.await(connection.patient(client), dataset);
    }
    return 0;
  }

  private JsonNode addAll(ChangeSender changes, Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw Failure.badInput("--file takes one file, and " + file + " is a folder");
    }
    try (UploadBody table = new UploadBody(List.of(file))) {
      JsonNode receipt =
          changes.apply(
              table.in(ApiCall.post("datasets", dataset, "overrides", "table").withKey(key)));
      Display.note(
          "Saved %s from %s, in place of %s."
              .formatted(
                  Display.count(receipt.path("added"), "new decision"),
                  Display.count(receipt.path("rows"), "row"),
                  Display.count(receipt.path("removed"), "earlier one")));
      return receipt;
    }
  }

  private JsonNode decide(ChangeSender changes) {
    Map<Overrides.Action, List<String>> given = new EnumMap<>(Overrides.Action.class);
    given.put(Overrides.Action.TOGETHER, choice.together);
    given.put(Overrides.Action.MOVE, choice.move);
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
    JsonNode receipt = changes.apply(call);
    int removed = receipt.path("removed").asInt();
    String done =
        chosen.getKey() == Overrides.Action.FORGET
            ? "Forgot " + removed + (removed == 1 ? " decision." : " decisions.")
            : removed == 0
                ? "Saved the decision."
                : "Saved the decision in place of the earlier one.";
    Display.note(done + " This holds for the jobs that start from now on.");
    return receipt;
  }
}
