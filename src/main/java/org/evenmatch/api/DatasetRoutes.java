package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.io.RejectList;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.service.Datasets;
import org.evenmatch.service.Overtaken;
import org.jspecify.annotations.Nullable;

/** Loading, deleting, listing and dropping. */
final class DatasetRoutes {

  private record Receipt(
      @JsonUnwrapped @JsonIgnoreProperties("fingerprint") BatchReceipt batch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Reject> rejects) {}

  private final Datasets datasets;

  DatasetRoutes(Datasets datasets) {
    this.datasets = datasets;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/position", _ -> Map.of("position", datasets.position())),
        Route.get("/v1/datasets", _ -> Map.of("datasets", datasets.list())),
        Route.get("/v1/datasets/{dataset}", exchange -> datasets.describe(name(exchange))),
        Route.delete("/v1/datasets/{dataset}", this::drop).taking("position"),
        Route.post("/v1/datasets/{dataset}/batches", this::load)
            .taking(reading("source", "file", "footer_bytes", "replace", "max_shrink", "rejects")),
        Route.post("/v1/datasets/{dataset}/bundles", this::loadBundle)
            .taking(reading("replace", "max_shrink")),
        Route.post("/v1/datasets/{dataset}/deletions", this::delete)
            .taking(reading("source", "file", "footer_bytes")),
        Route.post("/v1/datasets/{dataset}/undo", this::undo).taking("source", "position"),
        Route.post("/v1/datasets/{dataset}/uploads/{upload}", this::confirm).taking("position"));
  }

  /** The parameters of a change that reads files, with some more. */
  private static String[] reading(String... more) {
    return Stream.of(ReadOptions.PARSE_PARAMETERS, List.of("position"), List.of(more))
        .flatMap(List::stream)
        .toArray(String[]::new);
  }

  private Object undo(Exchange exchange) {
    return datasets.undo(name(exchange), exchange.required("source"), exchange.caller());
  }

  private Object drop(Exchange exchange) {
    datasets.drop(name(exchange), exchange.caller());
    return Map.of("dropped", name(exchange));
  }

  private Receipt load(Exchange exchange) throws IOException {
    List<Reject> rejects = exchange.flag("rejects") ? new ArrayList<>() : null;
    try {
      BatchReceipt batch =
          datasets.load(
              name(exchange),
              exchange.caller(),
              ReadOptions.fromParameters(exchange::optional),
              maxShrink(exchange),
              exchange.files(),
              rejects == null ? null : reject -> RejectList.add(reject, rejects));
      return new Receipt(batch, rejects);
    } catch (Overtaken change) {
      throw Refusal.of(change, rejects);
    }
  }

  private Object loadBundle(Exchange exchange) throws IOException {
    if (!(exchange.files() instanceof MultipartFiles files)) {
      throw Failure.badInput(
          "a bundle is multipart/form-data, with a part named after each source");
    }
    Map<String, Receipt> receipts = new TreeMap<>();
    datasets
        .loadBundle(
            name(exchange),
            exchange.caller(),
            ReadOptions.fromParameters(exchange::optional),
            maxShrink(exchange),
            files,
            files::partName)
        .forEach((source, batch) -> receipts.put(source, new Receipt(batch, null)));
    return Map.of("receipts", receipts);
  }

  /** Null unless the batch replaces its source. */
  private static @Nullable Double maxShrink(Exchange exchange) {
    Double percent = exchange.number("max_shrink");
    if (percent == null) {
      return exchange.flag("replace") ? Datasets.MAX_SHRINK : null;
    }
    if (!exchange.flag("replace")) {
      throw Failure.badInput("--max-shrink needs --replace");
    }
    if (percent < 0 || percent > 100) {
      throw Failure.badInput("--max-shrink is a percentage from 0 to 100");
    }
    return percent;
  }

  private Receipt confirm(Exchange exchange) {
    return new Receipt(
        datasets.confirm(name(exchange), exchange.variable("upload"), exchange.position()), null);
  }

  private Receipt delete(Exchange exchange) throws IOException {
    Iterator<Datasets.File> files = exchange.files();
    Datasets.File ids = files.next();
    // The list ends only once the request is known to be whole and to hold nothing more.
    InputStream rest =
        new InputStream() {
          @Override
          public int read() {
            if (files.hasNext()) {
              throw Failure.badInput("a deletion takes one file");
            }
            return -1;
          }

          @Override
          public int read(byte[] bytes, int from, int length) {
            return read();
          }
        };
    BatchReceipt batch =
        datasets.delete(
            name(exchange),
            exchange.caller(),
            ReadOptions.fromParameters(exchange::optional),
            new Datasets.File(ids.name(), new SequenceInputStream(ids.bytes(), rest)));
    return new Receipt(batch, null);
  }

  private static String name(Exchange exchange) {
    return exchange.variable("dataset");
  }
}
