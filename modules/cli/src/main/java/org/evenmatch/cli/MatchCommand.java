package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.client.UploadBody;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Write the published records that new records would match: id, match_id, entity_id, score.",
      "The published job's rules apply, and nothing is saved.",
      "A record whose id is missing or repeated is named by its place, as in #7 and PO12#7."
    },
    footer = {
      "%nExamples:",
      "  evenmatch match catalog order.mrc",
      "  evenmatch match catalog new.csv --min-score 0 --out candidates.csv"
    })
final class MatchCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Files or folders, as for load.")
  private List<Path> files;

  @Option(
      names = "--min-score",
      paramLabel = "S",
      description = "Only pairs scoring at least S. Default: the job's threshold.")
  private @Nullable Double minScore;

  @Option(names = "--source", paramLabel = "NAME", description = "Makes each new id NAME:id.")
  private @Nullable String source;

  @Option(names = "--input-format", paramLabel = "FORMAT", description = ParseOptions.FORMATS)
  private @Nullable String inputFormat;

  @Mixin private ParseOptions input;
  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    TableFormat format = output.format();
    ApiCall call = ApiCall.post("datasets", dataset, "match").with("min_score", minScore);
    for (Map.Entry<String, String> option :
        input.with(inputFormat, source).toParameters().entrySet()) {
      call =
          call.with(
              option.getKey().equals("format") ? "input_format" : option.getKey(),
              option.getValue());
    }
    try (UploadBody body = new UploadBody(files);
        Client client = connection.client()) {
      output.write(new Export(client, body.in(call), format, null));
      client.warnings().forEach(Display::warn);
    }
    return 0;
  }
}
