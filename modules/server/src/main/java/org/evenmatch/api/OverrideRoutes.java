package org.evenmatch.api;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.io.OverrideTables;
import org.evenmatch.service.load.Caller;
import org.evenmatch.service.load.Datasets;
import org.evenmatch.service.load.Overrides;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.cfg.EnumFeature;

/** Making and listing overrides. */
final class OverrideRoutes {
  private static final String PATH = "/v1/datasets/{dataset}/overrides";

  private static final ObjectMapper REQUESTS =
      Json.builder()
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private final Overrides overrides;
  private final DatasetRoutes changes;

  /** A table is held whole. */
  private final Semaphore tables = new Semaphore(1, true);

  OverrideRoutes(Overrides overrides, DatasetRoutes changes) {
    this.overrides = overrides;
    this.changes = changes;
  }

  List<Route> routes() {
    return List.of(
        Route.get(PATH, Rights.READERS, this::list).taking("format", "resume"),
        Route.post(PATH, Rights.OPERATORS, changes.change(this::change)).taking("position"),
        Route.post(PATH + "/table", Rights.OPERATORS, changes.change(this::addAll))
            .taking("file", "footer_bytes", "position"));
  }

  private Object addAll(ApiRequest request, Caller caller) throws IOException {
    Iterator<Datasets.File> files = request.files();
    if (files instanceof MultipartFiles) {
      throw Failure.badInput("send the one table as the body, with its name as the parameter file");
    }
    request.takeTurn(tables);
    request.takeShare(MemoryUse.LOAD);
    return overrides.addAll(request.variable("dataset"), caller, files.next());
  }

  private Object change(ApiRequest request, Caller caller) throws IOException {
    return overrides.change(request.variable("dataset"), caller, parse(request.text()));
  }

  private static Overrides.Request parse(String json) {
    try {
      Overrides.Request request = REQUESTS.readValue(json, Overrides.Request.class);
      if (request != null
          && request.action() != null
          && request.ids() != null
          && !request.ids().contains(null)) {
        return request;
      }
    } catch (JacksonException _) {
      // Refused below.
    }
    throw Failure.badInput(
        "the body must be a JSON object with 'action' (together, move, apart, split or forget), 'ids' (a"
            + " list of record ids), and perhaps the texts 'by' and 'reason'");
  }

  private Download list(ApiRequest request) {
    TableFormat format =
        TableFormat.named(Objects.requireNonNullElse(request.optional("format"), "csv"));
    String dataset = request.variable("dataset");
    Download.Writer table =
        out -> {
          request.takeShare(MemoryUse.EXPORT);
          OverrideTables.write(overrides.list(dataset), format, out);
        };
    if (request.isHead()) {
      // For its refusal of an unknown data set.
      var _ = overrides.list(dataset);
    }
    return new Download(
        format.contentType(), ResumedStream.from(request.optional("resume"), table));
  }
}
