package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.format.chunk.PaddedIds;
import org.evenmatch.io.RejectList;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ProgressTable;
import org.evenmatch.service.load.BundleOutcome;
import org.evenmatch.service.load.Caller;
import org.evenmatch.service.load.Datasets;
import org.evenmatch.service.load.Overtaken;
import org.evenmatch.service.load.Replacement;
import org.jspecify.annotations.Nullable;

/** Loading, deleting, listing and dropping. */
final class DatasetRoutes {

  private record Receipt(
      @JsonUnwrapped
          @JsonIgnoreProperties({"fingerprint", "digest", "storedTitles", "stored_titles"})
          BatchReceipt batch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Collection<Reject> rejects) {}

  /** Applies a change for a caller. */
  interface Change {
    Object apply(ApiRequest request, Caller caller) throws IOException;
  }

  private final Datasets datasets;
  private final PositionCodec positions;

  DatasetRoutes(Supplier<String> cluster, Datasets datasets) {
    this.datasets = datasets;
    positions = new PositionCodec(cluster, sequence -> this.datasets.hadPosition(sequence));
  }

  List<Route> routes() {
    return List.of(
        Route.get(
                "/v1/position",
                Rights.EVERYONE,
                _ -> Map.of("position", positions.of(datasets.position())))
            .asLight(),
        Route.get("/v1/datasets", Rights.READERS, this::list),
        Route.get("/v1/datasets/{dataset}", Rights.READERS, this::describe),
        Route.delete("/v1/datasets/{dataset}", Rights.OPERATORS, change(this::drop))
            .taking("position"),
        Route.post("/v1/datasets/{dataset}/batches", Rights.OWN_SOURCE, change(this::load))
            .taking(
                reading(
                    "source",
                    "file",
                    "footer_bytes",
                    "replace",
                    "max_shrink",
                    "whole",
                    "allow_lost_fields",
                    "unfinished",
                    "settled",
                    "rejects",
                    "renamed",
                    "after",
                    "mark",
                    "prefixed_ids",
                    "suppressed",
                    "later_wins")),
        Route.post("/v1/datasets/{dataset}/bundles", Rights.OPERATORS, change(this::loadBundle))
            .taking(
                reading(
                    "replace",
                    "max_shrink",
                    "whole",
                    "allow_lost_fields",
                    "prefixed_ids",
                    "suppressed",
                    "later_wins")),
        Route.post("/v1/datasets/{dataset}/deletions", Rights.OWN_SOURCE, change(this::delete))
            .taking(reading("source", "file", "footer_bytes", "pad", "after", "mark")),
        Route.get(
                "/v1/datasets/{dataset}/progress",
                Rights.READERS_AND_OWN_SOURCE,
                request -> datasets.queries().progress(name(request), request.required("source")))
            .taking("source"),
        Route.post("/v1/datasets/{dataset}/undo", Rights.OWN_SOURCE, change(this::undo))
            .taking("source", "position"),
        Route.post("/v1/datasets/{dataset}/uploads/{upload}", Rights.OWN_UPLOAD, this::confirm)
            .taking("position"));
  }

  private Object list(ApiRequest request) {
    request.takeShare(MemoryUse.LOOK_UP);
    return Map.of(
        "datasets",
        datasets.queries().list(),
        "dropped_but_published",
        datasets.queries().droppedButPublished());
  }

  private Object describe(ApiRequest request) {
    request.takeShare(MemoryUse.LOOK_UP);
    return datasets.queries().describe(name(request));
  }

  /**
   * An endpoint that gives a change its key, fingerprint and position, and tells if it was
   * overtaken.
   */
  Route.Endpoint change(Change change) {
    return request -> {
      String key = request.idempotencyKey();
      Caller placed =
          request.optional("position") == null
              ? Caller.withoutPosition(key)
              : new Caller(key, positions.sequenceOf(request.position()));
      Caller caller = placed.asking(Fingerprints.of(request));
      try {
        return change.apply(request, request.callerSource() == null ? caller : caller.asLibrary());
      } catch (Overtaken overtaken) {
        throw overtaken(request, overtaken, null);
      }
    };
  }

  private HttpFailure overtaken(
      ApiRequest request, Overtaken change, @Nullable Collection<Reject> rejects) {
    String cause =
        request.optional("position") == null
            ? "a change without a position counts as older than all others, and this one could undo"
                + " one of them"
            : change.getMessage();
    String step =
        change.upload() == null
            ? "repeat the request"
            : "send POST /v1/datasets/%s/uploads/%s?position=%d without a body, or repeat the request"
                .formatted(name(request), change.upload(), positions.of(change.position()));
    return goOn(
        cause + "; nothing was changed. If the change still stands, " + step, change, rejects);
  }

  /** Ends a message that tells the client to repeat its request with the position for that. */
  private HttpFailure goOn(String message, Overtaken change, @Nullable Collection<Reject> rejects) {
    long position = positions.of(change.position());
    return HttpFailure.overtaken(
        message + " with position=" + position, position, change.upload(), rejects);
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
              stepping(request, dated(caller)),
              ReadOptions.fromParameters(request::optional),
              replacement(request),
              request.flag("renamed"),
              request.files(),
              rejects == null ? null : reject -> RejectList.add(reject, rejects));
      return new Receipt(batch, rejects);
    } catch (Overtaken change) {
      throw overtaken(request, change, rejects);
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
            replacement(request),
            files,
            files::partName);
    outcome.receipts().forEach((source, batch) -> receipts.put(source, new Receipt(batch, null)));
    return outcome.refusals().isEmpty()
        ? Map.of("receipts", receipts)
        : Map.of("receipts", receipts, "refusals", outcome.refusals());
  }

  /** Null unless the batch replaces its source. */
  private static @Nullable Replacement replacement(ApiRequest request) {
    Double percent = request.number("max_shrink");
    boolean whole = request.flag("whole");
    boolean lostFields = request.flag("allow_lost_fields");
    boolean unfinished = request.flag("unfinished");
    boolean settled = request.flag("settled");
    if (!request.flag("replace")) {
      if (unfinished || settled) {
        throw Failure.badInput((unfinished ? "unfinished" : "settled") + " needs replace");
      }
      if (percent != null || whole || lostFields) {
        throw Failure.badInput(
            (whole ? "--whole" : lostFields ? "--allow-lost-fields" : "--max-shrink")
                + " needs --replace");
      }
      return null;
    }
    if (percent != null && (percent < 0 || percent > 100)) {
      throw Failure.badInput("--max-shrink is a percentage from 0 to 100");
    }
    return new Replacement(
        percent == null ? Replacement.DEFAULT.maxShrink() : percent,
        whole,
        lostFields,
        unfinished,
        settled);
  }

  private Object confirm(ApiRequest request) {
    long position = positions.sequenceOf(request.position());
    try {
      return new Receipt(
          datasets.confirm(
              name(request), request.variable("upload"), position, request.callerSource()),
          null);
    } catch (Overtaken change) {
      throw change.upload() != null
          ? overtaken(request, change, null)
          : goOn(
              "the upload no longer waits: it was confirmed or given up. To learn which, or to"
                  + " apply it, repeat the first request under its Idempotency-Key",
              change,
              null);
    }
  }

  private Receipt delete(ApiRequest request, Caller caller) throws IOException {
    BatchReceipt batch =
        datasets.delete(
            name(request),
            stepping(request, dated(caller)),
            ReadOptions.fromParameters(request::optional),
            digits(request),
            request.files());
    return new Receipt(batch, null);
  }

  private static int digits(ApiRequest request) {
    Double digits = request.number("pad");
    if (digits != null && (digits < 0 || digits > PaddedIds.MOST_DIGITS || digits % 1 != 0)) {
      throw Failure.badInput("--pad is a number of digits, up to " + PaddedIds.MOST_DIGITS);
    }
    return digits == null ? 0 : digits.intValue();
  }

  /** A batch may change the progress of its source. */
  private static Caller stepping(ApiRequest request, Caller caller) {
    String after = request.optional("after");
    if (after == null && request.all("mark").isEmpty()) {
      return caller;
    }
    if (after == null || !after.matches("[0-9]{1,18}") || request.optional("source") == null) {
      throw Failure.badInput("marks need a source, and the version of its progress as after");
    }
    return caller.taking(ProgressTable.Step.parse(Long.parseLong(after), request.all("mark")));
  }

  /** A batch's key may state a position. */
  private Caller dated(Caller caller) {
    String date = NameRules.dateOfKey(caller.key());
    if (!date.isEmpty()) {
      return caller.withKeyDated(
          positions.sequenceOf(Long.parseLong(date.replaceAll("[^0-9]", ""))));
    }
    return caller;
  }

  private static String name(ApiRequest request) {
    return request.variable("dataset");
  }
}
