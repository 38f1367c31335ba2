package org.evenmatch.service;

import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.analysis.EntryFormat;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.PairBatch;
import org.evenmatch.result.PairScan;
import org.evenmatch.result.RecordIndex;

/** Finds the pairs of some records in a result, also in one whose keys cannot be made again. */
final class StoredPairs {
  /** So many records are looked up together. */
  private static final int GROUP = 4096;

  /** Or fewer with long ids, of which every scan in flight has copies. */
  private static final int GROUP_CHARACTERS = 256 << 10;

  private StoredPairs() {}

  /**
   * Gives each pair with one of the ids once, in the same order on every node.
   *
   * @param reader runs scans, and gives their pairs in order
   */
  static void read(
      CommittedJob job,
      FileWork.Runner runner,
      List<String> ids,
      double minScore,
      BiConsumer<Iterable<PairScan>, Consumer<PairBatch>> reader,
      Consumer<PairBatch> batches) {
    Set<String> done = new ObjectOpenHashSet<>();
    int longest = ids.stream().mapToInt(String::length).max().orElse(0);
    int size = Math.clamp(GROUP_CHARACTERS / Math.max(1, longest), GROUP / 16, GROUP);
    for (int first = 0; first < ids.size(); first += size) {
      List<String> group =
          ids.subList(first, Math.min(ids.size(), first + size)).stream()
              .filter(id -> !done.contains(id))
              .distinct()
              .toList();
      if (!group.isEmpty()) {
        reader.accept(
            scans(job, runner, group, minScore),
            batch -> batches.accept(done.isEmpty() ? batch : without(batch, done)));
        done.addAll(group);
      }
    }
  }

  private static PairBatch without(PairBatch batch, Set<String> ids) {
    BitSet unwanted = new BitSet();
    for (int row = 0; row < batch.ids().rows(); row++) {
      unwanted.set(row, ids.contains(batch.ids().text(row)));
    }
    int[] kept =
        IntStream.range(0, batch.size())
            .filter(i -> !unwanted.get(batch.left()[i]) && !unwanted.get(batch.right()[i]))
            .toArray();
    return new PairBatch(
        batch.ids(),
        IntStream.of(kept).map(i -> batch.left()[i]).toArray(),
        IntStream.of(kept).map(i -> batch.right()[i]).toArray(),
        IntStream.of(kept).mapToDouble(i -> batch.scores()[i]).toArray());
  }

  private static Iterable<PairScan> scans(
      CommittedJob job, FileWork.Runner runner, List<String> ids, double minScore) {
    if (!job.manifest().reproducible(job.spec().keysOnly())) {
      return scansOfAllFiles(job, ids, minScore);
    }
    return indexedScans(job, runner, ids, minScore);
  }

  private static List<PairScan> scansOfAllFiles(
      CommittedJob job, List<String> ids, double minScore) {
    return job.manifest().partsReaching(minScore).stream()
        .map(part -> new PairScan(part, minScore, ids, 0, 0))
        .toList();
  }

  /** A scan of each file that the index names, for the records that it names it for. */
  private static Iterable<PairScan> indexedScans(
      CommittedJob job, FileWork.Runner runner, List<String> wanted, double minScore) {
    Manifest manifest = job.manifest();
    JobSpec keysOnly = job.spec().keysOnly();
    Preparer preparer = new Preparer(keysOnly);
    RecordIndex index = new RecordIndex(manifest);
    List<String> ids = new ArrayList<>();
    job.snapshot()
        .visit(
            runner,
            wanted,
            keysOnly.loadedFields(),
            row -> {
              index.add(EntryFormat.idHash(row.ids(), 0), preparer.prepare(row));
              return ids.add(row.ids().text(0));
            });
    List<Map.Entry<Integer, BitSet>> parts =
        ResultCalls.scattered(
            index.find(runner).entrySet().stream()
                .filter(part -> manifest.reaches(part.getKey(), minScore))
                .toList());
    // Each list of ids is made only when its turn comes.
    return () ->
        parts.stream()
            .map(
                part ->
                    new PairScan(
                        manifest.source(part.getKey(), minScore),
                        minScore,
                        part.getValue().stream().mapToObj(ids::get).toList(),
                        0,
                        0))
            .iterator();
  }

  /** The outcome that the job gave two records, or none if they were no pair. */
  static OptionalLong outcome(
      CommittedJob job, FileWork.Runner runner, KeyedRecord left, KeyedRecord right) {
    if (job.reproducible()) {
      return left.pairsWith(right, job.sources())
          ? OptionalLong.of(left.outcome(right))
          : OptionalLong.empty();
    }
    String other = right.id();
    return Parallel.map(
            scansOfAllFiles(job, List.of(left.id()), Double.NEGATIVE_INFINITY),
            runner.atOnce(),
            first -> {
              OptionalLong found = OptionalLong.empty();
              for (PairScan scan = first; scan != null && found.isEmpty(); ) {
                PairScan.Answer answer = runner.run(new ScanWork(job.yaml(), scan));
                found =
                    answer.sections().stream()
                        .flatMapToLong(pairs -> pairs.outcomesWith(other))
                        .findAny();
                scan = answer.next();
              }
              return found;
            })
        .stream()
        .flatMapToLong(OptionalLong::stream)
        .findAny();
  }
}
