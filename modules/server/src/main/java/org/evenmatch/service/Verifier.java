package org.evenmatch.service;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.match.ChangedVersions;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredAnalysis;
import org.evenmatch.result.FileAudit;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.MatchDigest;
import org.evenmatch.result.ScoreSummary;
import org.evenmatch.store.ReplicaReport;

/** Reads a stored result back and checks it. */
public final class Verifier {
  private static final int SAMPLE_PAIRS = 1000;

  /** Files with the same holders are checked in one call, until they reach one of these. */
  private static final long PAIRS_PER_CALL = 200_000_000;

  private static final long BYTES_PER_CALL = 16 << 20;

  private final FileSource files;
  private final Function<List<FileRef>, ReplicaReport> checkCopies;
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

  record Done() implements Packed {}

  /** Fails unless all of a file can be read. */
  record ReadThrough(FileRef file) implements FileWork<Done> {
    @Override
    public Done run(FileSource files) {
      files.read(file);
      return new Done();
    }

    @Override
    public Class<Done> answerType() {
      return Done.class;
    }
  }

  /** {@code checkCopies} has each holder check its copy. */
  public Verifier(
      FileSource files,
      Function<List<FileRef>, ReplicaReport> checkCopies,
      CommittedJobs committed,
      ResultCalls calls) {
    this.files = files;
    this.checkCopies = checkCopies;
    this.committed = committed;
    this.calls = calls;
  }

  public Verdict verify(String id) {
    CommittedJob job = committed.open(id);
    Manifest manifest = Manifest.read(files, job.result().manifest(), job.spec());
    Map<String, FileRef> all = new LinkedHashMap<>();
    manifest.files().forEach(file -> all.put(file.name(), file));
    all.put(job.result().manifest().name(), job.result().manifest());
    Set<String> ofResult = Set.copyOf(all.keySet());
    analysisFiles(job.result()).forEach(file -> all.putIfAbsent(file.name(), file));
    requireInput(job);
    ReplicaReport copies = checkCopies.apply(List.copyOf(all.values()));
    Verdict verdict = verify(job, manifest, copies.describeFaults(), calls, calls.forWholeFiles());
    for (String name : copies.destroyed()) {
      if (!ofResult.contains(name)) {
        throw Failure.damaged(
            "every copy of file %s is lost or damaged; it holds no pairs, but backups of %s need it"
                .formatted(name, id));
      }
    }
    return verdict;
  }

  /** Fails if the job's records have lost a file. The sample would meet that only by chance. */
  private void requireInput(CommittedJob job) {
    List<String> lost = checkCopies.apply(inputFiles(job)).destroyed();
    // A compaction may have replaced a file meanwhile.
    for (FileRef file : lost.isEmpty() ? List.<FileRef>of() : inputFiles(job)) {
      if (lost.contains(file.name())) {
        throw Failure.damaged(
            "every copy of file %s is lost or damaged; it holds records of %s"
                .formatted(file.name(), job.id()));
      }
    }
  }

  private static List<FileRef> inputFiles(CommittedJob job) {
    return job.snapshot().get().batches().stream()
        .flatMap(batch -> batch.files().stream())
        .distinct()
        .toList();
  }

  /** What the job keeps for later jobs and for its entities. */
  private List<FileRef> analysisFiles(MatchResult result) {
    MatchResult.Analysis analysis = result.analysis();
    if (analysis == null) {
      return List.of();
    }
    return FileRefs.in(
        analysis,
        StoredAnalysis.filesOf(files, analysis.file()),
        ChangedVersions.read(files, result));
  }

  static Verdict verify(
      CommittedJob job,
      Manifest manifest,
      List<String> copyFaults,
      FileWork.Runner lookUps,
      FileWork.Runner calls) {

    List<String> faults = new ArrayList<>();
    Histogram total = new Histogram(job.outcomes());
    List<FileAudit.Sample> samples = new ArrayList<>();
    Map<String, Integer> numbers = new HashMap<>();
    manifest.parts().forEach(part -> numbers.put(part.file().name(), numbers.size()));
    Parallel.map(
        audits(job.yaml(), manifest.sources(), new SplittableRandom().nextLong()),
        calls.atOnce(),
        audit -> {
          FileAudit.Answer answer = calls.run(audit);
          synchronized (total) {
            total.addEncoded(answer.histogram());
            samples.addAll(answer.samples());
            for (int i = 0; i < audit.files().size(); i++) {
              int part = Objects.requireNonNull(numbers.get(audit.files().get(i).file().name()));
              faults.addAll(compare(manifest, part, answer.pairs()[i], answer.maxScores()[i]));
            }
          }
          return new Done();
        });
    Parallel.map(manifest.sideFiles(), calls.atOnce(), file -> calls.run(new ReadThrough(file)));
    faults.addAll(compareMatchFiles(job.yaml(), manifest, calls.atOnce(), calls::run));
    if (total.pairs() != job.result().findings().pairs()) {
      faults.add(
          "the files hold "
              + total.pairs()
              + " pairs, and the analysis counted "
              + job.result().findings().pairs());
    }

    Histogram listed = manifest.histogram(job.outcomes());
    // Masked pairs were subtracted as they were scored again, perhaps in another kind of page.
    if (manifest.maskedRecords() > 0
        ? !total.agreesWith(listed)
        : !Arrays.equals(total.encode(), listed.encode())) {
      faults.add("the files' scores differ from the manifest's histogram");
    }
    if (!job.reproducible()) {
      samples.clear();
    }
    faults.addAll(rescore(job, lookUps, samples));
    return new Verdict(
        job.id(),
        faults.isEmpty(),
        manifest.files().size() + 1,
        total.pairs(),
        samples.size(),
        faults,
        copyFaults);
  }

  /** How a part differs from what the manifest lists for it. */
  static List<String> compare(Manifest manifest, int part, long pairs, double maxScore) {
    Manifest.Part listed = manifest.parts().get(part);
    String name = listed.file().name();
    if (pairs != listed.pairs()) {
      return List.of(
          "file %s does not hold the %s pairs that the manifest lists"
              .formatted(name, listed.pairs()));
    }
    return manifest.reaches(part, maxScore)
        ? List.of()
        : List.of("file %s holds a higher score than the manifest lists".formatted(name));
  }

  /** Names the match files that do not hold exactly the matches of their parts. */
  static List<String> compareMatchFiles(
      String yaml,
      Manifest manifest,
      int atOnce,
      Function<MatchDigest, MatchDigest.Answer> digests) {
    ScoreSummary.Kept kept = manifest.scores().kept();
    return Parallel.map(
            ResultCalls.scattered(List.copyOf(kept.files().keySet())),
            atOnce,
            number -> {
              MaskedFile part = whole(manifest.source(number));
              MaskedFile matches = whole(manifest.source(number, kept.threshold()));
              MatchDigest.Answer expected =
                  digests.apply(new MatchDigest(yaml, part, kept.threshold()));
              MatchDigest.Answer found =
                  digests.apply(new MatchDigest(yaml, matches, Double.NEGATIVE_INFINITY));
              return found.equals(expected) && found.pairs() == matches.pairs()
                  ? List.<String>of()
                  : List.of(
                      "file %s does not hold the matches of file %s"
                          .formatted(matches.file().name(), part.file().name()));
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** A match file holds, and its count includes, the masked matches too. */
  private static MaskedFile whole(MaskedFile source) {
    return MaskedFile.whole(source.file(), source.pairs());
  }

  /** Every file is in one audit, and has an even share of the sample. */
  static List<FileAudit> audits(String yaml, List<MaskedFile> parts, long seed) {
    List<FileAudit> audits = new ArrayList<>();
    long before = 0;
    for (List<MaskedFile> group : ResultCalls.scattered(groups(parts))) {
      int[] sampleSizes = new int[group.size()];
      for (int i = 0; i < sampleSizes.length; i++, before++) {
        sampleSizes[i] =
            (int)
                ((before + 1) * SAMPLE_PAIRS / parts.size() - before * SAMPLE_PAIRS / parts.size());
      }
      audits.add(new FileAudit(yaml, group, sampleSizes, seed + before));
    }
    return audits;
  }

  private static List<List<MaskedFile>> groups(List<MaskedFile> parts) {
    Map<Set<String>, List<MaskedFile>> byHolders =
        parts.stream().collect(Collectors.groupingBy(part -> Set.copyOf(part.file().holders())));
    List<List<MaskedFile>> groups = new ArrayList<>();
    for (List<MaskedFile> held : byHolders.values()) {
      long pairs = PAIRS_PER_CALL;
      long bytes = 0;
      for (MaskedFile part : held) {
        if (pairs >= PAIRS_PER_CALL || bytes >= BYTES_PER_CALL) {
          groups.add(new ArrayList<>());
          pairs = 0;
          bytes = 0;
        }
        groups.getLast().add(part);
        pairs += part.pairs();
        bytes += part.file().size();
      }
    }
    return groups;
  }

  private static List<String> rescore(
      CommittedJob job, FileWork.Runner calls, List<FileAudit.Sample> samples) {
    RecordWindow records =
        new RecordWindow(
            job,
            calls,
            samples.stream().flatMap(pair -> Stream.of(pair.left(), pair.right())).toList());
    List<String> faults = new ArrayList<>();
    LinkedSources sources = job.sources();
    for (int i = 0; i < samples.size(); i++) {
      FileAudit.Sample pair = samples.get(i);
      KeyedRecord left = records.get(2 * i);
      KeyedRecord right = records.get(2 * i + 1);
      String name = "pair " + pair.left() + ", " + pair.right();
      if (left == null || right == null) {
        faults.add(name + " has a record that is not in the snapshot");
      } else if (pair.left().equals(pair.right()) || !left.sharesKey(right)) {
        faults.add(name + " is not two records that share a key");
      } else if (!sources.allowsPair(pair.left(), pair.right())) {
        faults.add(name + " lies within one source");
      } else if (left.referenceOutcome(right) != pair.outcome()) {
        faults.add(name + " differs from the reference scorer");
      }
    }
    return faults;
  }
}
