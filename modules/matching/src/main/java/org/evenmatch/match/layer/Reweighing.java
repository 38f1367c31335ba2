package org.evenmatch.match.layer;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.FileWeigher;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.HistogramSum;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Manifests;
import org.evenmatch.result.Manifests.ScoredPart;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.WrittenFiles;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Gives a result the scores of a job that differs only in its weights, prior or threshold. One
 * stage reads the result's files on their holders, and compares no records.
 */
final class Reweighing {
  private static final int NANOS_PER_BYTE = 10;
  private static final FileShares.Limits TASK_NANOS =
      new FileShares.Limits(100_000_000, 2_000_000_000);

  private final FlowContext flow;
  private final String yaml;
  private final JobSpec job;
  private final Outcomes outcomes;
  private final Manifest old;

  private Reweighing(FlowContext flow, String yaml, Manifest old) {
    this.flow = flow;
    this.yaml = yaml;
    this.old = old;
    job = JobFile.parse(yaml);
    outcomes = new Outcomes(job.model());
  }

  /** Whether a manifest has a job's weights and threshold already. */
  static boolean fits(Manifest manifest, JobSpec job) {
    return manifest.scores().weights() == new Outcomes(job.model()).weightsHash()
        && manifest.scores().kept().threshold() == job.threshold();
  }

  /** A flow calls this at most once. */
  static Manifest run(FlowContext flow, String yaml, Manifest old) {
    Reweighing stage = new Reweighing(flow, yaml, old);
    boolean otherWeights = old.scores().weights() != stage.outcomes.weightsHash();
    return stage.weigh(
        "weigh",
        new FileWeigher.Stale(otherWeights, otherWeights && old.outcomes() == null),
        old.histogram(stage.outcomes).pairs());
  }

  /** Counts the histogram again from the files, which must have so many unmasked pairs. */
  static Manifest recount(FlowContext flow, String yaml, Manifest uncounted, long pairs) {
    return new Reweighing(flow, yaml, uncounted)
        .weigh("recount", new FileWeigher.Stale(false, true), pairs);
  }

  private Manifest weigh(String name, FileWeigher.Stale stale, long pairs) {
    List<FileShares.Share<Integer>> shares = share(name);
    List<Stage.Accepted<FileWeigher.Summary>> done =
        flow.submit(
                name,
                FileWeigher.Summary.class,
                shares.stream().map(share -> task(share, stale)).toList())
            .await();
    HistogramSum counted = new HistogramSum(flow.files(), outcomes);
    List<List<ScoredPart>> parts =
        Stream.<List<ScoredPart>>generate(ArrayList::new).limit(old.parts().size()).toList();
    for (int number = 0; number < done.size(); number++) {
      Stage.Accepted<FileWeigher.Summary> task = done.get(number);
      collect(shares.get(number).items(), task, parts);
      if (stale.histogram()) {
        counted.add(task.summary().written().histogram(), task.files()::getLast);
      }
    }
    Histogram histogram = stale.histogram() ? counted.total() : old.histogram(outcomes);
    if (histogram.pairs() != pairs) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "the files hold %s unmasked pairs, not %s".formatted(histogram.pairs(), pairs));
    }
    return Manifests.replaceParts(old, parts, histogram, job.threshold());
  }

  private List<FileShares.Share<Integer>> share(String name) {
    List<Manifest.Part> parts = old.parts();
    ToLongFunction<Integer> nanos =
        part -> parts.get(part).pairs() + (long) NANOS_PER_BYTE * parts.get(part).file().size();
    RunJob.share(flow, yaml);
    return FileShares.plan(
        flow,
        name + "-shares",
        IntStream.range(0, parts.size()).boxed().toList(),
        part -> parts.get(part).file(),
        nanos,
        TASK_NANOS);
  }

  private Task<FileWeigher.Summary> task(FileShares.Share<Integer> share, FileWeigher.Stale stale) {
    List<MaskedFile> files = share.items().stream().map(old::source).toList();
    long bytes = files.stream().mapToLong(part -> part.file().size()).sum();
    long nanos = files.stream().mapToLong(MaskedFile::pairs).sum() + NANOS_PER_BYTE * bytes;
    return new Task<>(new WeighFiles(files, stale), List.of(), share.worker(), 0, (double) nanos)
        .withLocalBytes(bytes);
  }

  /** Lists what takes the place of each of a task's parts. */
  private void collect(
      List<Integer> numbers,
      Stage.Accepted<FileWeigher.Summary> task,
      List<List<ScoredPart>> parts) {
    Iterator<FileRef> saved = task.files().iterator();
    Iterator<WrittenFiles.Content> contents = task.summary().written().contents().iterator();
    for (int i = 0; i < numbers.size(); i++) {
      int number = numbers.get(i);
      int replacements = task.summary().replacements()[i];
      for (int left = Math.max(1, replacements); left > 0; left--) {
        WrittenFiles.Content content = contents.next();
        FileRef file = replacements == 0 ? old.parts().get(number).file() : saved.next();
        long matches = content.keptMatches();
        parts
            .get(number)
            .add(
                new ScoredPart(
                    new Manifest.Part(file, content.pairs()),
                    content.maxScore(),
                    matches == 0 ? null : new Manifest.Part(saved.next(), matches)));
      }
    }
  }
}
