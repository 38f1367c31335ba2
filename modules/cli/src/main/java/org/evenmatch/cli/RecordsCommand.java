package org.evenmatch.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.format.output.OutputFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Write a data set's live records: id and their fields.",
      "With --format marc or marcxml, write every MARC field as it was loaded, in UTF-8."
    },
    footer = {
      "%nExamples:",
      "  evenmatch records catalog --out records.csv",
      "  evenmatch records catalog --source lib1 --out lib1.mrc",
      "  evenmatch records catalog --format marcxml --out records/"
    })
final class RecordsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DATASET")
  private String dataset;

  @Option(names = "--source", paramLabel = "NAME", description = "Only this source's records.")
  private @Nullable String source;

  @Option(names = "--held", description = "Only the records that a dump lacked, and that are held.")
  private boolean held;

  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    OutputFormat format = output.recordFormat();
    ApiCall records =
        ApiCall.get("datasets", dataset, "records", "parts")
            .with("source", source)
            .with("held", held ? "true" : null);
    try (Client client = connection.client()) {
      output.writeRecords(client, records, format);
    }
    return 0;
  }
}
