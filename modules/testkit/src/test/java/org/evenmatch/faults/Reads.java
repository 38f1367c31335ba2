package org.evenmatch.faults;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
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
import java.util.zip.CRC32C;
import tools.jackson.databind.JsonNode;

/** Reads jobs and results, through the command line or from one node, and records the answers. */
final class Reads {
  /** What happens once a read has begun, and before it goes on. */
  interface Interlude {
    void pass() throws IOException, InterruptedException;
  }

  private static final Duration SILENCE = Duration.ofSeconds(10);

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

  /** Reads pairs or entities: to standard output, to a file, from one node, or from several. */
  Op rows(Op op, SplittableRandom random) throws IOException, InterruptedException {
    String address = Catalog.pick(http.addresses, random);
    switch (random.nextInt(5)) {
      case 0 -> print(op);
      case 1 -> export(op, arguments(op));
      case 2 -> http.get(op, address, path(op), SILENCE, in -> parse(op, in));
      case 3 -> http.getAndClose(op, address, path(op), SILENCE, in -> parse(op, in));
      default -> resume(op, () -> {}, random);
    }
    return history.add(op);
  }

  /** Reads through standard output, and leaves the recording to the caller. */
  Op print(Op op) throws IOException, InterruptedException {
    return commands.run(op, arguments(op), process -> parse(op, process.getInputStream()));
  }

  /** Begins a read, holds it up for the interlude, and finishes it. */
  Op rows(Op op, Interlude interlude, SplittableRandom random)
      throws IOException, InterruptedException {
    if (random.nextBoolean()) {
      resume(op, interlude, random);
    } else {
      commands.run(
          op,
          arguments(op),
          process -> {
            var in = new BufferedInputStream(process.getInputStream());
            in.mark(1);
            if (in.read() >= 0) {
              op.begun = History.now();
              interlude.pass();
            }
            in.reset();
            parse(op, in);
          });
    }
    return history.add(op);
  }

  /** Lists the jobs on the data sets whose names start with the prefix. */
  Op list(String prefix) throws IOException, InterruptedException {
    Op op = Op.of(Op.Kind.LIST, "");
    var output = new ByteArrayOutputStream();
    commands.run(
        op, List.of("jobs", "--json"), process -> process.getInputStream().transferTo(output));
    op.records =
        History.JSON
            .readTree(output.toByteArray())
            .path("jobs")
            .valueStream()
            .filter(job -> job.get("dataset").asString().startsWith(prefix))
            .map(job -> job.get("job").asString())
            .toList();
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

  private static String table(Op op) {
    return op.kind.name().toLowerCase(Locale.ROOT);
  }

  private static List<String> arguments(Op op) {
    List<String> arguments = new ArrayList<>(List.of(table(op), op.job));
    if (op.minScore != null) {
      arguments.add("--min-score=" + op.minScore);
    }
    op.records.forEach(id -> arguments.add("--record=" + id));
    return arguments;
  }

  private static String path(Op op) {
    var path = new StringBuilder("/v1/jobs/" + op.job + "/" + table(op) + "?format=csv");
    if (op.minScore != null) {
      path.append("&min_score=").append(op.minScore);
    }
    op.records.forEach(
        id -> path.append("&record=").append(URLEncoder.encode(id, StandardCharsets.UTF_8)));
    return path.toString();
  }

  /** Hangs up after the first bytes, and then resumes on any node until the table is whole. */
  private void resume(Op op, Interlude interlude, SplittableRandom random)
      throws IOException, InterruptedException {
    String path = path(op) + (random.nextBoolean() ? "&reader=" + UUID.randomUUID() : "");
    var bytes = new ByteArrayOutputStream();
    int first = 1 + random.nextInt(100_000);
    String address = Catalog.pick(http.addresses, random);
    if (!http.get(op, address, path, SILENCE, in -> bytes.write(in.readNBytes(first))).ok()) {
      return;
    }
    op.begun = History.now();
    interlude.pass();
    do {
      Thread.sleep(op.ok() ? 0 : 300);
      var checksum = new CRC32C();
      checksum.update(bytes.toByteArray());
      String rest = path + "&resume=" + bytes.size() + "-" + checksum.getValue();
      http.get(op, Catalog.pick(http.addresses, random), rest, SILENCE, in -> in.transferTo(bytes));
      // The job has committed, so a conflict means that two nodes gave different bytes.
      op.exit = op.message.startsWith("409") ? 1 : op.exit;
    } while (op.exit == 3 && History.now() < op.begun + Http.RETRIES.toMillis());
    if (op.ok()) {
      parse(op, new ByteArrayInputStream(bytes.toByteArray()));
    }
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
    op.manyKeys = report.path("stages").findValuesAsString("name").contains("late-entries");
    op.changedRecords = report.path("changed_records").asLong(0);
    op.fullBecause =
        report.path("full_because").isString() ? report.path("full_because").asString() : "";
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
