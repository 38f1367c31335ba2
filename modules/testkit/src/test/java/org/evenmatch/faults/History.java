package org.evenmatch.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** All that a run saw. It is saved line by line, so that it can be checked again later. */
final class History {
  static final JsonMapper JSON = JsonMapper.builder().build();

  private static final long EPOCH = System.currentTimeMillis() - System.nanoTime() / 1_000_000;

  /** What decides the data of a run. */
  record Setup(long seed, int size) {
    Catalog catalog(String dataset) {
      return new Catalog(seed, dataset, size);
    }
  }

  final Setup setup;
  final List<Fault> faults = new CopyOnWriteArrayList<>();

  /** What the harness saw for itself, such as a cluster that did not heal. */
  final List<Violation> violations = new CopyOnWriteArrayList<>();

  private final List<Op> ops = new ArrayList<>();
  private final Writer file;

  History(Setup setup, Writer file) {
    this.setup = setup;
    this.file = file;
    save("setup", setup);
  }

  static History create(Setup setup, Path path) throws IOException {
    return new History(setup, Files.newBufferedWriter(path, StandardOpenOption.CREATE_NEW));
  }

  static History read(Path path) throws IOException {
    List<JsonNode> lines = Files.readAllLines(path).stream().map(JSON::readTree).toList();
    var history =
        new History(
            JSON.treeToValue(lines.getFirst().get("setup"), Setup.class), Writer.nullWriter());
    for (JsonNode line : lines) {
      if (line.has("op")) {
        history.add(JSON.treeToValue(line.get("op"), Op.class));
      } else if (line.has("fault")) {
        history.add(JSON.treeToValue(line.get("fault"), Fault.class));
      } else if (line.has("violation")) {
        history.violations.add(JSON.treeToValue(line.get("violation"), Violation.class));
      }
    }
    return history;
  }

  /** Unix milliseconds that never step back. */
  static long now() {
    return EPOCH + System.nanoTime() / 1_000_000;
  }

  static void say(String text) {
    System.err.println(Instant.ofEpochMilli(now()) + " " + text);
  }

  synchronized Op add(Op op) {
    ops.add(op);
    save("op", op);
    return op;
  }

  void add(Fault fault) {
    faults.add(fault);
    save("fault", fault);
  }

  void add(Violation violation) {
    say("VIOLATION " + violation);
    violations.add(violation);
    save("violation", violation);
  }

  synchronized List<Op> ops() {
    return List.copyOf(ops);
  }

  private synchronized void save(String name, Object value) {
    try {
      file.write(JSON.writeValueAsString(Map.of(name, value)) + "\n");
      file.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
