package org.evenmatch.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.client.feed.Feed;
import org.evenmatch.client.feed.SourcesFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
    description = "Load what is new in each source's folders or on its OAI-PMH server.",
    footer = {
      "%nExample:",
      "  evenmatch sync sources.yaml",
      "%nThe file:",
      "  dataset: catalog",
      "  sources:",
      "    north: {dumps: feeds/north}",
      "    south: {changes: feeds/south, deletions: feeds/south-withdrawn}",
      "    west: {oai: 'https://west.example.org/oai', set: books}"
    })
final class SyncCommand implements Callable<Integer> {
  private static final int AT_ONCE = 5;

  private record Outcome(String source, List<JsonNode> receipts, @Nullable Failure failure) {}

  @Parameters(paramLabel = "SOURCES.yaml", description = "Its paths start at its own folder.")
  private Path file;

  @Option(names = "--full", description = "Harvest all records, and remove those that have gone.")
  private boolean full;

  @Option(
      names = "--rejects",
      paramLabel = "FOLDER",
      description = "Where unreadable records are listed. Default: rejects, beside the file.")
  private @Nullable Path rejects;

  @Option(names = "--json", description = "Print each source's receipts as JSON.")
  private boolean json;

  @Mixin private PublishedOption published;
  @Mixin private ConnectionOptions connection;

  private volatile @Nullable Failure unavailable;

  @Override
  public Integer call() throws IOException {
    SourcesFile sources = SourcesFile.read(file);
    try (Client client = connection.client()) {
      client.json(ApiCall.get("position"));
      published.requireFollowed(client, sources.dataset());
      ChangeSender changes = new ChangeSender(client);
      List<Outcome> outcomes =
          Parallel.map(
              sources.feeds(), AT_ONCE, feed -> sync(client, changes, sources.dataset(), feed));
      if (json) {
        Display.json(receipts(outcomes));
      }
      List<String> left =
          outcomes.stream().filter(each -> each.failure != null).map(Outcome::source).toList();
      boolean changedNothing =
          outcomes.stream()
              .allMatch(
                  each ->
                      each.receipts.isEmpty()
                          && (each.failure == null
                              || each.failure.kind().exitCode()
                                  == Failure.Kind.BAD_INPUT.exitCode()));
      if (unavailable == null && (left.isEmpty() || !changedNothing)) {
        published.await(connection.patient(client), sources.dataset());
      }
      return LoadCommand.exitCode(outcomes.size(), left, unavailable != null, changedNothing);
    }
  }

  private Outcome sync(Client client, ChangeSender changes, String dataset, Feed feed) {
    List<JsonNode> receipts = new ArrayList<>();
    Failure failure = unavailable;
    if (failure != null) {
      return new Outcome(feed.source(), receipts, failure);
    }
    try {
      new SourceSync(client, changes, dataset, feed, receipt -> keep(feed, receipt, receipts))
          .run(full);
      if (receipts.isEmpty()) {
        Display.note(feed.source() + ": Nothing is new.");
      }
    } catch (Failure e) {
      failure = e;
    } catch (IOException | UncheckedIOException e) {
      failure = new Failure(Failure.Kind.INTERNAL, String.valueOf(e.getMessage()), e);
    }
    if (failure != null) {
      Display.note("evenmatch: " + feed.source() + ": " + failure.getMessage());
      if (SourceLoads.isUnavailable(failure)) {
        unavailable = failure;
      }
    }
    return new Outcome(feed.source(), receipts, failure);
  }

  /** Lists a batch's rejects at once, as no later command would get them again. */
  private void keep(Feed feed, JsonNode receipt, List<JsonNode> receipts) {
    receipts.add(receipt);
    if (receipt.path("rejects").isEmpty()) {
      return;
    }
    Path folder = rejects != null ? rejects : file.resolveSibling("rejects");
    String name = feed.source().replace('/', '_') + "-" + receipt.path("batch").asString() + ".csv";
    Path list = feed.rejects() != null ? feed.rejects() : folder.resolve(name);
    try {
      Files.createDirectories(list.toAbsolutePath().getParent());
      try (SideTable table = new SideTable(list, List.of(file))) {
        LoadCommand.publishRejects(feed.rejects() != null ? receipts : List.of(receipt), table);
      }
    } catch (IOException | Failure e) {
      throw new Failure(
          Failure.Kind.INTERNAL, "the batch is saved, but " + list + " was not written: " + e, e);
    }
    Display.warn("%s: %s lists the unreadable records.".formatted(feed.source(), list));
    if (feed.rejects() == null) {
      ((ObjectNode) receipt).remove("rejects");
    }
  }

  private static JsonNode receipts(List<Outcome> outcomes) {
    ObjectNode all = JsonNodeFactory.instance.objectNode();
    for (Outcome each : outcomes) {
      ObjectNode own = each.failure == null ? all.objectNode() : LoadCommand.error(each.failure);
      each.receipts.forEach(receipt -> ((ObjectNode) receipt).remove("rejects"));
      own.putArray("batches").addAll(each.receipts);
      all.set(each.source, own);
    }
    return all;
  }
}
