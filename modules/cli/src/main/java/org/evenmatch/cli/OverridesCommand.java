package org.evenmatch.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.format.output.TableFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Write a data set's overrides, oldest first.",
    footer = "%nExample:%n  evenmatch overrides catalog --out overrides.csv")
final class OverridesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DATASET")
  private String dataset;

  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    TableFormat format = output.format();
    try (Client client = connection.client()) {
      output.write(new Export(client, ApiCall.get("datasets", dataset, "overrides"), format, null));
    }
    return 0;
  }
}
