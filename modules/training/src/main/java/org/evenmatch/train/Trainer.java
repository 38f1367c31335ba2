package org.evenmatch.train;

import java.util.concurrent.ExecutorService;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.jspecify.annotations.Nullable;

/** Trains a job: run a {@link TrainingFlow} on its {@link #request}, and then {@link #fit}. */
public final class Trainer {
  private static final int MOST_NAMED = 50_000;

  /** Of labels that cover the blocks, so many ids are looked up to check that they name records. */
  private static final int CHECKED = 2_000;

  private final String jobFile;
  private final JobSpec job;
  private final JobText text;
  private final @Nullable Labels labels;

  /** Whether the pairs are those of the labelled records, and not of drawn blocks. */
  private final boolean byName;

  private final int named;

  public Trainer(String jobFile, @Nullable Labels labels) {
    this.jobFile = jobFile;
    this.labels = labels;
    job = JobFile.parse(jobFile);
    if (job.model().comparisons().isEmpty()) {
      throw Failure.badInput("the job file has no comparisons to train; add some under 'compare'");
    }
    text = new JobText(jobFile, job.model());
    byName =
        labels != null
            && !labels.coversAllPairs()
            && (labels.listsPairs() || labels.size() <= MOST_NAMED);
    named = labels == null ? 0 : Math.min(labels.size(), byName ? MOST_NAMED : CHECKED);
  }

  public TrainingFlow.Request request() {
    int[] names =
        labels == null
            ? new int[0]
            : IntStream.range(0, named)
                .mapToObj(labels::id)
                .mapToInt(SampleDesign::name)
                .sorted()
                .toArray();
    return new TrainingFlow.Request(jobFile, names, !byName, null);
  }

  /**
   * Fits the job to a sample.
   *
   * @param suggested whether the program wrote the job file, so that a refusal names its options
   * @param heap is told how many bytes the fit needs in all, before it takes them, and may refuse
   */
  public Training fit(
      FileSource files, TrainingFlow.Drawn drawn, boolean suggested, LongConsumer heap) {
    try (ExecutorService thread = ComputeThreads.executor()) {
      return Waits.result(thread.submit(() -> fitHere(files, drawn, suggested, heap)));
    }
  }

  private Training fitHere(
      FileSource files, TrainingFlow.Drawn drawn, boolean suggested, LongConsumer heap) {
    TrainingSample sample = TrainingSample.load(files, drawn, job, heap);
    long held = sample.heapBytes();
    SampleLabels known = labels == null ? null : new SampleLabels(labels, named, sample);
    SourceSizes sizes = drawn.sizes();
    SampledPairs sampled =
        sizes != null
            ? new AnchoredPairs(sample, drawn.keyShare(), sizes)
            : new SampledBlocks(
                sample,
                byName ? 1 : drawn.keyShare(),
                row -> known == null || known.judgesBlocksOf(row));
    heap.accept(held + sampled.heapBytes());

    ComparedPairs pairs =
        new ComparedPairs(
            sample,
            job.model(),
            known != null && known.listsPairs() ? known::forEachListed : sampled::forEachPair);
    Baseline baseline =
        new Baseline(job, ComparedPairs.atRandom(sample, job.model()).patterns, drawn.records());
    Predicate<LevelPattern> allowed = text.vetoed(baseline).negate();
    double[] matches =
        known != null
            ? pairs.mean(pair -> known.judge(pairs.left(pair), pairs.right(pair)))
            : sizes != null
                ? new OnePartnerFinder(baseline, pairs, allowed).probabilities()
                : new MatchFinder(baseline, pairs, sampled.share(), allowed, text::mayChange)
                    .probabilities();
    if (known == null) {
      matches = Relatives.without(matches, baseline, pairs, sampled.share() * drawn.records());
    }
    SampleMatches found = new SampleMatches(pairs, matches, known);
    if (drawn.sources().size() > 1 && !text.statesOnePerSource()) {
      throw found.askForOnePerSource();
    }
    found.requireEnough(job, allowed);
    ModelFit fit = new ModelFit(job, text, baseline, found, sampled.share());
    fit.requireNoRelatives(suggested);
    Training training = fit.result();
    LookAlikes.requireApart(job, JobFile.parse(training.jobFile()));
    return training;
  }

  /** Refuses a need of more than {@code memory} bytes. */
  public static void require(long bytes, long memory) {
    if (bytes > memory) {
      throw Failure.badInput(
          "training needs at least %d MiB of heap and may use %d; give the nodes more --memory, or a command on files a larger heap"
              .formatted(bytes >> 20, memory >> 20));
    }
  }
}
