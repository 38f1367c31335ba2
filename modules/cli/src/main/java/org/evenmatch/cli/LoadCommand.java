package org.evenmatch.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
    description = "Add files to a data set as one batch, all or nothing.",
    footer = {
      "%nExamples:",
      "  evenmatch load catalog books.csv more.jsonl.gz",
      "  evenmatch load catalog dump.mrc --source lib1 --replace --rejects rejects.csv",
      "  evenmatch load catalog feeds/*.mrc --source-per-file",
      "  export-books | evenmatch load catalog - --format csv"
    })
final class LoadCommand implements Callable<Integer> {
  static final List<String> REJECT_COLUMNS = List.of("file", "position", "cause");

  @Parameters(index = "0", paramLabel = "DATASET", description = "Created if it does not exist.")
  private String dataset;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      converter = InputPaths.Checked.class,
      description =
          "Files, folders or s3:// URLs. Later files and rows replace earlier ones. - is standard input.")
  private List<String> names;

  private List<Path> files = List.of();

  @Option(names = "--source", paramLabel = "NAME", description = "Makes each id NAME:id.")
  private @Nullable String source;

  @Option(
      names = "--source-per-file",
      description = "Load each file as a batch of its own, with its name as the source.")
  private boolean sourcePerFile;

  @Option(
      names = "--source-pattern",
      paramLabel = "REGEX",
      description =
          "Load one batch for each source that the group finds in the paths: 'feeds/(.+)/'.")
  private @Nullable Pattern sourcePattern;

  @Option(
      names = "--new-sources",
      description = "Let names that come from files add sources to a data set that has some.")
  private boolean newSources;

  @Option(
      names = "--prefixed-ids",
      description =
          "An id NAME:id is a record of the source NAME, as in an export. --source NAME adds no second prefix, and hexadecimal text may name a binary id.")
  private boolean prefixedIds;

  @Mixin private InputOptions input;

  @Option(names = "--replace", description = "Make this batch the source's whole holding.")
  private boolean replace;

  @Option(
      names = "--max-shrink",
      paramLabel = "PERCENT",
      description = "Refuse a --replace that lacks more of the source's records. Default: 10.")
  private @Nullable Double maxShrink;

  @Option(
      names = "--whole",
      description =
          "The dump is finished: unless damaged, it removes all that it lacks, held or not.")
  private boolean whole;

  @Option(
      names = "--allow-lost-fields",
      description = "Take a dump that has lost a field which most of the source's records have.")
  private boolean allowLostFields;

  @Option(
      names = "--renamed",
      paramLabel = "FILE",
      converter = InputPaths.Checked.class,
      description =
          "A table of old_id and new_id. These records keep their lasting ids and overrides.")
  private @Nullable String renamed;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description = "List unreadable records in this CSV file and load the rest.")
  private @Nullable Path rejects;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  private boolean json;

  @Mixin private PublishedOption published;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (Stream.of(source, sourcePattern).filter(Objects::nonNull).count()
        > (sourcePerFile ? 0 : 1)) {
      throw Failure.badInput("give only one of --source, --source-per-file and --source-pattern");
    }
    if (renamed != null && (sourcePerFile || sourcePattern != null)) {
      throw Failure.badInput("--renamed is for one source, so give --source");
    }
    files = InputPaths.open(Stream.concat(Stream.ofNullable(renamed), names.stream()).toList());
    if (renamed != null && Files.isDirectory(files.getFirst())) {
      throw Failure.badInput("--renamed takes one file, and " + renamed + " is a folder");
    }
    if (sourcePerFile || sourcePattern != null) {
      return loadSources(
          sourcePattern == null
              ? SourceFiles.perFile(files)
              : SourceFiles.byPattern(files, sourcePattern));
    }
    ApiCall call = batchOf(source).with("renamed", renamed == null ? null : "true");
    try (Client client = connection.client();
        SideTable list = rejects == null ? null : new SideTable(rejects, files)) {
      published.requireFollowed(client, dataset);
      JsonNode receipt = send(client, call, files);
      Display.note(summary(receipt));
      if (receipt.path("renamed").asLong(-1) == 0) {
        Display.warn(
            "no record got a new id from %s. Its ids must be those of live records, without the source's name."
                .formatted(renamed));
      }
      warnOfHeld(source, receipt);
      publishRejects(List.of(receipt), list);
      if (json) {
        Display.json(((ObjectNode) receipt).without("rejects"));
      }
      published.await(connection.patient(client), dataset);
    }
    return 0;
  }

  private int loadSources(Map<String, List<Path>> sources) throws IOException {
    Map<String, ApiCall> calls = new LinkedHashMap<>();
    sources.keySet().forEach(name -> calls.put(name, batchOf(name)));
    SourceLoads loads;
    Map<String, JsonNode> receipts;
    try (Client client = connection.client();
        SideTable list = rejects == null ? null : new SideTable(rejects, files)) {
      published.requireFollowed(client, dataset);
      ChangeSender changes = new ChangeSender(client);
      loads = new SourceLoads((call, body) -> send(changes, call, body), sources, calls);
      // A library's credential names its one source itself.
      if (!newSources && (sourcePerFile || replace) && !connection.isOfSource()) {
        loads.refuseOthersThan(
            () -> knownSources(() -> client.json(ApiCall.get("datasets", dataset))));
      }
      loads.run(
          () ->
              replacing(
                  withOptions(ApiCall.post("datasets", dataset, "bundles"), input.forSource(null))),
          rejects != null);
      receipts = loads.receipts;
      List<String> saved = sources.keySet().stream().filter(receipts::containsKey).toList();
      publishRejects(saved.stream().map(receipts::get).toList(), saved.isEmpty() ? null : list);
      if (json) {
        ObjectNode all = JsonNodeFactory.instance.objectNode();
        for (String name : sources.keySet()) {
          all.set(
              name,
              receipts.containsKey(name) ? receipts.get(name) : error(loads.failures.get(name)));
        }
        all.forEach(receipt -> ((ObjectNode) receipt).remove("rejects"));
        Display.json(all);
      }
      if (!saved.isEmpty()) {
        published.await(connection.patient(client), dataset);
      }
    }
    List<String> left = sources.keySet().stream().filter(n -> !receipts.containsKey(n)).toList();
    return exitCode(sources.size(), left, loads.wasUnavailable(), loads.changedNothing());
  }

  /** Names the sources that are left of so many. */
  static int exitCode(int sources, List<String> left, boolean unavailable, boolean changedNothing) {
    if (left.isEmpty()) {
      return 0;
    }
    Display.note(
        "evenmatch: saved %d of %d sources, but not %s"
            .formatted(sources - left.size(), sources, String.join(", ", left)));
    if (unavailable) {
      return Failure.Kind.NOT_NOW.exitCode();
    }
    // The exit code of bad input promises that nothing was changed.
    return changedNothing ? Failure.Kind.BAD_INPUT.exitCode() : 1;
  }

  /** The sources in the listing of a data set, which may be new. */
  static Set<String> knownSources(Supplier<JsonNode> listing) {
    try {
      return listing
          .get()
          .path("batches")
          .valueStream()
          // An undone first batch leaves an empty one without a time.
          .filter(each -> each.has("time") || each.path("counts").path("bytes").asLong() > 0)
          .map(each -> each.path("source").asString(""))
          .filter(name -> !name.isEmpty())
          .collect(Collectors.toSet());
    } catch (Failure failure) {
      if (failure.kind() == Failure.Kind.NOT_FOUND) {
        return Set.of();
      }
      throw failure;
    }
  }

  /** A source without a failure of its own was never sent. */
  static ObjectNode error(@Nullable Failure failure) {
    Failure cause =
        failure != null ? failure : Failure.notNow("not sent, as the cluster was unavailable");
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    answer
        .putObject("error")
        .put("kind", cause.kind().name().toLowerCase(Locale.ROOT))
        .put("message", cause.getMessage());
    return answer;
  }

  private ApiCall batchOf(@Nullable String name) {
    return replacing(request(dataset, input.forSource(name)))
        .with("rejects", rejects == null ? null : "true");
  }

  private ApiCall replacing(ApiCall call) {
    return call.with("replace", replace ? "true" : null)
        .with("max_shrink", maxShrink)
        .with("whole", whole ? "true" : null)
        .with("allow_lost_fields", allowLostFields ? "true" : null)
        .with("prefixed_ids", prefixedIds ? "true" : null);
  }

  static void publishRejects(List<JsonNode> receipts, @Nullable SideTable list) throws IOException {
    if (list == null) {
      return;
    }
    try {
      list.publish(
          REJECT_COLUMNS,
          receipts.stream()
              .flatMap(receipt -> receipt.path("rejects").valueStream())
              .map(
                  reject ->
                      REJECT_COLUMNS.stream()
                          .map(column -> reject.path(column).asString())
                          .toList())
              .toList());
    } catch (IOException | UncheckedIOException e) {
      // As it is, a missing or forbidden file would get the exit code for "nothing was changed".
      throw new IOException("the records are saved, but the rejects were not written: " + e, e);
    }
  }

  static ApiCall request(String dataset, ReadOptions options) {
    return withOptions(ApiCall.post("datasets", dataset, "batches"), options);
  }

  static ApiCall withOptions(ApiCall bare, ReadOptions options) {
    ApiCall call = bare;
    for (Map.Entry<String, String> parameter : options.toParameters().entrySet()) {
      call = call.with(parameter.getKey(), parameter.getValue());
    }
    return call;
  }

  /** Sends files as the call's body and returns the receipt. */
  static JsonNode send(Client client, ApiCall call, List<Path> files) throws IOException {
    return send(new ChangeSender(client), call, new UploadBody(files));
  }

  /** The same, and closes the upload. */
  static JsonNode send(ChangeSender changes, ApiCall call, UploadBody upload) throws IOException {
    try (upload) {
      return changes.apply(upload.in(call));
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
        "Saved %s in %s"
            .formatted(
                Display.count(receipt.path("records"), "record"),
                receipt.path("dataset").asString());
    if (receipt.has("added")) {
      text +=
          ": %s added, %s replaced, %s removed"
              .formatted(
                  Display.count(receipt.path("added")),
                  Display.count(receipt.path("replaced")),
                  Display.count(receipt.path("removed")));
    }
    if (receipt.path("renamed").asLong(0) > 0) {
      text += "; " + Display.count(receipt.path("renamed")) + " renamed";
    }
    text +=
        remarks(
            receipt.path("displaced").asLong(0),
            receipt.path("deletions").asLong(0),
            receipt.path("rejected").asLong(0));
    JsonNode lossy = receipt.path("lossy_originals");
    return text
        + live(receipt)
        + "."
        + losses(lossy.path("records").asLong(0), lossy.path("first").asString(""));
  }

  /** Warns if a source has held records after a change. */
  static void warnOfHeld(@Nullable String source, JsonNode receipt) {
    String warning = heldWarning(source, receipt);
    if (warning != null) {
      Display.warn(warning);
    }
  }

  /** A source's receipt lacks the count only if its dump held some. */
  static @Nullable String heldWarning(@Nullable String source, JsonNode receipt) {
    JsonNode held = receipt.path("held");
    if (source == null || (held.isNumber() && held.asLong() == 0)) {
      return null;
    }
    return "%s %s, which a dump lacked%s. They stay live until another dump lacks them too; 'evenmatch records %s --held' lists them."
        .formatted(
            source,
            held.isNumber()
                ? "has " + Display.count(held, "held record")
                : "may still have held records",
            receipt.has("held_because") ? " (" + receipt.path("held_because").asString() + ")" : "",
            receipt.path("dataset").asString());
  }

  /** The sentence that follows a summary if any originals are lossy. */
  static String losses(long records, String first) {
    return records == 0
        ? ""
        : " The whole MARC of %s has undecodable bytes, or has lost malformed parts, first that of %s; matching is not affected."
            .formatted(Display.count(records, "record"), first);
  }

  /** What a summary says of the rows that did not become records. */
  static String remarks(long displaced, long deletions, long rejected) {
    String text = "";
    if (displaced > 0) {
      text += "; " + Display.count(displaced, "row") + " displaced by a later one with the same id";
    }
    if (deletions > 0) {
      text += "; " + Display.count(deletions, "deletion");
    }
    return rejected > 0 ? text + "; " + Display.count(rejected) + " rejected" : text;
  }

  /** The end of a summary: the records of the source, or without one of the data set. */
  static String live(JsonNode receipt) {
    return receipt.has("live") ? "; " + Display.count(receipt.path("live")) + " now live" : "";
  }
}
