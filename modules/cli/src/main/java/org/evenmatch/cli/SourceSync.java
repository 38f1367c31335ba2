package org.evenmatch.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOSupplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;
import org.evenmatch.client.feed.Feed;
import org.evenmatch.client.feed.FeedFiles;
import org.evenmatch.client.feed.Harvester;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Brings one source up to date. Each batch names the version of the source's progress for which it
 * was chosen, so the cluster refuses it after a rival's, and the source then starts over.
 */
final class SourceSync {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(200);

  private final Client client;
  private final ChangeSender changes;
  private final String dataset;
  private final Feed feed;
  private final Consumer<JsonNode> saved;
  private final FeedFiles files;
  private Map<String, String> marks = new LinkedHashMap<>();
  private long version;

  /** Passes on the receipt of each batch. */
  SourceSync(
      Client client, ChangeSender changes, String dataset, Feed feed, Consumer<JsonNode> saved) {
    this.client = client;
    this.changes = changes;
    this.dataset = dataset;
    this.feed = feed;
    this.saved = saved;
    files = new FeedFiles(feed);
  }

  void run(boolean full) throws IOException {
    readProgress();
    for (boolean done = false; !done; ) {
      try {
        done = feed.repository() == null ? loadFiles() : harvest(feed.repository(), full);
      } catch (Failure failure) {
        long planned = version;
        if (failure.kind() != Failure.Kind.BAD_INPUT || readProgress() == planned) {
          throw failure;
        }
      }
    }
  }

  private long readProgress() {
    JsonNode progress =
        client.json(ApiCall.get("datasets", dataset, "progress").with("source", feed.source()));
    marks = new LinkedHashMap<>();
    progress.path("marks").forEachEntry((name, value) -> marks.put(name, value.asString()));
    version = progress.path("version").asLong();
    return version;
  }

  /** Returns false if a rival has got in between, as it may have seen newer files. */
  private boolean loadFiles() throws IOException {
    fromFeed(() -> files.list(url -> InputPaths.open(List.of(url)).getFirst()));
    Map<String, String> step = new HashMap<>();
    for (FeedFiles.Due due = nextFile(); due != null; due = nextFile()) {
      step.putAll(due.marks());
      if (load(due, step)) {
        Map<String, String> expected = new HashMap<>(marks);
        expected.putAll(step);
        expected.values().removeIf(String::isEmpty);
        step.clear();
        readProgress();
        if (!marks.equals(expected)) {
          return false;
        }
      }
    }
    return true;
  }

  private FeedFiles.@Nullable Due nextFile() {
    return fromFeed(() -> files.next(marks)).orElse(null);
  }

  /** Returns false for deletions before the source's first records, whose mark then waits. */
  private boolean load(FeedFiles.Due due, Map<String, String> step) throws IOException {
    String name = String.valueOf(due.file().getFileName());
    boolean deletes = due.kind() == Feed.Kind.DELETIONS;
    ApiCall call =
        deletes
            ? LoadCommand.withOptions(
                    ApiCall.post("datasets", dataset, "deletions"),
                    feed.deletionOptions(name, files.holdsMarc(marks)))
                .with("pad", feed.pad())
            : batch(feed.options(), due.kind() == Feed.Kind.DUMPS);
    try {
      JsonNode receipt = send(call, step, new UploadBody(List.of(due.file()), _ -> due.watched()));
      report(
          name, deletes ? DeleteCommand.summary(receipt) : LoadCommand.summary(receipt), receipt);
      return true;
    } catch (Failure failure) {
      if (deletes && failure.kind() == Failure.Kind.NOT_FOUND && feed.folders().size() > 1) {
        Display.note("%s: %s: There are no records to delete yet.".formatted(feed.source(), name));
        return false;
      }
      String message = failure.getMessage();
      message += deletes && message.contains("--id") ? ". Here that column is deletions_id" : "";
      throw new Failure(failure.kind(), message.contains(name) ? message : name + ": " + message);
    }
  }

  private boolean harvest(Feed.Repository repository, boolean full) throws IOException {
    Map<String, String> parameters = new HashMap<>(feed.options().toParameters());
    parameters.remove("encoding");
    parameters.put("format", Format.MARCXML.label());
    try (Harvester harvester = new Harvester(repository, feed, FIRST_PAUSE)) {
      Harvester.Pages pages = fromFeed(() -> harvester.harvest(marks, full));
      if (!pages.files().isEmpty()) {
        ApiCall call =
            batch(ReadOptions.fromParameters(parameters::get), pages.dump())
                .with("unfinished", pages.dump() && pages.mayLack() ? "true" : null)
                .with("settled", pages.dump() ? "true" : null);
        JsonNode receipt = send(call, pages.marks(), UploadBody.of(pages.files()));
        report(pages.dump() ? "whole harvest" : "harvest", LoadCommand.summary(receipt), receipt);
      }
      pages.warnings().forEach(warning -> Display.warn(feed.source() + ": " + warning));
    }
    return true;
  }

  private ApiCall batch(ReadOptions options, boolean dump) {
    ApiCall call = LoadCommand.request(dataset, options).with("rejects", true);
    if (dump) {
      call = call.with("replace", true);
      for (Map.Entry<String, String> each : feed.dumpParameters().entrySet()) {
        call = call.with(each.getKey(), each.getValue());
      }
    }
    return call;
  }

  private JsonNode send(ApiCall call, Map<String, String> step, UploadBody body)
      throws IOException {
    List<String> texts =
        step.entrySet().stream().map(mark -> mark.getKey() + "=" + mark.getValue()).toList();
    return LoadCommand.send(changes, call.with("after", version).with("mark", texts), body);
  }

  private void report(String what, String summary, JsonNode receipt) {
    Display.note(feed.source() + ": " + what + ": " + summary);
    LoadCommand.warnOfHeld(feed.source(), receipt);
    saved.accept(receipt);
  }

  /** A feed that is unavailable must not pass for a cluster that is, which stops all sources. */
  private static <T> T fromFeed(IOSupplier<T> read) {
    try {
      return read.get();
    } catch (TemporaryFile.Fault fault) {
      throw fault;
    } catch (Failure failure) {
      throw Failure.badInput(failure.getMessage());
    } catch (IOException | UncheckedIOException e) {
      throw Failure.badInput("cannot read the feed: " + e);
    }
  }
}
