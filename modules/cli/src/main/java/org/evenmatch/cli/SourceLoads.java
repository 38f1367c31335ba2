package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.UploadBody;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.input.WatchedFile;
import tools.jackson.databind.JsonNode;

/**
 * Loads one batch for each of many sources. A bad source does not hold up the others, but a cluster
 * that is not there ends them all.
 */
final class SourceLoads {
  /** Enough to keep a few nodes parsing while other batches wait for their confirmation. */
  private static final int AT_ONCE = 5;

  /** A short file's time is mostly waiting for the log, so more of those go at once. */
  private static final int SHORT_AT_ONCE = 8;

  private static final int SHORT_BYTES = 8 << 20;
  private static final int BYTES_AT_ONCE = SHORT_AT_ONCE * SHORT_BYTES;

  /** Fewer small sources gain nothing from a bundle. */
  private static final int LEAST_BUNDLED = 8;

  /** Sends files as a call's body, closes them and returns the receipt. */
  interface Sender {
    JsonNode send(ApiCall call, UploadBody files) throws IOException;
  }

  final Map<String, JsonNode> receipts = new ConcurrentHashMap<>();
  final Map<String, Failure> failures = new ConcurrentHashMap<>();
  private final Map<Path, WatchedFile> watched = new ConcurrentHashMap<>();
  private final Sender sender;
  private final Map<String, List<Path>> sources;
  private final Map<String, ApiCall> calls;
  private volatile boolean unavailable;
  private volatile boolean inDoubt;

  /** Takes the files of each source, and the call that would load them alone. */
  SourceLoads(Sender sender, Map<String, List<Path>> sources, Map<String, ApiCall> calls) {
    this.sender = sender;
    this.sources = sources;
    this.calls = new ConcurrentHashMap<>(calls);
  }

  /** Sends small sources in bundles, and then alone whatever is not settled yet. */
  void run(Supplier<ApiCall> bundle) {
    List<String> small = sources.keySet().stream().filter(this::isSmall).toList();
    if (small.size() >= LEAST_BUNDLED) {
      each(
          small.stream().gather(Gatherers.windowFixed(InputLimits.BUNDLED_SOURCES)).toList(),
          AT_ONCE,
          names -> sendBundle(bundle.get(), names));
    }
    // The largest go first, so that the node has work while the others wait.
    Map<String, Long> left = new LinkedHashMap<>();
    sources.keySet().stream()
        .filter(name -> !receipts.containsKey(name) && !failures.containsKey(name))
        .forEach(name -> left.put(name, bytesOf(name)));
    Semaphore room = new Semaphore(BYTES_AT_ONCE, true);
    each(
        left.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .toList(),
        SHORT_AT_ONCE,
        source -> {
          int share = Math.clamp(source.getValue(), SHORT_BYTES, BYTES_AT_ONCE / AT_ONCE);
          Waits.acquire(room, share);
          try {
            if (!unavailable) {
              sendAlone(source.getKey());
            }
          } finally {
            room.release(share);
          }
        });
  }

  boolean wasUnavailable() {
    return unavailable;
  }

  /** Whether every failure promises that nothing was changed. */
  boolean changedNothing() {
    return receipts.isEmpty() && !inDoubt;
  }

  private <T> void each(List<T> items, int atOnce, IOConsumer<T> send) {
    Parallel.map(
        items,
        atOnce,
        item -> {
          if (!unavailable) {
            Uncheck.accept(send, item);
          }
          return item;
        });
  }

  private void sendBundle(ApiCall call, List<String> names) throws IOException {
    Map<String, Path> files = new LinkedHashMap<>();
    for (String name : names) {
      // The node gives each source this key, so that it is saved once by either way.
      String key = call.key() + "." + files.size();
      calls.computeIfPresent(name, (_, alone) -> alone.withKey(key));
      files.put(name, filesOf(name).getFirst());
    }
    try {
      JsonNode answer = sender.send(call, UploadBody.named(files, this::watch));
      JsonNode saved = answer.path("receipts");
      JsonNode refused = answer.path("refusals");
      names.stream()
          .filter(refused::has)
          .forEach(name -> fail(name, Failure.badInput(refused.get(name).asString())));
      names.stream().filter(saved::has).forEach(name -> note(name, saved.get(name)));
    } catch (Failure failure) {
      noteDoubt(failure);
      if (isUnavailable(failure)) {
        names.forEach(name -> failures.put(name, failure));
        fail(names.getFirst(), failure);
      }
    }
  }

  private void sendAlone(String name) throws IOException {
    try {
      ApiCall call = Objects.requireNonNull(calls.get(name));
      note(name, sender.send(call, new UploadBody(filesOf(name), this::watch)));
    } catch (Failure failure) {
      fail(name, failure);
    }
  }

  /** A file that changed under its bundle must not pass when it is then sent alone. */
  private WatchedFile watch(Path file) {
    return watched.computeIfAbsent(file, WatchedFile::new);
  }

  private void note(String name, JsonNode receipt) {
    receipts.put(name, receipt);
    Display.note(name + ": " + LoadCommand.summary(receipt));
  }

  private void fail(String name, Failure failure) {
    failures.put(name, failure);
    noteDoubt(failure);
    if (isUnavailable(failure)) {
      unavailable = true;
    }
    Display.note("evenmatch: " + name + ": " + failure.getMessage());
  }

  private void noteDoubt(Failure failure) {
    if (failure.kind() != Failure.Kind.BAD_INPUT) {
      inDoubt = true;
    }
  }

  /** Any other failure may come from one source's files, and must not stop the rest. */
  private static boolean isUnavailable(Failure failure) {
    return failure.kind().exitCode() == Failure.Kind.NOT_NOW.exitCode();
  }

  /** A pipe or a folder may be of any size. */
  private long bytesOf(String name) {
    return filesOf(name).stream()
        .mapToLong(file -> Files.isRegularFile(file) ? file.toFile().length() : BYTES_AT_ONCE)
        .sum();
  }

  private boolean isSmall(String name) {
    Path file = filesOf(name).getFirst();
    return filesOf(name).size() == 1
        && Files.isRegularFile(file)
        && Files.isReadable(file)
        && file.toFile().length() <= InputLimits.BUNDLED_FILE_BYTES;
  }

  private List<Path> filesOf(String name) {
    return Objects.requireNonNull(sources.get(name));
  }
}
