package org.evenmatch.service;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.explain.EntityExplainer.PairVisitor;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.jspecify.annotations.Nullable;

/**
 * Scores two lists of records against each other. It holds a block of left records while smaller
 * blocks of the right ones pass, so that records that do not fit the window are fetched few times.
 */
final class LowScoreSearch {
  private static final long LEFT_BYTES = 4 << 20;
  private static final long RIGHT_BYTES = 1 << 20;
  private static final int RIGHT_ROWS = 1024;

  /** Left blocks start small and grow by this factor, as the pair is mostly found early. */
  private static final int GROWTH = 16;

  /** A left block has at most so many pairs, and a bit for each that an older result stores. */
  private static final int MOST_PAIRS = 1 << 26;

  private final CommittedJob job;
  private final RecordWindow window;
  private final Scorer scorer;
  private final List<String> ids;
  private final int lefts;
  private final int rights;
  private final BiConsumer<List<String>, PairVisitor> storedPairs;

  /** {@code storedPairs} visits the result's pairs that have one of some ids. */
  LowScoreSearch(
      CommittedJob job,
      FileWork.Runner runner,
      List<String> left,
      List<String> right,
      BiConsumer<List<String>, PairVisitor> storedPairs) {
    this.job = job;
    this.ids = Stream.concat(left.stream(), right.stream()).toList();
    this.lefts = left.size();
    this.rights = right.size();
    this.storedPairs = storedPairs;
    this.window = new RecordWindow(job, runner, ids);
    this.scorer = Scorers.create(job.spec().model());
  }

  /** The first pair below the limit, in the order of the left list and then of the right. */
  Optional<Match> firstBelow(double limit) {
    Match found = null;
    for (int first = 0; first < lefts && found == null; ) {
      int most = Math.clamp((long) GROWTH * first, 1, Math.max(1, MOST_PAIRS / rights));
      Scorer.Rows rows = block(first, Math.min(lefts, first + most), LEFT_BYTES);
      found = new Pass(first, rows, limit).run();
      first += rows.size();
    }
    return Optional.ofNullable(found);
  }

  /** The compared fields of the records from one position on, as far as the bytes allow. */
  private Scorer.Rows block(int first, int end, long mostBytes) {
    ColumnBuilder[] fields =
        Stream.generate(ColumnBuilder::new)
            .limit(Math.max(1, job.spec().model().fields().size()))
            .toArray(ColumnBuilder[]::new);
    long bytes = 0;
    for (int position = first; position < end && bytes < mostBytes; position++) {
      Column[] values =
          Results.required(job, ids.get(position), window.get(position)).prepared().compared();
      for (int field = 0; field < fields.length; field++) {
        fields[field].addRow(values.length == 0 ? Column.missing(1) : values[field], 0);
      }
      bytes += Column.bytes(values, 0) + (long) Long.BYTES * fields.length;
    }
    return scorer.prepare(Stream.of(fields).map(ColumnBuilder::build).toArray(Column[]::new));
  }

  /** One left block against all right records. Its pairs are numbered row by row. */
  private final class Pass {
    private final int first;
    private final Scorer.Rows rows;
    private final double limit;
    private final BitSet stored = new BitSet();
    private int foundAt = Integer.MAX_VALUE;
    private @Nullable Match found;

    Pass(int first, Scorer.Rows rows, double limit) {
      this.first = first;
      this.rows = rows;
      this.limit = limit;
    }

    @Nullable Match run() {
      if (!job.reproducible()) {
        takeStoredScores();
      }
      for (int done = 0; done < Math.min(rights, foundAt); ) {
        Scorer.Rows right =
            block(lefts + done, lefts + Math.min(rights, done + RIGHT_ROWS), RIGHT_BYTES);
        score(right, done);
        done += right.size();
      }
      return found;
    }

    /** They overrule the scores that today's normalizers give. */
    private void takeStoredScores() {
      List<String> block = ids.subList(first, first + rows.size());
      Map<String, Integer> rowOf = numbers(block);
      Map<String, Integer> columnOf = numbers(ids.subList(lefts, ids.size()));
      storedPairs.accept(
          block,
          (a, b, score) -> {
            Integer row = rowOf.getOrDefault(a, rowOf.get(b));
            Integer column = columnOf.getOrDefault(a, columnOf.get(b));
            if (row != null && column != null) {
              offer(row, column, score);
              stored.set(row * rights + column);
            }
          });
    }

    private void score(Scorer.Rows right, int before) {
      scorer.scoreTile(
          rows,
          right,
          null,
          (firstRow, _, firstColumn, columns, codes) -> {
            Waits.checkInterrupt();
            new ResultFile.Page(
                    new PageShape.Rectangle(firstRow, before + firstColumn, columns), codes)
                .scan(
                    outcome -> job.outcomes().score(outcome) < limit,
                    (row, column, outcome) ->
                        offer(row, column, job.outcomes().score(codes.outcomes()[outcome])));
          });
    }

    private void offer(int row, int column, double score) {
      int pair = row * rights + column;
      if (score < limit && pair < foundAt && !stored.get(pair)) {
        foundAt = pair;
        found = new Match(ids.get(first + row), ids.get(lefts + column), score);
      }
    }
  }

  private static Map<String, Integer> numbers(List<String> ids) {
    Map<String, Integer> numbers = new HashMap<>();
    ids.forEach(id -> numbers.put(id, numbers.size()));
    return numbers;
  }
}
