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
import org.evenmatch.service.load.Datasets;
import org.evenmatch.service.load.Overtaken;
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
        Route.get("/v1/datasets/{dataset}", request -> datasets.describe(name(request))),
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

  private Object undo(ApiRequest request) {
    return datasets.undo(name(request), request.required("source"), request.caller());
  }

  private Object drop(ApiRequest request) {
    datasets.drop(name(request), request.caller());
    return Map.of("dropped", name(request));
  }

  private Receipt load(ApiRequest request) throws IOException {
    List<Reject> rejects = request.flag("rejects") ? new ArrayList<>() : null;
    try {
      BatchReceipt batch =
          datasets.load(
              name(request),
              request.caller(),
              ReadOptions.fromParameters(request::optional),
              maxShrink(request),
              request.files(),
              rejects == null ? null : reject -> RejectList.add(reject, rejects));
      return new Receipt(batch, rejects);
    } catch (Overtaken change) {
      throw HttpFailure.of(change, rejects);
    }
  }

  private Object loadBundle(ApiRequest request) throws IOException {
    if (!(request.files() instanceof MultipartFiles files)) {
      throw Failure.badInput(
          "a bundle is multipart/form-data, with a part named after each source");
    }
    Map<String, Receipt> receipts = new TreeMap<>();
    datasets
        .loadBundle(
            name(request),
            request.caller(),
            ReadOptions.fromParameters(request::optional),
            maxShrink(request),
            files,
            files::partName)
        .forEach((source, batch) -> receipts.put(source, new Receipt(batch, null)));
    return Map.of("receipts", receipts);
  }

  /** Null unless the batch replaces its source. */
  private static @Nullable Double maxShrink(ApiRequest request) {
    Double percent = request.number("max_shrink");
    if (percent == null) {
      return request.flag("replace") ? Datasets.MAX_SHRINK : null;
    }
    if (!request.flag("replace")) {
      throw Failure.badInput("--max-shrink needs --replace");
    }
    if (percent < 0 || percent > 100) {
      throw Failure.badInput("--max-shrink is a percentage from 0 to 100");
    }
    return percent;
  }

  private Receipt confirm(ApiRequest request) {
    return new Receipt(
        datasets.confirm(name(request), request.variable("upload"), request.position()), null);
  }

  private Receipt delete(ApiRequest request) throws IOException {
    Iterator<Datasets.File> files = request.files();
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
            name(request),
            request.caller(),
            ReadOptions.fromParameters(request::optional),
            new Datasets.File(ids.name(), new SequenceInputStream(ids.bytes(), rest)));
    return new Receipt(batch, null);
  }

  private static String name(ApiRequest request) {
    return request.variable("dataset");
  }
}
