package org.evenmatch.match;

import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.layer.MaskCheck;
import org.evenmatch.result.ResultHead;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.FoldedLayers.Merged;
import org.evenmatch.table.LayerFold;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * Merges the large layers of a job's tables, while later jobs go on and merge only small ones. The
 * next job adopts what it has written. If it fails, a full job should replace the chain.
 *
 * <p>Whenever it rewrites all that has {@link Gone}, it also counts the job's pairs in the files,
 * once enough have gone to repay reading them all.
 */
public record FoldFlow(String yaml, MatchResult job) implements Flow {

  /** What a fold commits: a file with its {@link Merges}. */
  public record Folded(FileRef file) {
    Merges read(FileSource files) {
      return Wire.decode(files.read(file), Merges.class);
    }
  }

  /** Each is null if none was due. */
  record Merges(@Nullable Merged keys, @Nullable Merged gone) {
    static final Merges NONE = new Merges(null, null);
  }

  static LayeredTable apply(@Nullable Merged merged, LayeredTable table) {
    return merged == null ? table : merged.applyTo(table);
  }

  static boolean isDue(LayeredTable table, long largeRows) {
    return LayerMerge.ofLarge(table, largeRows).isPresent();
  }

  @Override
  public Commit run(FlowContext flow) {
    return run(flow, FoldedLayers.LARGE_ROWS);
  }

  Commit run(FlowContext flow, long largeRows) {
    JobSpec spec = JobFile.parse(yaml);
    ResultHead head = ResultHead.read(flow.files(), job.manifest(), spec);
    JobTables tables =
        StoredAnalysis.read(flow.files(), Objects.requireNonNull(job.analysis()).file())
            .map(StoredAnalysis::tables)
            .orElseThrow();
    Supplier<? extends @Nullable Merged> keys = start(flow, "fold-keys", tables.keys(), largeRows);
    Merged gone = start(flow, "fold-gone", head.gone().table(), largeRows).get();
    if (gone != null
        && !gone.merge().format().layer()
        && head.gone().records() > job.findings().records() / IncrementalFlow.CHECKED_IN) {
      ResultHead merged = head.with(apply(gone, head.gone().table()));
      MaskCheck.run(flow, merged.whole(flow.files(), spec).sources(), job.findings().pairs());
    }
    Merges merges = new Merges(keys.get(), gone);
    byte[] encoded = Wire.encode(merges);
    Folded folded = new Folded(flow.sink().save(encoded, encoded.length));
    return new Commit(
        folded,
        FileRefs.in(
            folded,
            Stream.of(merges.keys, gone).filter(Objects::nonNull).map(Merged::written).toList()));
  }

  private static Supplier<? extends @Nullable Merged> start(
      FlowContext flow, String name, LayeredTable table, long largeRows) {
    LayerMerge merge = LayerMerge.ofLarge(table, largeRows).orElse(null);
    if (merge == null) {
      return () -> null;
    }
    return LayerFold.start(flow, name, merge);
  }
}
