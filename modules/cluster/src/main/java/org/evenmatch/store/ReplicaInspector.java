package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.ReplicaReport.Fault;
import org.evenmatch.store.ReplicaReport.Problem;

/** Asks holders about their copies. A holder that finds a bad one sets about repairing it. */
final class ReplicaInspector {
  static final int CALLS_AT_ONCE = 64;

  /** Each of these calls waits while a disk is read through. */
  private static final int THOROUGH_AT_ONCE = 512;

  static final Duration GLANCE = Duration.ofSeconds(3);
  private static final Duration THOROUGH = Duration.ofSeconds(30);

  private record Bad(FileRef file, String node, Problem problem) {}

  private final StoreNodes nodes;
  private final Rpc rpc;

  ReplicaInspector(StoreNodes nodes, Rpc rpc) {
    this.nodes = nodes;
    this.rpc = rpc;
  }

  /** Has every byte verified if {@code thorough}, and otherwise headers and lengths. */
  ReplicaReport inspect(List<FileRef> files, boolean thorough) {
    Map<String, List<FileRef>> byHolder = new TreeMap<>();
    Map<String, FileRef> good = new LinkedHashMap<>();
    for (FileRef file : files) {
      if (good.putIfAbsent(file.name(), file) == null) {
        for (String node : file.holders()) {
          byHolder.computeIfAbsent(node, _ -> new ArrayList<>()).add(file);
        }
      }
    }
    List<Fault> faults = new ArrayList<>();
    for (List<Bad> found :
        Parallel.map(
            List.copyOf(byHolder.entrySet()),
            thorough ? THOROUGH_AT_ONCE : CALLS_AT_ONCE,
            held -> ask(held.getKey(), held.getValue(), thorough))) {
      for (Bad bad : found) {
        good.computeIfPresent(bad.file().name(), (_, file) -> file.without(bad.node()));
        faults.add(new Fault(bad.file().name(), nodes.name(bad.node()), bad.problem()));
      }
    }
    StoreNodes.checkInterrupt();
    return new ReplicaReport(List.copyOf(good.values()), nodes.copies(), faults);
  }

  /** Has one holder of each file verify its copy, and returns the files for which that fails. */
  List<FileRef> unverifiedByOne(List<FileRef> files) {
    return inspect(files.stream().map(this::withOneHolder).toList(), true).unverified(files);
  }

  private FileRef withOneHolder(FileRef file) {
    List<String> fit = file.holders().stream().filter(nodes::isTrusted).toList();
    return file.heldBy(
        fit.isEmpty() ? fit : List.of(fit.get(Math.floorMod(file.name().hashCode(), fit.size()))));
  }

  /** The holders that say that they have all the files that they are asked for. */
  List<String> vouching(StoreOperations.RollCall call) {
    return Parallel.map(
            call.questions(), CALLS_AT_ONCE, it -> Optional.of(it.node()).filter(_ -> vouches(it)))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  boolean vouches(StoreOperations.Inspect question) {
    try {
      StoreOperations.Findings found =
          rpc.call(nodes.address(question.node()), StoreOperations.INSPECT, question, GLANCE);
      return found.missing().isEmpty() && found.damaged().isEmpty();
    } catch (Failure e) {
      return false;
    }
  }

  private List<Bad> ask(String node, List<FileRef> files, boolean thorough) {
    List<Bad> bad = new ArrayList<>();
    boolean reachable = true;
    Duration limit = thorough && nodes.isUp(node) ? THOROUGH : GLANCE;
    List<List<FileRef>> batches =
        thorough
            ? StoreOperations.batches(files)
            : files.stream().gather(Gatherers.windowFixed(FindFiles.NAMES_PER_MESSAGE)).toList();
    for (List<FileRef> batch : batches) {
      Map<String, Problem> problems = new HashMap<>();
      if (reachable) {
        try {
          StoreOperations.Inspect request =
              new StoreOperations.Inspect(node, StoreOperations.names(batch), thorough);
          StoreOperations.Findings found =
              nodes.whileUp(
                  node,
                  () -> rpc.call(nodes.address(node), StoreOperations.INSPECT, request, limit));
          found.missing().forEach(name -> problems.put(name, Problem.MISSING));
          found.damaged().forEach(name -> problems.put(name, Problem.DAMAGED));
        } catch (Failure e) {
          reachable = false;
          nodes.doubt(node);
        }
      }
      for (FileRef file : batch) {
        Problem problem = reachable ? problems.get(file.name()) : Problem.UNREACHABLE;
        if (problem != null) {
          bad.add(new Bad(file, node, problem));
        }
      }
    }
    return bad;
  }
}
