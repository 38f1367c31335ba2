package org.evenmatch.service;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Key;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.KeyHash;
import org.evenmatch.match.AnalysisReport;
import org.evenmatch.match.PreviewFlow;
import org.evenmatch.match.Warnings;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * A job's {@link AnalysisReport} for the user, with the key values of its largest blocks.
 *
 * @param matrix the block distribution matrix, if it was asked for
 */
public record Preview(
    @JsonUnwrapped
        @JsonIgnoreProperties({"largest_blocks", "keyless", "older_marc", "truncated", "undated"})
        AnalysisReport found,
    List<String> warnings,
    List<LargeBlock> largestBlocks,
    @Nullable List<MatrixRow> matrix) {
  /** The keys of one answer share so many characters equally, as each may have millions. */
  private static final int KEY_CHARACTERS = 1 << 20;

  /** A block, with the pairs that it owns and how it is split. */
  public record LargeBlock(
      KeyValues key,
      int records,
      long pairs,
      long ownedPairs,
      int subBlocks,
      int tiles,
      int workers) {}

  /** A split block's records in each partition of the input that has any. */
  public record MatrixRow(KeyValues key, int[] partitions, int[] records) {}

  static Preview of(
      AnalysisReport found,
      PreviewFlow.@Nullable Matrix matrix,
      JobSpec job,
      FileWork.Runner runner,
      Snapshot snapshot) {
    List<PreviewFlow.Row> rows = matrix == null ? List.of() : matrix.rows();
    Map<Key, String> members = new HashMap<>();
    found
        .largestBlocks()
        .forEach(large -> members.put(large.counted().block().key(), large.counted().memberId()));
    rows.forEach(row -> members.put(row.key(), row.memberId()));
    Function<Key, KeyValues> values = spell(members, job.keysOnly(), runner, snapshot);
    List<LargeBlock> largest = new ArrayList<>();
    for (AnalysisReport.Largest large : found.largestBlocks()) {
      Block block = large.counted().block();
      largest.add(
          new LargeBlock(
              values.apply(block.key()),
              block.size(),
              BlockTotals.pairsOf(block.size()),
              block.owned(),
              large.subBlocks(),
              large.tiles(),
              large.workers()));
    }
    List<MatrixRow> described =
        rows.stream()
            .map(row -> new MatrixRow(values.apply(row.key()), row.parts(), row.records()))
            .toList();
    return new Preview(found, Warnings.of(job, found), largest, matrix == null ? null : described);
  }

  /** The values of some keys, from the id of one member of each. */
  private static Function<Key, KeyValues> spell(
      Map<Key, String> members, JobSpec job, FileWork.Runner runner, Snapshot snapshot) {
    Map<Key, KeyValues> values = new HashMap<>();
    // A report does not say which hash made its keys.
    List<Function<RecordChunk, KeyedRecord>> preparers =
        Stream.of(KeyHash.values()).map(hash -> KeyedRecord.preparer(job.with(hash))).toList();
    RecordLookup.visit(
        runner,
        snapshot,
        List.copyOf(members.values()),
        job.loadedFields(),
        row -> {
          for (Function<RecordChunk, KeyedRecord> preparer : preparers) {
            KeyedRecord record = preparer.apply(row);
            record.forEachKey(
                (rule, combination, high, low) -> {
                  Key key = new Key(high, low);
                  if (members.containsKey(key)) {
                    values.computeIfAbsent(
                        key,
                        _ ->
                            record
                                .values(rule, combination)
                                .cutTo(KEY_CHARACTERS / members.size()));
                  }
                });
          }
          return true;
        });
    return key -> values.getOrDefault(key, KeyValues.UNKNOWN);
  }
}
