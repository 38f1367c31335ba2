package org.evenmatch.train;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.ExecutorService;
import java.util.function.LongConsumer;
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

  private static final int HEAP_PER_BYTE = 2;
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

  /**
   * Fits the job to a sample.
   *
   * @param heap is told how many bytes the fit needs in all, before it takes them, and may refuse
   */
  public Training fit(FileSource files, TrainingFlow.Drawn drawn, LongConsumer heap) {
    try (ExecutorService thread = ComputeThreads.executor()) {
      return Waits.result(thread.submit(() -> fitHere(files, drawn, heap)));
    }
  }

  private Training fitHere(FileSource files, TrainingFlow.Drawn drawn, LongConsumer heap)
      throws IOException {
    heap.accept(drawn.file().size());
    long size = plainSize(files.read(drawn.file()));
    long held = HEAP_PER_BYTE * size;
    heap.accept(held + size);
    // No variable may keep the file's bytes alive during the fit.
    TrainingSample sample =
        TrainingSample.read(
            unpack(files.read(drawn.file()), size), job.model().fields().size(), drawn.sources());
    SampleLabels known = labels == null ? null : new SampleLabels(labels, named, sample);
    double keyShare = byName ? 1 : drawn.keyShare();
    SampledBlocks blocks =
        new SampledBlocks(sample, keyShare, row -> known == null || known.judgesBlocksOf(row));
    heap.accept(held + HEAP_PER_PAIR * blocks.mostPairs());

    ComparedPairs pairs =
        new ComparedPairs(
            sample,
            job.model(),
            known != null && known.listsPairs() ? known::forEachListed : blocks::forEachPair);
    Baseline baseline =
        new Baseline(job, ComparedPairs.atRandom(sample, job.model()).patterns, drawn.records());
    return new ModelFit(job, text, baseline, pairs, keyShare, known).result();
  }

  private static long plainSize(byte[] frame) throws IOException {
    try (InputStream plain = Compression.open(frame)) {
      return plain.transferTo(OutputStream.nullOutputStream());
    }
  }

  private static byte[] unpack(byte[] frame, long size) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(size)];
    try (DataInputStream plain = new DataInputStream(Compression.open(frame))) {
      plain.readFully(bytes);
    }
    return bytes;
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
