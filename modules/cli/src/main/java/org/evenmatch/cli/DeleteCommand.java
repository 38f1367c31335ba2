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

  @Mixin private FormatOptions input;

  @Option(
      names = "--pad",
      paramLabel = "DIGITS",
      description = "Put zeros before each id that is a number of fewer digits.")
  private @Nullable Integer pad;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  private boolean json;

  @Mixin private PublishedOption published;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    ReadOptions options = input.forSource(source);
    ApiCall call =
        LoadCommand.withOptions(ApiCall.post("datasets", dataset, "deletions"), options)
            .with("pad", pad);
    try (Client client = connection.client()) {
      published.requireFollowed(client, dataset);
      JsonNode receipt = LoadCommand.send(client, call, List.of(file));
      Display.note(summary(receipt));
      LoadCommand.warnOfHeld(source, receipt);
      if (json) {
        Display.json(receipt);
      }
      published.await(connection.patient(client), dataset);
    }
    return 0;
  }

  static String summary(JsonNode receipt) {
    long unknown = receipt.path("unknown").asLong();
    long deleted = receipt.path("removed").asLong(receipt.path("deletions").asLong() - unknown);
    String text =
        "Deleted %s from %s; %s unknown%s."
            .formatted(
                Display.count(deleted),
                receipt.path("dataset").asString(),
                receipt.has("unknown") ? Display.count(unknown) : "an uncounted number",
                LoadCommand.live(receipt));
    if (receipt.has("unknown_ids")) {
      String ids = Display.texts(receipt.path("unknown_ids"), "', '");
      text += "\nThe first unknown ids: '" + ids + "'";
      String first = receipt.path("unknown_ids").path(0).asString();
      if (deleted == 0 && first.matches(".*[,;\t].*")) {
        text += "\nIf the file is a table, name the column of its ids with --id.";
      }
    }
    return text;
  }
}
