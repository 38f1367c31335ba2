package org.evenmatch.client;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.function.IOBiConsumer;
import org.evenmatch.base.Failure;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.storage.ObjectStore;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A table of results, fetched in parts straight from the nodes that hold them. */
public final class Export {
  private interface PartAction {
    void fetch(ApiCall call, int part, List<String> nodes) throws IOException;
  }

  private final Client client;
  private final ApiCall table;
  private final OutputFormat format;
  private final List<List<String>> parts;
  private final int atOnce;

  /**
   * Prepares an export.
   *
   * @param layout the API's answer that lists the parts, or null to fetch the table in one piece
   */
  public Export(Client client, ApiCall table, OutputFormat format, @Nullable JsonNode layout) {
    this.client = client;
    this.table = table.with("format", format.label());
    this.format = format;
    parts =
        layout == null
            ? List.of(List.of())
            : layout.path("parts").valueStream().map(Export::nodes).toList();
    int usable = Math.max(8, 4 * Runtime.getRuntime().availableProcessors());
    atOnce = layout == null ? 1 : Math.clamp(layout.path("threads").asInt(1), 1, usable);
  }

  private static List<String> nodes(JsonNode part) {
    return part.path("nodes").valueStream().map(JsonNode::asString).toList();
  }

  /** Writes one table. If its parts cannot be joined, one node sends all of it. */
  public void writeTo(OutputStream out) {
    if (format.equals(new OutputFormat.Marc(MarcFormat.MARC))) {
      // One part after another, as a long record's continuation must follow it.
      for (int part = 0; part < parts.size(); part++) {
        client.download(part(part), parts.get(part), Client.Sink.of(out));
      }
      return;
    }
    if (!(format instanceof TableFormat rows) || rows == TableFormat.PARQUET) {
      client.download(table, List.of(), Client.Sink.of(out));
      return;
    }
    boolean csv = format != TableFormat.JSONL && format != TableFormat.JSON;
    try (RowMerger merger = new RowMerger(out, csv)) {
      if (rows.joinsByLines()) {
        forEachPart((call, _, nodes) -> client.download(call, nodes, merger.newPart()));
      } else {
        client.download(table, List.of(), merger.newPart());
      }
    }
  }

  /** Writes one file for each part, and returns their number. */
  public int writeInto(Path folder) {
    return writeInto(
        (name, content) -> {
          try (OutputStream out = Files.newOutputStream(folder.resolve(name))) {
            content.writeTo(out);
          }
        });
  }

  /** The same for any place that takes named files. */
  public int writeInto(IOBiConsumer<String, ObjectStore.Content> folder) {
    forEachPart(
        (call, part, nodes) -> {
          String name = String.format(Locale.ROOT, "part-%05d%s", part, format.extension());
          folder.accept(name, out -> client.download(call, nodes, Client.Sink.of(out)));
        });
    return parts.size();
  }

  private ApiCall part(int number) {
    return table.with("part", parts.size() == 1 ? null : number);
  }

  private void forEachPart(PartAction action) {
    ExecutorService threads =
        Executors.newFixedThreadPool(atOnce, Thread.ofPlatform().daemon().factory());
    try {
      ExecutorCompletionService<Integer> done = new ExecutorCompletionService<>(threads);
      for (int i = 0; i < parts.size(); i++) {
        int part = i;
        ApiCall call = part(part);
        var _ =
            done.submit(
                () -> {
                  action.fetch(call, part, parts.get(part));
                  return part;
                });
      }
      for (int i = 0; i < parts.size(); i++) {
        done.take().get();
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case RuntimeException cause -> cause;
        case IOException cause -> new UncheckedIOException(cause);
        case null, default -> new IllegalStateException(e);
      };
    } finally {
      threads.shutdownNow();
    }
  }
}
