package org.evenmatch.service;

import java.util.List;
import java.util.OptionalLong;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileWork;
import org.evenmatch.result.PairScan;

/** Finds the pairs of some records in a result, also in one whose keys cannot be made again. */
final class StoredPairs {
  private StoredPairs() {}

  static List<PairScan> scans(
      CommittedJob job, FileWork.Runner runner, List<String> ids, double minScore) {
    if (job.reproducible()) {
      return Results.scans(
          job.manifest(), runner, KeyedRecord.find(job, runner, ids).values(), minScore);
    }
    return job.manifest().parts().stream()
        .filter(part -> part.maxScore() >= minScore)
        .map(part -> new PairScan(part.file(), minScore, ids, 0, 0))
        .toList();
  }

  /** The outcome that the job gave two records, or none if they were no pair. */
  static OptionalLong outcome(
      CommittedJob job, FileWork.Runner runner, KeyedRecord left, KeyedRecord right) {
    if (job.reproducible()) {
      return left.sharedKeys(right).findAny().isPresent()
          ? OptionalLong.of(left.outcome(right))
          : OptionalLong.empty();
    }
    String other = right.id().text(0);
    return Parallel.map(
            scans(job, runner, List.of(left.id().text(0)), Double.NEGATIVE_INFINITY),
            runner.atOnce(),
            first -> {
              OptionalLong found = OptionalLong.empty();
              for (PairScan scan = first; scan != null && found.isEmpty(); ) {
                PairScan.Answer answer = runner.run(new ScanWork(job.yaml(), scan));
                found =
                    answer.sections().stream()
                        .flatMapToLong(pairs -> pairs.outcomesWith(other))
                        .findAny();
                scan = answer.next();
              }
              return found;
            })
        .stream()
        .flatMapToLong(OptionalLong::stream)
        .findAny();
  }
}
