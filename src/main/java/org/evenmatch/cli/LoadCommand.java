package org.evenmatch.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.client.Call;
import org.evenmatch.client.Client;
import org.evenmatch.client.Upload;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RowWriter;
import org.evenmatch.format.TableFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    description = "Add files to a data set as one batch, all or nothing.",
    footer = {
      "%nExamples:",
      "  evenmatch load catalog books.csv more.jsonl.gz",
      "  evenmatch load catalog dump.mrc --source lib1 --replace --rejects rejects.csv",
      "  export-books | evenmatch load catalog - --format csv"
    })
final class LoadCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DATASET", description = "Created if it does not exist.")
  private String dataset;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Later files and rows replace earlier ones. - is standard input.")
  private List<Path> files;

  @Option(names = "--source", paramLabel = "NAME", description = "Makes each id NAME:id.")
  private @Nullable String source;

  @Mixin private InputOptions input;

  @Option(names = "--replace", description = "Make this batch the source's whole holding.")
  private boolean replace;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description = "List unreadable records in this CSV file and load the rest.")
  private @Nullable Path rejects;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  private boolean json;

  @Mixin private Connection connection;

  @Override
  public Integer call() throws IOException {
    Call call =
        request(dataset, input.forSource(source))
            .with("replace", replace ? "true" : null)
            .with("rejects", rejects == null ? null : "true");
    for (Path file : files) {
      if (rejects != null && Files.exists(rejects) && Files.isSameFile(rejects, file)) {
        throw Failure.badInput("--rejects would overwrite the input " + file);
      }
    }
    try (Client client = connection.client();
        Draft list = rejects == null ? null : Draft.file(rejects)) {
      JsonNode receipt = send(client, call, files);
      Display.note(summary(receipt));
      if (list != null) {
        writeRejects(receipt.path("rejects"), list.path());
        list.publish();
      }
      if (json) {
        Display.json(((ObjectNode) receipt).without("rejects"));
      }
    }
    return 0;
  }

  static Call request(String dataset, ReadOptions options) {
    Call call = Call.post("datasets", dataset, "batches");
    for (Map.Entry<String, String> parameter : options.toParameters().entrySet()) {
      call = call.with(parameter.getKey(), parameter.getValue());
    }
    return call;
  }

  /** Sends files as the call's body and returns the receipt. */
  static JsonNode send(Client client, Call call, List<Path> files) throws IOException {
    try (Upload upload = new Upload(files)) {
      return client.json(upload.in(call));
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.NOT_NOW) {
        throw failure;
      }
      throw Failure.notNow(
          failure.getMessage() + "\nThe batch is not confirmed: it was saved whole or not at all.");
    }
  }

  static String summary(JsonNode receipt) {
    String text =
        "Saved %s in %s; %s displaced by a later one with the same id"
            .formatted(
                Display.count(receipt.path("records"), "record"),
                receipt.path("dataset").asString(),
                Display.count(receipt.path("displaced"), "row"));
    if (receipt.path("deletions").asLong(0) > 0) {
      text += "; " + Display.count(receipt.path("deletions"), "deletion");
    }
    if (receipt.path("rejected").asLong(0) > 0) {
      text += "; " + Display.count(receipt.path("rejected")) + " rejected";
    }
    return text + ".";
  }

  static void writeRejects(Iterable<JsonNode> rejected, Path file) throws IOException {
    List<String> columns = List.of("file", "position", "cause");
    try (OutputStream out = Files.newOutputStream(file)) {
      RowWriter rows = TableFormat.CSV.open(columns, null, out);
      for (JsonNode reject : rejected) {
        columns.forEach(column -> rows.text(reject.path(column).asString()));
        rows.endRow();
      }
      rows.finish();
    }
  }
}
