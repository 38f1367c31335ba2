package org.evenmatch.analysis;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.jspecify.annotations.Nullable;

/**
 * A parsed job with idle preparers and scorers, for requests that handle too few records to repay
 * making their own. Any thread may use it.
 */
public final class JobTools {
  /** What an idle preparer and an idle scorer keep together. */
  private static final long BYTES_EACH = 4 << 20;

  /** They take at most this fraction of the cache. */
  private static final int CACHE_SHARE = 8;

  private static final int MOST_IDLE = 16;

  private final String name;
  private final JobSpec job;
  private final Set<String> loadedFields;
  private final List<String> comparedFields;
  private final Outcomes outcomes;
  private final long heapBytes;
  private final BlockingDeque<Preparer> preparers;
  private final BlockingDeque<Scorer> scorers;

  private JobTools(String jobFile, JobSpec job, int idle, long tableBytes) {
    this.job = job;
    name = Hashing.xxh3_128().hashCharsTo128Bits(jobFile).toString();
    loadedFields = job.loadedFields();
    comparedFields = job.model().fields();
    outcomes = new Outcomes(job.model());
    heapBytes = idle * BYTES_EACH + tableBytes;
    preparers = new LinkedBlockingDeque<>(idle);
    scorers = new LinkedBlockingDeque<>(idle);
  }

  /** Without its table of common values, a job that needs one can only score. */
  public static JobTools of(
      String jobFile, @Nullable FileRef commonValues, FileSource files, ValueCache cache) {
    return cache.get(
        commonValues == null ? jobFile : commonValues.name() + " " + jobFile,
        JobTools.class,
        () ->
            new JobTools(
                jobFile,
                JobFile.parse(jobFile).counted(files, commonValues),
                Math.clamp(cache.capacity() / CACHE_SHARE / BYTES_EACH, 1, MOST_IDLE),
                commonValues == null ? 0 : commonValues.size()),
        tools -> tools.heapBytes);
  }

  /** A short name for the job file. */
  String name() {
    return name;
  }

  public JobSpec job() {
    return job;
  }

  public Set<String> loadedFields() {
    return loadedFields;
  }

  public List<String> comparedFields() {
    return comparedFields;
  }

  public Outcomes outcomes() {
    return outcomes;
  }

  /** As {@link ChunkSlicer} does. A prepared chunk derives fields only until this returns. */
  public void prepare(RecordChunk chunk, BiConsumer<Column, PreparedChunk> listener) {
    var _ =
        lend(
            preparers,
            () -> new Preparer(job),
            preparer -> {
              ChunkSlicer.prepare(preparer, chunk, listener);
              return chunk;
            });
  }

  public <T> T withScorer(Function<Scorer, T> work) {
    return lend(scorers, () -> Scorers.create(job.model()), work);
  }

  /** A tool whose work has failed may be in any state, and is dropped. */
  private static <A, T> T lend(BlockingDeque<A> idle, Supplier<A> maker, Function<A, T> work) {
    A kept = idle.pollFirst();
    A tool = kept == null ? maker.get() : kept;
    T result = work.apply(tool);
    var _ = idle.offerFirst(tool);
    return result;
  }
}
