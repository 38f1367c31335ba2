package org.evenmatch.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.EntityExplanation.Match;
import org.evenmatch.files.FileWork;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;

/**
 * Scores two lists of records against each other. It holds a block of left records while a window
 * passes over the right ones, so that records that do not fit the window are fetched few times.
 */
final class LowScoreSearch {
  private static final long BLOCK_BYTES = 4 << 20;

  private final CommittedJob job;
  private final RecordWindow window;
  private final Scorer scorer;
  private final List<String> ids;
  private final int lefts;

  LowScoreSearch(CommittedJob job, FileWork.Runner runner, List<String> left, List<String> right) {
    this.job = job;
    this.ids = Stream.concat(left.stream(), right.stream()).toList();
    this.lefts = left.size();
    this.window = new RecordWindow(job, runner, ids);
    this.scorer = Scorers.create(job.spec().model());
  }

  /** The first pair below the limit, in the order of the left list and then of the right. */
  Optional<Match> firstBelow(double limit) {
    Optional<Match> found = Optional.empty();
    for (int first = 0; first < lefts && found.isEmpty(); ) {
      List<KeyedRecord> block = blockFrom(first);
      found = firstBelow(limit, block);
      first += block.size();
    }
    return found;
  }

  private Optional<Match> firstBelow(double limit, List<KeyedRecord> block) {
    Match found = null;
    int end = block.size();
    for (int position = lefts; position < ids.size() && end > 0; position++) {
      KeyedRecord right = record(position);
      for (int i = 0; i < end; i++) {
        Waits.checkInterrupt();
        double score = job.outcomes().score(block.get(i).outcome(right, scorer));
        if (score < limit) {
          found = new Match(block.get(i).id(), right.id(), score);
          end = i;
        }
      }
    }
    return Optional.ofNullable(found);
  }

  /** Blocks start small and double, as the pair is mostly found early. */
  private List<KeyedRecord> blockFrom(int first) {
    List<KeyedRecord> block = new ArrayList<>();
    long bytes = 0;
    for (int i = first; i < Math.min(lefts, 2 * first + 1) && bytes < BLOCK_BYTES; i++) {
      block.add(record(i));
      bytes += block.getLast().heapBytes();
    }
    return block;
  }

  private KeyedRecord record(int position) {
    return Results.required(job, ids.get(position), window.get(position));
  }
}
