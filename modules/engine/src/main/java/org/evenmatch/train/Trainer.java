package org.evenmatch.train;

import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;
import org.evenmatch.base.Compression;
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

  private static final int HEAP_PER_BYTE = 5;
  private static final int HEAP_PER_PAIR = 50;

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
    return new TrainingFlow.Request(jobFile, names, !byName);
  }

  /** Refuses a sample that needs more than {@code memory} bytes of heap. */
  public Training fit(FileSource files, TrainingFlow.Drawn drawn, long memory) {
    try (ExecutorService thread = ComputeThreads.executor()) {
      return Waits.result(thread.submit(() -> fitHere(files, drawn, memory)));
    }
  }

  private Training fitHere(FileSource files, TrainingFlow.Drawn drawn, long memory) {
    byte[] bytes = Compression.decompress(files.read(drawn.file()));
    long held = (long) HEAP_PER_BYTE * bytes.length;
    require(held, memory);
    TrainingSample sample =
        TrainingSample.read(bytes, job.model().fields().size(), drawn.sources());
    SampleLabels known = labels == null ? null : new SampleLabels(labels, named, sample);
    double keyShare = byName ? 1 : drawn.keyShare();
    SampledBlocks blocks =
        new SampledBlocks(sample, keyShare, row -> known == null || known.judgesBlocksOf(row));
    require(held + HEAP_PER_PAIR * blocks.mostPairs(), memory);

    ComparedPairs pairs =
        new ComparedPairs(
            sample,
            job.model(),
            known != null && known.listsPairs() ? known::forEachListed : blocks::forEachPair);
    Baseline baseline =
        new Baseline(job, ComparedPairs.atRandom(sample, job.model()).patterns, drawn.records());
    return new ModelFit(job, text, baseline, pairs, keyShare, known).result();
  }

  private static void require(long bytes, long memory) {
    if (bytes > memory) {
      throw Failure.badInput(
          "training needs at least %d MiB of heap and may use %d; give the process more memory"
              .formatted(bytes >> 20, memory >> 20));
    }
  }
}
