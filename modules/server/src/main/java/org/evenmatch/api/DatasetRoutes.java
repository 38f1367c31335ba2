package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.io.RejectList;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.rpc.LastExchange;
import org.evenmatch.service.load.BundleOutcome;
import org.evenmatch.service.load.Caller;
import org.evenmatch.service.load.Datasets;
import org.evenmatch.service.load.Overtaken;
import org.jspecify.annotations.Nullable;

/** Loading, deleting, listing and dropping. */
final class DatasetRoutes {

  private record Receipt(
      @JsonUnwrapped @JsonIgnoreProperties({"fingerprint", "digest"}) BatchReceipt batch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Collection<Reject> rejects) {}

  private interface Change {
    Object apply(ApiRequest request, Caller caller) throws IOException;
  }

  private final Datasets datasets;

  DatasetRoutes(Datasets datasets) {
    this.datasets = datasets;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/position", _ -> Map.of("position", datasets.position())).asLight(),
        Route.get("/v1/datasets", this::list),
        Route.get("/v1/datasets/{dataset}", this::describe),
        Route.delete("/v1/datasets/{dataset}", change(this::drop)).taking("position"),
        Route.post("/v1/datasets/{dataset}/batches", change(this::load))
            .taking(reading("source", "file", "footer_bytes", "replace", "max_shrink", "rejects")),
        Route.post("/v1/datasets/{dataset}/bundles", change(this::loadBundle))
            .taking(reading("replace", "max_shrink")),
        Route.post("/v1/datasets/{dataset}/deletions", change(this::delete))
            .taking(reading("source", "file", "footer_bytes")),
        Route.post("/v1/datasets/{dataset}/undo", change(this::undo)).taking("source", "position"),
        Route.post("/v1/datasets/{dataset}/uploads/{upload}", this::confirm).taking("position"));
  }

  private Object list(ApiRequest request) {
    request.takeShare(RequestMemory.Use.LOOK_UP);
    return Map.of("datasets", datasets.list());
  }

  private Object describe(ApiRequest request) {
    request.takeShare(RequestMemory.Use.LOOK_UP);
    return datasets.describe(name(request));
  }

  /** A change without a position gets the one from before its client sent it. */
  private Route.Endpoint change(Change change) {
    return request -> {
      String key = request.idempotencyKey();
      if (request.optional("position") != null) {
        return change.apply(request, new Caller(key, request.position()));
      }
      LastExchange sentAfter = request.sentAfter();
      long position = sentAfter == null ? 0 : datasets.positions().at(sentAfter);
      Object answer = change.apply(request, new Caller(key, position, true));
      datasets.positions().catchUp();
      return answer;
    };
  }

  /** The parameters of a change that reads files, with some more. */
  private static String[] reading(String... more) {
    return Stream.of(ReadOptions.PARSE_PARAMETERS, List.of("position"), List.of(more))
        .flatMap(List::stream)
        .toArray(String[]::new);
  }

  private Object undo(ApiRequest request, Caller caller) {
    return datasets.undo(name(request), request.required("source"), caller);
  }

  private Object drop(ApiRequest request, Caller caller) {
    datasets.drop(name(request), caller);
    return Map.of("dropped", name(request));
  }

  private Receipt load(ApiRequest request, Caller caller) throws IOException {
    Collection<Reject> rejects = request.flag("rejects") ? new CompressedRejects() : null;
    try {
      BatchReceipt batch =
          datasets.load(
              name(request),
              caller,
              ReadOptions.fromParameters(request::optional),
              maxShrink(request),
              request.files(),
              rejects == null ? null : reject -> RejectList.add(reject, rejects));
      return new Receipt(batch, rejects);
    } catch (Overtaken change) {
      throw HttpFailure.of(change, rejects);
    }
  }

  private Object loadBundle(ApiRequest request, Caller caller) throws IOException {
    if (!(request.files() instanceof MultipartFiles files)) {
      throw Failure.badInput(
          "a bundle is multipart/form-data, with a part named after each source");
    }
    Map<String, Receipt> receipts = new TreeMap<>();
    BundleOutcome outcome =
        datasets.loadBundle(
            name(request),
            caller,
            ReadOptions.fromParameters(request::optional),
            maxShrink(request),
            files,
            files::partName);
    outcome.receipts().forEach((source, batch) -> receipts.put(source, new Receipt(batch, null)));
    return outcome.refusals().isEmpty()
        ? Map.of("receipts", receipts)
        : Map.of("receipts", receipts, "refusals", outcome.refusals());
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

  private Object confirm(ApiRequest request) {
    BatchReceipt batch =
        datasets.confirm(name(request), request.variable("upload"), request.position());
    return new Receipt(batch, null);
  }

  private Receipt delete(ApiRequest request, Caller caller) throws IOException {
    BatchReceipt batch =
        datasets.delete(
            name(request), caller, ReadOptions.fromParameters(request::optional), request.files());
    return new Receipt(batch, null);
  }

  private static String name(ApiRequest request) {
    return request.variable("dataset");
  }
}
