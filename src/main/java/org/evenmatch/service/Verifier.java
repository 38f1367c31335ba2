package org.evenmatch.service;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.result.FileAudit;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;

/** Reads a stored result back and checks it. */
public final class Verifier {
  private static final int SAMPLE_PAIRS = 1000;

  private final FileSource files;
  private final Function<List<FileRef>, List<String>> checkCopies;
  private final CommittedJobs committed;
  private final ResultCalls calls;

  /**
   * What was checked, and what is wrong.
   *
   * @param ok whether the whole result reads back right
   * @param copyFaults copies that are missing, unreachable or damaged, which the cluster repairs
   */
  public record Verdict(
      String job,
      boolean ok,
      int files,
      long pairs,
      int rescoredPairs,
      List<String> faults,
      List<String> copyFaults) {}

  /** {@code checkCopies} has each holder check its copy, and describes those that are not sound. */
  public Verifier(
      FileSource files,
      Function<List<FileRef>, List<String>> checkCopies,
      CommittedJobs committed,
      ResultCalls calls) {
    this.files = files;
    this.checkCopies = checkCopies;
    this.committed = committed;
    this.calls = calls;
  }

  public Verdict verify(String id) {
    CommittedJob job = committed.open(id);
    Manifest manifest = Manifest.read(files, job.result().manifest());
    List<FileRef> all = new ArrayList<>(manifest.files());
    all.add(job.result().manifest());
    List<String> copyFaults = checkCopies.apply(all);

    List<String> faults = new ArrayList<>();
    Histogram total = new Histogram();
    List<FileAudit.Sample> samples = new ArrayList<>();
    List<Manifest.Part> parts = ResultCalls.scattered(manifest.parts());
    long seed = new SplittableRandom().nextLong();
    Parallel.map(
        IntStream.range(0, parts.size()).boxed().toList(),
        calls.atOnce(),
        number -> {
          Manifest.Part part = parts.get(number);
          int sampleSize =
              (int)
                  ((number + 1L) * SAMPLE_PAIRS / parts.size()
                      - (long) number * SAMPLE_PAIRS / parts.size());
          FileAudit audit = calls.audit(part.file(), sampleSize, seed + number);
          synchronized (total) {
            long before = total.pairs();
            if (total.addEncoded(audit.histogram()).pairs() - before != part.pairs()) {
              faults.add(
                  "file "
                      + part.file().name()
                      + " does not hold the "
                      + part.pairs()
                      + " pairs that the manifest lists");
            }
            samples.addAll(audit.samples());
          }
          return number;
        });
    manifest.splits().stream().map(split -> split.ranks().file()).distinct().forEach(files::read);
    if (total.pairs() != job.result().findings().pairs()) {
      faults.add(
          "the files hold "
              + total.pairs()
              + " pairs, and the analysis counted "
              + job.result().findings().pairs());
    }
    if (!Arrays.equals(total.encode(), manifest.histogram())) {
      faults.add("the files' scores differ from the manifest's histogram");
    }
    faults.addAll(rescore(job, samples));
    return new Verdict(
        id, faults.isEmpty(), all.size(), total.pairs(), samples.size(), faults, copyFaults);
  }

  private List<String> rescore(CommittedJob job, List<FileAudit.Sample> samples) {
    Set<String> ids =
        samples.stream()
            .flatMap(pair -> Stream.of(pair.left(), pair.right()))
            .collect(Collectors.toSet());
    Map<String, KeyedRecord> records = KeyedRecord.find(job, calls, ids);
    List<String> faults = new ArrayList<>();
    for (FileAudit.Sample pair : samples) {
      KeyedRecord left = records.get(pair.left());
      KeyedRecord right = records.get(pair.right());
      String name = "pair " + pair.left() + ", " + pair.right();
      if (left == null || right == null) {
        faults.add(name + " has a record that is not in the snapshot");
      } else if (pair.left().equals(pair.right()) || left.sharedKeys(right).findAny().isEmpty()) {
        faults.add(name + " is not two records that share a key");
      } else if (left.outcome(right) != pair.outcome()) {
        faults.add(name + " differs from the reference scorer");
      }
    }
    return faults;
  }
}
