package org.evenmatch.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.client.JobRead;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Write a job's committed pairs: id_l, id_r, score.",
    footer = {
      "%nExamples:",
      "  evenmatch pairs job-1 --min-score 3 --out matches.csv",
      "  evenmatch pairs job-1 --record lib1:42",
      "  evenmatch pairs job-1 --format parquet --out pairs/"
    })
final class PairsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(names = "--min-score", paramLabel = "S", description = "Only pairs scoring at least S.")
  private @Nullable Double minScore;

  @Option(
      names = "--record",
      paramLabel = "ID",
      description = "Only this record's pairs. Several give the union.")
  private List<String> records = new ArrayList<>();

  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    output.format();
    try (Client client = connection.client();
        JobRead read = new JobRead(client, job)) {
      ApiCall chosen =
          read.get("pairs").with("min_score", minScore).with("record", records).orAsForm();
      output.write(
          records.isEmpty()
              ? read.export("pairs", minScore, output.format())
              : new Export(client, chosen, output.format(), null));
    }
    return 0;
  }

  /** The pairs that score at least {@code minScore}, or else the job's threshold. */
  static Export matches(JobRead read, @Nullable Double minScore, TableFormat format) {
    return read.export("pairs", minScore != null ? minScore : read.threshold(), format);
  }
}
