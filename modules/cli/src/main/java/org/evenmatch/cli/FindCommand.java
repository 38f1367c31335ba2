package org.evenmatch.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Write the published records whose fields have some words: id, entity_id and the fields.",
      "Letter case, accents, punctuation and the order of the words do not matter,",
      "nor does the spelling of a standard number."
    },
    footer = {
      "%nExamples:",
      "  evenmatch find catalog 'title=pride prejudice' author=austen",
      "  evenmatch find catalog oclc=8712629",
      "  evenmatch find catalog --isbn 0-14-143951-3",
      "  evenmatch find catalog title=poems --limit 20 --after lib1:42"
    })
final class FindCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Parameters(
      index = "1..*",
      arity = "0..*",
      paramLabel = "FIELD=TEXT",
      description = "The field must have all words of the text.")
  private List<String> terms = new ArrayList<>();

  @Option(
      names = "--isbn",
      paramLabel = "ISBN",
      description =
          "The field isbn must have this ISBN, with 10 digits or 13 and with any hyphens.")
  private @Nullable String isbn;

  @Option(names = "--limit", paramLabel = "N", description = "At most N records.")
  private @Nullable Integer limit;

  @Option(
      names = "--after",
      paramLabel = "ID",
      description = "Go on after this record, the last of the page before.")
  private @Nullable String after;

  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    TableFormat format = output.format();
    ApiCall call =
        ApiCall.get("datasets", dataset, "find")
            .with("where", terms)
            .with("isbn", isbn)
            .with("limit", limit)
            .with("after", after)
            .orAsForm();
    try (Client client = connection.client()) {
      output.write(new Export(client, call, format, null));
    }
    return 0;
  }
}
