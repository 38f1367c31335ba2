package org.evenmatch.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evenmatch.client.Client;
import org.evenmatch.client.JobRead;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Write every record's entity: id, entity_id.",
    footer = {
      "%nExamples:",
      "  evenmatch entities job-1 --out entities.csv",
      "  evenmatch entities job-1 --min-score 8 --format parquet --out entities/"
    })
final class EntitiesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(
      names = "--min-score",
      paramLabel = "S",
      description = "Join the pairs scoring at least S. Default: the job's threshold.")
  private @Nullable Double minScore;

  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    output.format();
    try (Client client = connection.client();
        JobRead read = new JobRead(client, job)) {
      output.write(read.export("entities", minScore, output.format()));
    }
    return 0;
  }
}
