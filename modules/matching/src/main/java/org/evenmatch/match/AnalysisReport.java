package org.evenmatch.match;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.evenmatch.analysis.KeylessCounts;
import org.evenmatch.analysis.RecordStatistics;
import org.evenmatch.analysis.ShardCounts;
import org.jspecify.annotations.Nullable;

/**
 * What the analysis and the plan found. A preview is this alone, and a result keeps it. After a
 * change round, the figures of blocks, tasks and copies are those of that round alone.
 *
 * @param pairs exact
 * @param pairsAtMost counts a pair of unsplit blocks once for each key that it shares
 * @param bytesToMove the key exchange and the planned copies of sub-blocks
 * @param bytesToStore one copy of the result, which a preview estimates
 * @param plannedBalance the busiest worker's planned comparisons over the mean
 * @param olderMarc the optional fields that some sources lack, if any
 * @param truncated the records that lose values or keys to a limit, if any
 * @param undated the records that lose a field because it fits no {@code date} format; null if the
 *     job has no such format, or is older than this count
 */
public record AnalysisReport(
    long records,
    long blocks,
    long pairs,
    long pairsAtMost,
    int splitBlocks,
    int tasks,
    int workers,
    long bytesToMove,
    long bytesToStore,
    double plannedBalance,
    long plannedHeavyCopies,
    long heavyCopiesLowerBound,
    List<Field> fields,
    List<Rule> rules,
    Keyless keyless,
    @Nullable OlderMarc olderMarc,
    List<Largest> largestBlocks,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long truncated,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long undated) {
  public static final AnalysisReport NONE =
      new AnalysisReport(
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          List.of(),
          List.of(),
          Keyless.NONE,
          null,
          List.of(),
          null,
          null);

  /** Results of formats 1 to 3 know nothing of rules or sources. */
  public AnalysisReport {
    rules = Objects.requireNonNullElse(rules, List.of());
    keyless = Objects.requireNonNullElse(keyless, Keyless.NONE);
  }

  AnalysisReport storing(long bytes) {
    return with(pairs, bytes);
  }

  AnalysisReport withPairs(long count) {
    return with(count, bytesToStore);
  }

  /** For a job that takes the result over, and so plans and moves nothing. */
  AnalysisReport withoutWork(@Nullable OlderMarc lacking, Keyless keyless) {
    return new AnalysisReport(
        records,
        blocks,
        pairs,
        pairsAtMost,
        splitBlocks,
        0,
        workers,
        0,
        bytesToStore,
        1,
        0,
        0,
        fields,
        rules,
        keyless,
        lacking,
        largestBlocks,
        truncated,
        undated);
  }

  /** What it says of the records, with the counts that only a {@link StoredAnalysis} keeps. */
  RecordStatistics statistics(KeylessCounts keylessBySource) {
    return new RecordStatistics(
        records,
        Objects.requireNonNullElse(keyless.records, records),
        keylessBySource,
        rules.stream().mapToLong(Rule::records).toArray(),
        fields.stream().mapToLong(Field::missing).toArray(),
        fields.stream().mapToLong(Field::notNumbers).toArray(),
        Objects.requireNonNullElse(truncated, 0L),
        Objects.requireNonNullElse(undated, 0L));
  }

  private AnalysisReport with(long pairs, long bytes) {
    return new AnalysisReport(
        records,
        blocks,
        pairs,
        pairsAtMost,
        splitBlocks,
        tasks,
        workers,
        bytesToMove,
        bytes,
        plannedBalance,
        plannedHeavyCopies,
        heavyCopiesLowerBound,
        fields,
        rules,
        keyless,
        olderMarc,
        largestBlocks,
        truncated,
        undated);
  }

  /** A blocking rule, counted from 1, and the records that it gives a key. */
  public record Rule(int rule, long records) {}

  /**
   * How many sources, or batches without one, have live records but no key, and the first few.
   *
   * @param records those without a key, in any source; null before format 8
   */
  public record Keyless(
      int count,
      List<String> names,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long records) {
    static final Keyless NONE = new Keyless(0, List.of(), null);
  }

  /** A compared field's records without a value, and its values that {@code within} cannot read. */
  public record Field(String name, long missing, long notNumbers) {}

  /** One of the largest blocks. An unsplit one has one sub-block and one tile. */
  public record Largest(ShardCounts.Large counted, int subBlocks, int tiles, int workers) {}
}
