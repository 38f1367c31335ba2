package org.evenmatch.faults;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Reads jobs and results, through the command line or from one node, and records the answers. */
final class Reads {
  private final Commands commands;
  private final Http http;
  private final History history;
  private final Path scratch;

  Reads(Commands commands, Http http, History history, Path scratch) {
    this.commands = commands;
    this.http = http;
    this.history = history;
    this.scratch = scratch;
  }

  /**
   * Reads pairs or entities in one of three ways: from one node, to standard output, or to a file.
   */
  Op rows(Op op, SplittableRandom random) throws IOException, InterruptedException {
    String table = op.kind.name().toLowerCase(Locale.ROOT);
    List<String> arguments = new ArrayList<>(List.of(table, op.job));
    List<String> query = new ArrayList<>();
    if (op.minScore != null) {
      arguments.add("--min-score=" + op.minScore);
      query.add("min_score=" + op.minScore);
    }
    for (String id : op.records) {
      arguments.add("--record=" + id);
      query.add("record=" + URLEncoder.encode(id, StandardCharsets.UTF_8));
    }
    switch (random.nextInt(4)) {
      case 0 -> commands.run(op, arguments, process -> parse(op, process.getInputStream()));
      case 1 -> export(op, arguments);
      default ->
          http.get(
              op,
              Catalog.pick(http.addresses, random),
              "/v1/jobs/" + op.job + "/" + table + "?" + String.join("&", query),
              Duration.ofSeconds(10),
              in -> parse(op, in));
    }
    return history.add(op);
  }

  /** Returns the phase that the job is running in, if the node tells of one. */
  Optional<String> report(String job, String address) {
    Op op = Op.of(Op.Kind.REPORT, job);
    var phase = new StringBuilder();
    http.get(
        op,
        address,
        "/v1/jobs/" + job + "/report",
        Duration.ofSeconds(2),
        in -> phase.append(parseReport(op, in.readAllBytes()).path("phase").asString("")));
    history.add(op);
    return op.state.equals("running") && !phase.isEmpty()
        ? Optional.of(phase.toString())
        : Optional.empty();
  }

  Op report(String job) throws IOException, InterruptedException {
    Op op = Op.of(Op.Kind.REPORT, job);
    return history.add(
        commands.run(
            op,
            List.of("report", job, "--json"),
            process -> parseReport(op, process.getInputStream().readAllBytes())));
  }

  private void export(Op op, List<String> arguments) throws IOException, InterruptedException {
    Path file = scratch.resolve(UUID.randomUUID() + ".csv");
    arguments.add("--out=" + file);
    commands.run(op, arguments, Commands.IGNORE);
    op.leftFile = !op.ok() && Files.exists(file);
    if (op.ok()) {
      try (InputStream in = Files.newInputStream(file)) {
        parse(op, in);
      }
    }
    Files.deleteIfExists(file);
  }

  private static JsonNode parseReport(Op op, byte[] json) {
    JsonNode report = History.JSON.readTree(json);
    op.state = report.path("state").asString("");
    op.recordCount = report.path("records").asLong(0);
    op.pairCount = report.path("pairs").asLong(0);
    op.message = report.path("error").isString() ? report.path("error").asString() : "";
    op.scores =
        report
            .path("scores")
            .valueStream()
            .collect(
                Collectors.toMap(
                    s -> s.get("score").asDouble(), s -> s.get("pairs").asLong(), Long::sum));
    return report;
  }

  /** A row that cannot be parsed counts as a row that no result holds. */
  private static void parse(Op op, InputStream in) throws IOException {
    var digest = new Digest.Builder();
    boolean pairs = op.kind == Op.Kind.PAIRS;
    List<String> header = pairs ? List.of("id_l", "id_r", "score") : List.of("id", "entity_id");
    try (CsvReader<CsvRecord> rows = CsvReader.builder().ofCsvRecord(in)) {
      for (CsvRecord row : rows) {
        if (row.getStartingLineNumber() == 1 && row.getFields().equals(header)) {
          continue;
        }
        if (pairs) {
          digest.pair(row.getField(0), row.getField(1), Double.parseDouble(row.getField(2)));
        } else {
          digest.entity(row.getField(0), row.getField(1));
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (RuntimeException e) {
      digest.entity("unreadable", e.toString());
    } finally {
      op.digest = digest.build();
      op.tags = digest.tags;
    }
  }
}
