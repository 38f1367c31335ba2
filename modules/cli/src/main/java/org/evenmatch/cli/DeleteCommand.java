package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Remove records from a data set as one batch.",
    footer = {
      "%nExamples:",
      "  evenmatch delete catalog withdrawn.txt --source lib1",
      "  evenmatch delete catalog withdrawn.csv --source lib1 --id 'Record no.'"
    })
final class DeleteCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "One id a line, or a table whose column --id names. - is standard input.")
  private Path file;

  @Option(names = "--source", paramLabel = "NAME", description = "Makes each id NAME:id.")
  private @Nullable String source;

  @Mixin private InputOptions input;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    ReadOptions options = input.forSource(source);
    ApiCall call = LoadCommand.withOptions(ApiCall.post("datasets", dataset, "deletions"), options);
    try (Client client = connection.client()) {
      JsonNode receipt = LoadCommand.send(client, call, List.of(file));
      report(receipt);
      if (json) {
        Display.json(receipt);
      }
    }
    return 0;
  }

  private void report(JsonNode receipt) {
    long unknown = receipt.path("unknown").asLong();
    long deleted = receipt.path("removed").asLong(receipt.path("deletions").asLong() - unknown);
    Display.note(
        "Deleted %s from %s; %s unknown%s."
            .formatted(
                Display.count(deleted),
                dataset,
                receipt.has("unknown") ? Display.count(unknown) : "an uncounted number",
                LoadCommand.live(receipt)));
    if (receipt.has("unknown_ids")) {
      String ids = Display.texts(receipt.path("unknown_ids"), "', '");
      Display.note("The first unknown ids: '" + ids + "'");
      String first = receipt.path("unknown_ids").path(0).asString();
      if (deleted == 0 && first.matches(".*[,;\t].*")) {
        Display.note("If the file is a table, name the column of its ids with --id.");
      }
    }
  }
}
