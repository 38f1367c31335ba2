package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.client.Call;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Remove records from a data set as one batch.",
    footer = "%nExample:%n  evenmatch delete catalog withdrawn.txt --source lib1")
final class DeleteCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Parameters(index = "1", paramLabel = "FILE", description = "One id a line. - is standard input.")
  private Path file;

  @Option(names = "--source", paramLabel = "NAME", description = "Makes each id NAME:id.")
  private @Nullable String source;

  @Option(names = "--encoding", paramLabel = "NAME", description = "Default: UTF-8.")
  private @Nullable String encoding;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  private boolean json;

  @Mixin private Connection connection;

  @Override
  public Integer call() throws IOException {
    Call call =
        Call.post("datasets", dataset, "deletions")
            .with("source", source)
            .with("encoding", encoding);
    try (Client client = connection.client()) {
      JsonNode receipt = LoadCommand.send(client, call, List.of(file));
      long unknown = receipt.path("unknown").asLong();
      Display.note(
          "Deleted %s from %s; %s unknown."
              .formatted(
                  Display.count(receipt.path("deletions").asLong() - unknown),
                  dataset,
                  Display.count(unknown)));
      if (json) {
        Display.json(receipt);
      }
    }
    return 0;
  }
}
