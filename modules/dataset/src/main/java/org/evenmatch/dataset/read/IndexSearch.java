package org.evenmatch.dataset.read;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.read.RecordLookup.FindPositions;
import org.evenmatch.dataset.read.RecordLookup.Positions;
import org.evenmatch.files.FileWork;

/** Finds the last entries of ids in the indexes of some batches. */
final class IndexSearch {
  /** The look-ups of so few ids are short, and cost less than their calls. */
  private static final int FEW_IDS = 128;

  /** Most ids that are asked for have just changed, and are in one of their last few batches. */
  private static final int LAST_BATCHES = 2;

  /** To spare fewer look-ups than these is not worth a second wait. */
  private static final int LEAST_SPARED = 32;

  record Wanted(String id, IdRange range, IdHash hash) {
    static Wanted of(String id) {
      byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
      return new Wanted(id, IdRange.of(utf8), IdHash.of(utf8, 0, utf8.length));
    }

    long high() {
      return hash.high();
    }
  }

  record Probe(int batch, IndexFile file, List<Wanted> wanted) {
    private FindPositions work() {
      ByteWriter hashes = new ByteWriter();
      wanted.forEach(id -> id.hash().write(hashes));
      return new FindPositions(file, hashes.toArray());
    }

    private Stream<Probe> only(Predicate<Wanted> kept) {
      List<Wanted> some = wanted.stream().filter(kept).toList();
      return some.isEmpty() ? Stream.empty() : Stream.of(new Probe(batch, file, some));
    }
  }

  record Hit(String id, int batch, int position) {}

  private IndexSearch() {}

  /** The last entry of each id that has one. A few ids take at most two fan-outs. */
  static Map<String, Hit> latest(
      FileWork.Runner runner, List<Batch> batches, Collection<String> ids) {
    List<Probe> probes = probes(batches, ids);
    if (ids.size() > FEW_IDS) {
      return latest(probes, Parallel.map(probes, runner.atOnce(), it -> runner.run(it.work())));
    }
    Map<String, Set<Integer>> last = lastBatches(probes);
    BiPredicate<Probe, Wanted> isLast =
        (probe, id) -> last.getOrDefault(id.id(), Set.of()).contains(probe.batch());
    List<Probe> first = probes.stream().flatMap(it -> it.only(id -> isLast.test(it, id))).toList();
    if (probes.size() - first.size() < LEAST_SPARED) {
      return ask(runner, probes);
    }
    Map<String, Hit> found = ask(runner, first);
    List<Probe> rest =
        probes.stream()
            .flatMap(it -> it.only(id -> !isLast.test(it, id) && !found.containsKey(id.id())))
            .toList();
    found.putAll(ask(runner, rest));
    return found;
  }

  /** For each id, the last few batches that may have it. */
  private static Map<String, Set<Integer>> lastBatches(List<Probe> probes) {
    Map<String, Set<Integer>> last = new HashMap<>();
    for (Probe probe : probes.reversed()) {
      for (Wanted id : probe.wanted()) {
        Set<Integer> ofId = last.computeIfAbsent(id.id(), _ -> new HashSet<>());
        if (ofId.size() < LAST_BATCHES) {
          ofId.add(probe.batch());
        }
      }
    }
    return last;
  }

  private static Map<String, Hit> ask(FileWork.Runner runner, List<Probe> probes) {
    List<FindPositions> works = probes.stream().map(Probe::work).toList();
    return latest(probes, works.isEmpty() ? List.of() : runner.runAll(works));
  }

  private static Map<String, Hit> latest(List<Probe> probes, List<Positions> answers) {
    Map<String, List<Hit>> entries = new HashMap<>();
    for (int i = 0; i < probes.size(); i++) {
      Probe probe = probes.get(i);
      int[] found = answers.get(i).found();
      for (int at = 0; at < found.length; at += 2) {
        Hit hit = new Hit(probe.wanted().get(found[at]).id(), probe.batch(), found[at + 1]);
        List<Hit> ofId = entries.computeIfAbsent(hit.id(), _ -> new ArrayList<>());
        if (probe.file().delta() == null || !ofId.remove(hit)) {
          ofId.add(hit);
        }
      }
    }
    Map<String, Hit> latest = new HashMap<>();
    entries.values().forEach(hits -> hits.forEach(hit -> latest.put(hit.id(), hit)));
    return latest;
  }

  /** The index files that may hold any of the ids, from the oldest entries to the latest. */
  static List<Probe> probes(List<Batch> batches, Collection<String> ids) {
    List<Wanted> wanted =
        ids.stream()
            .distinct()
            .map(Wanted::of)
            .sorted(Comparator.comparingLong(Wanted::high))
            .toList();
    List<Probe> probes = new ArrayList<>();
    for (int number = 0; number < batches.size(); number++) {
      Batch batch = batches.get(number);
      List<Wanted> inRange = wanted.stream().filter(id -> batch.overlaps(id.range())).toList();
      for (IndexFile file : inRange.isEmpty() ? List.<IndexFile>of() : batch.index()) {
        List<Wanted> inFile =
            inRange.stream()
                .filter(id -> file.firstHash() <= id.high() && id.high() <= file.lastHash())
                .toList();
        if (!inFile.isEmpty()) {
          probes.add(new Probe(number, file, inFile));
        }
      }
    }
    return probes;
  }
}
