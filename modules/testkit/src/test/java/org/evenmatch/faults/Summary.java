package org.evenmatch.faults;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Counts what a run did, so that a clean run can be told from an empty one. */
record Summary(
    long jobs,
    long committedJobs,
    long jobsUnderFaults,
    long jobsStruck,
    long jobsWithManyKeys,
    long jobsOnChanges,
    long jobsOnChangesUnderFaults,
    List<String> fallbacks,
    long confirmedBatches,
    long unknownBatches,
    long undos,
    long overrides,
    long publishedJobs,
    long reverts,
    long revertsWithoutNumber,
    long refusedReverts,
    long catalogueReads,
    long rounds,
    long follows,
    long followedReads,
    long longestRoundWaitMillis,
    long syncs,
    long killedSyncs,
    Map<String, Long> feedReads,
    Map<String, Long> orderSteps,
    long mergedBatches,
    long checkedReads,
    long checkedRows,
    long readsPastDrops,
    long repeatedKeys,
    long notNow,
    Map<String, Long> faults,
    Map<String, Long> faultsByPhase,
    long faultsOnLeader,
    long faultsThatMissed,
    Map<String, Long> violations,
    List<String> examples) {

  static Summary of(History history, List<Violation> violations) {
    List<Op> ops = history.ops();
    List<JobHistory> jobs = JobHistory.of(ops);
    List<JobHistory> committed =
        jobs.stream().filter(job -> job.committed() && job.fullRead().isPresent()).toList();
    List<Fault> landed = history.faults.stream().filter(Fault::landed).toList();
    // Churn goes on all the time, and would make up for episodes that missed every job.
    List<Fault> episodes =
        landed.stream().filter(f -> !f.kind().equals(SpotMachines.CHURN)).toList();
    List<Op> reads = ops.stream().filter(op -> op.ok() && op.digest != null).toList();
    List<JobHistory> onChanges =
        committed.stream()
            .filter(job -> job.ops().stream().anyMatch(op -> op.changedRecords > 0))
            .toList();
    return new Summary(
        jobs.size(),
        committed.size(),
        count(
            committed,
            job ->
                episodes.stream().anyMatch(f -> f.overlaps(job.run().end, job.lastSeenRunning()))),
        count(
            committed,
            job ->
                episodes.stream()
                    .anyMatch(
                        f -> job.run().end <= f.start() && f.start() <= job.lastSeenRunning())),
        count(committed, job -> job.ops().stream().anyMatch(op -> op.manyKeys)),
        onChanges.size(),
        count(
            onChanges,
            job ->
                episodes.stream().anyMatch(f -> f.overlaps(job.run().end, job.lastSeenRunning()))),
        ops.stream()
            .map(op -> op.fullBecause)
            .filter(why -> why.contains(" failed: "))
            .distinct()
            .toList(),
        count(ops, op -> op.kind == Op.Kind.BATCH && op.ok()),
        count(ops, op -> op.kind == Op.Kind.BATCH && !op.ok()),
        count(ops, op -> op.kind == Op.Kind.UNDO && op.ok()),
        count(ops, op -> op.kind == Op.Kind.OVERRIDE && op.ok()),
        count(ops, op -> op.kind == Op.Kind.PUBLISH && op.ok()),
        count(ops, op -> op.kind == Op.Kind.REVERT && op.ok()),
        count(ops, op -> op.kind == Op.Kind.REVERT && op.ok() && op.about.isEmpty()),
        count(ops, Op::isRefusedRevert),
        count(ops, op -> op.readsPublication() && op.ok()),
        count(ops, op -> op.kind == Op.Kind.ROUND && op.ok()),
        count(ops, op -> op.kind == Op.Kind.FOLLOW && op.ok()),
        count(ops, op -> op.kind == Op.Kind.FOLLOWED_READ && op.ok()),
        ops.stream()
            .filter(op -> op.kind == Op.Kind.AWAIT_ROUND)
            .mapToLong(op -> op.end - op.start)
            .max()
            .orElse(0),
        count(ops, op -> op.kind == Op.Kind.SYNC && op.ok()),
        count(ops, op -> op.kind == Op.Kind.SYNC && op.exit == Op.ABANDONED),
        subjects(ops, Op.Kind.FEED_READ),
        subjects(ops, Op.Kind.ORDER_STEP),
        ops.stream()
            .filter(op -> op.kind == Op.Kind.MERGED)
            .flatMap(op -> op.records.stream())
            .distinct()
            .count(),
        reads.size(),
        reads.stream().mapToLong(op -> op.digest.rows()).sum(),
        count(
            committed,
            job ->
                job.ops().stream().anyMatch(op -> op.begun > 0 && op.ok() && job.dropped(op.end))),
        count(ops, op -> op.kind == Op.Kind.REPEAT && op.ok()),
        count(ops, op -> op.exit == 3 && op.kind != Op.Kind.REPORT),
        tally(landed, Fault::kind),
        tally(landed, Fault::phase),
        count(landed, fault -> fault.target().contains("leader")),
        history.faults.size() - landed.size(),
        tally(violations, violation -> violation.rule().name()),
        violations.stream()
            .collect(Collectors.groupingBy(Violation::rule, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .flatMap(alike -> alike.stream().limit(5))
            .map(Violation::toString)
            .toList());
  }

  private static Map<String, Long> subjects(List<Op> ops, Op.Kind kind) {
    return tally(
        ops.stream().filter(op -> op.kind == kind).toList(), op -> op.about.split(" ", -1)[0]);
  }

  private static <T> long count(List<T> items, Predicate<T> wanted) {
    return items.stream().filter(wanted).count();
  }

  private static <T> Map<String, Long> tally(List<T> items, Function<T, String> key) {
    return items.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.counting()));
  }
}
