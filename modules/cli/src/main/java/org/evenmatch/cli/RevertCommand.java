package org.evenmatch.cli;

import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Publish again what came before the latest publication, with its ids.",
      "Prints the new publication's number. It changes no record, and ends any follow."
    },
    footer = "%nExamples:%n  evenmatch revert catalog 12%n  evenmatch revert catalog --to 7")
final class RevertCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "N",
      description =
          "The publication to take back, which must be the latest. Default: the latest, unless that is a revert.")
  private @Nullable Long number;

  @Option(
      names = "--to",
      paramLabel = "N",
      description =
          "Publish the state of this publication again, which may be any of the last day.")
  private @Nullable Long to;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "A repeat of the command with the same KEY reverts only once.")
  private @Nullable String key;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      ApiCall revert =
          ApiCall.post("datasets", dataset, "revert")
              .with("publication", number)
              .with("to", to)
              .with("seen", PublicationsCommand.latest(client, dataset))
              .withKey(key);
      PublicationsCommand.announce(new ChangeSender(client).apply(revert));
    }
  }
}
