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
      "Prints the new publication's number. A second revert takes back the first."
    },
    footer = "%nExample:%n  evenmatch revert catalog")
final class RevertCommand implements Runnable {
  @Parameters(paramLabel = "DATASET")
  private String dataset;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "A repeat of the command with the same KEY reverts only once.")
  private @Nullable String key;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      PublicationsCommand.announce(
          new ChangeSender(client).apply(ApiCall.post("datasets", dataset, "revert").withKey(key)));
    }
  }
}
