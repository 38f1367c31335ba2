package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.UploadBody;
import org.evenmatch.format.Format;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.input.InputFolders;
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

  private static final int TINY_BYTES = 256 << 10;

  /** About the most that is sent again if a bundle breaks off. */
  private static final long BUNDLE_BYTES = 192 << 20;

  private record Request(long bytes, IORunnable send) {}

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

  /** Refuses the new sources of a data set that has some, as a renamed file would double one. */
  void refuseOthersThan(Supplier<Set<String>> existing) {
    Set<String> known;
    try {
      known = existing.get();
    } catch (Failure failure) {
      sources.keySet().forEach(name -> failures.put(name, failure));
      sources.keySet().stream().findFirst().ifPresent(name -> fail(name, failure));
      return;
    }
    Failure refusal =
        Failure.badInput(
            "the data set has no source of this name. If a library's file was renamed, rename it back or give its --source;"
                + " if a library joins, load it once with --source, or add --new-sources");
    sources.keySet().stream()
        .filter(name -> !known.isEmpty() && !known.contains(name))
        .forEach(name -> fail(name, refusal));
  }

  /**
   * Sends small sources in bundles and the others alone, and then alone whatever is not settled
   * yet.
   *
   * @param expectsRejects a bundle leaves a source with a reject to be sent again, so only tiny
   *     ones are bundled then
   */
  void run(Supplier<ApiCall> bundle, boolean expectsRejects) {
    List<List<String>> bundles = bundles(expectsRejects);
    Set<String> bundled = bundles.stream().flatMap(List::stream).collect(Collectors.toSet());
    List<Request> requests = alone(name -> !bundled.contains(name));
    for (List<String> names : bundles) {
      requests.add(new Request(BYTES_AT_ONCE, () -> sendBundle(bundle.get(), names)));
    }
    send(requests);
    send(alone(name -> !receipts.containsKey(name)));
  }

  boolean wasUnavailable() {
    return unavailable;
  }

  /** Whether every failure promises that nothing was changed. */
  boolean changedNothing() {
    return receipts.isEmpty() && !inDoubt;
  }

  private Stream<String> unrefused() {
    return sources.keySet().stream().filter(name -> !failures.containsKey(name));
  }

  private List<Request> alone(Predicate<String> chosen) {
    return unrefused()
        .filter(chosen)
        .map(name -> new Request(bytesOf(name), () -> sendAlone(name)))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /**
   * One thread reads each bundle, so there are enough to be sent at once. Neighbouring names share
   * a bundle, as the node looks them up together.
   */
  private List<List<String>> bundles(boolean onlyTiny) {
    List<String> small = unrefused().filter(name -> isSmall(name, onlyTiny)).sorted().toList();
    if (small.size() < LEAST_BUNDLED) {
      return List.of();
    }
    long total = small.stream().mapToLong(this::bytesOf).sum();
    long count = AT_ONCE * (1 + total / (AT_ONCE * BUNDLE_BYTES));
    long share = Math.max(SHORT_BYTES, Math.ceilDiv(total, count));
    List<List<String>> bundles = new ArrayList<>();
    long bytes = share;
    for (String name : small) {
      if (bytes >= share || bundles.getLast().size() == InputLimits.BUNDLED_SOURCES) {
        bundles.add(new ArrayList<>());
        bytes = 0;
      }
      bundles.getLast().add(name);
      bytes += bytesOf(name);
    }
    return bundles;
  }

  /** The largest go first, so that the node has work while the others wait. */
  private void send(List<Request> requests) {
    Semaphore room = new Semaphore(BYTES_AT_ONCE, true);
    Parallel.map(
        requests.stream().sorted(Comparator.comparingLong(Request::bytes).reversed()).toList(),
        SHORT_AT_ONCE,
        request -> {
          int share = Math.clamp(request.bytes(), SHORT_BYTES, BYTES_AT_ONCE / AT_ONCE);
          Waits.acquire(room, share);
          try {
            if (!unavailable) {
              Uncheck.run(request.send());
            }
          } finally {
            room.release(share);
          }
          return request;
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
    LoadCommand.warnOfHeld(name, receipt);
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
  static boolean isUnavailable(Failure failure) {
    return failure.kind().exitCode() == Failure.Kind.NOT_NOW.exitCode();
  }

  /** A pipe or a folder may be of any size. */
  private long bytesOf(String name) {
    return filesOf(name).stream()
        .mapToLong(file -> Files.isRegularFile(file) ? InputFolders.size(file) : BYTES_AT_ONCE)
        .sum();
  }

  private boolean isSmall(String name, boolean onlyTiny) {
    Path file = filesOf(name).getFirst();
    // Compressed bytes may hold more than one thread should read.
    boolean compressed =
        !file.toString().endsWith(Format.unpackedName(file.toString()))
            || Format.find(file.toString()).orElse(null) == Format.PARQUET;
    return filesOf(name).size() == 1
        && Files.isRegularFile(file)
        && Files.isReadable(file)
        && InputFolders.size(file)
            <= (onlyTiny || compressed ? TINY_BYTES : InputLimits.BUNDLED_FILE_BYTES);
  }

  private List<Path> filesOf(String name) {
    return Objects.requireNonNull(sources.get(name));
  }
}
