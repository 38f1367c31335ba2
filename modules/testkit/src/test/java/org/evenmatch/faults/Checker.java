package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.faults.Violation.Rule;

/** Checks a history against the promises. It knows the product only by its documented behaviour. */
final class Checker {
  /** The least time for which a read that has begun keeps a dropped job. */
  private static final long HOLD_MILLIS = 60_000;

  private final History history;
  private final List<Op> ops;
  private final List<Violation> found = Collections.synchronizedList(new ArrayList<>());

  private Checker(History history) {
    this.history = history;
    ops = history.ops();
  }

  static List<Violation> check(History history) {
    var checker = new Checker(history);
    checker.checkAll();
    return List.copyOf(checker.found);
  }

  private void checkAll() {
    found.addAll(history.violations);
    List<JobHistory> jobs = JobHistory.of(ops);
    Set<String> ids = new HashSet<>();
    for (JobHistory job : jobs) {
      if (!ids.add(job.id())) {
        report(Rule.REPEATED_JOB_ID, job.id() + " was printed twice");
      }
      checkStates(job);
      job.ops().forEach(op -> checkAnswer(job, op));
    }
    ops.stream()
        .filter(op -> op.job.isEmpty() && op.kind != Op.Kind.UNDO && !op.missesEntity())
        .filter(op -> !op.isRefusedRevert() && op.kind != Op.Kind.ORDER_STEP)
        .forEach(this::checkRefusal);
    ops.stream()
        .filter(op -> op.kind == Op.Kind.UNDO)
        .map(op -> op.dataset)
        .distinct()
        .forEach(dataset -> found.addAll(new LibraryChecker(history, dataset).checkUndos()));
    checkKeys();
    found.addAll(PublicationChecker.check(history));
    found.addAll(FollowChecker.check(history));
    found.addAll(LargeOrderChecker.check(history, LargeChanges.RECORDS));
    found.addAll(FeedChecker.check(history));
    found.addAll(ShortOrders.check(history));
    // Running again in full gives the right answer, and must not hide a fault in the program.
    ops.stream()
        .filter(
            op -> op.fullBecause.contains(" failed: ") && !op.fullBecause.contains("within reach"))
        .forEach(op -> report(Rule.JOB_FAILED, op.job + ": " + op.fullBecause));
    ops.stream()
        .filter(op -> op.kind == Op.Kind.LIST && op.ok())
        .forEach(op -> checkList(op, jobs));
    jobs.stream()
        .filter(job -> job.fullRead().isPresent())
        .collect(Collectors.groupingBy(job -> job.run().dataset))
        .entrySet()
        .parallelStream()
        .forEach(entry -> checkResults(entry.getKey(), entry.getValue()));
  }

  /** A job ends once, and nobody who asks after the end was seen hears otherwise. */
  private void checkStates(JobHistory job) {
    if (job.ending().isEmpty()) {
      report(Rule.STUCK, job.id() + " never ended");
      return;
    }
    Op ending = job.ending().get();
    Set<String> possible = new HashSet<>(JobHistory.states(ending));
    for (Op op : job.ops()) {
      Set<String> states = JobHistory.states(op);
      if (JobHistory.showsEnd(op) || (!states.isEmpty() && op.start > ending.end)) {
        if (Collections.disjoint(possible, states)) {
          report(Rule.STATE_WENT_BACK, ending + " but " + op);
          return;
        }
        possible.retainAll(states);
      }
    }
    if (possible.contains(JobHistory.COMMITTED)) {
      if (job.fullRead().isEmpty()) {
        report(Rule.STUCK, job.id() + " committed, but its pairs could never be read");
      }
      return;
    }
    if (!possible.contains(JobHistory.CANCELLED) || !job.asked(Op.Kind.CANCEL, ending.end)) {
      report(Rule.JOB_FAILED, job.id() + " " + ending);
    }
  }

  private void checkAnswer(JobHistory job, Op op) {
    if (op.leftFile) {
      report(Rule.PARTIAL_READ, "a failed export left its file: " + op);
    }
    if (op.kind != Op.Kind.DROP_JOB && op.ok() && job.dropped(op.start)) {
      report(Rule.STATE_WENT_BACK, "a dropped job answered: " + op);
    }
    if (op.kind == Op.Kind.DROP_JOB || op.exit == Op.HUNG) {
      checkRefusal(op);
    } else if (op.exit == 2 && op.kind != Op.Kind.CANCEL) {
      boolean begun = op.begun > 0 || (op.digest != null && op.digest.rows() > 0);
      if (!job.asked(Op.Kind.DROP_JOB, op.end)) {
        report(Rule.LOST_JOB, op.toString());
      } else if (begun && op.end - op.start < HOLD_MILLIS) {
        report(Rule.BROKEN_READ, "a drop ended a read that had begun: " + op);
      }
    } else if (op.exit == 4 ? job.committed() : op.exit == 1 || op.exit > 4) {
      report(Rule.WRONG_EXIT, op.toString());
    }
  }

  /** Every attempt under one key gets the first answer. */
  private void checkKeys() {
    Map<String, Op> first = new HashMap<>();
    for (Op op : ops) {
      Op other = op.ok() && !op.key.isEmpty() ? first.putIfAbsent(op.key, op) : null;
      if (other != null && !other.answer.equals(op.answer)) {
        report(Rule.APPLIED_TWICE, other + " got " + other.answer + ", " + op + " " + op.answer);
      }
    }
  }

  /** Only a submission that was never confirmed can leave a job whose id no client knows. */
  private void checkList(Op list, List<JobHistory> jobs) {
    Set<String> unknown = new HashSet<>(list.records);
    for (JobHistory job : jobs) {
      boolean listed = unknown.remove(job.id());
      if (listed && job.dropped(list.start)) {
        report(Rule.STATE_WENT_BACK, job.id() + " was dropped, but is in " + list);
      } else if (!listed && job.run().end < list.start && !job.asked(Op.Kind.DROP_JOB, list.end)) {
        report(Rule.LOST_JOB, job.id() + " is not in " + list);
      }
    }
    long unconfirmed = ops.stream().filter(op -> op.kind == Op.Kind.RUN && !op.ok()).count();
    if (unknown.size() > unconfirmed) {
      report(Rule.APPLIED_TWICE, unconfirmed + " unconfirmed submissions left " + unknown);
    }
  }

  /** The harness sends only good input, so "not now" is the only refusal that can be right. */
  private void checkRefusal(Op op) {
    if (op.exit == Op.HUNG) {
      report(Rule.STUCK, op.toString());
    } else if (op.kind == Op.Kind.DESCRIBE && op.exit == 2) {
      report(Rule.LOST_BATCH, "a load that followed a drop is gone: " + op);
    } else if (!op.ok() && op.exit != 3 && op.exit != Op.ABANDONED) {
      report(Rule.WRONG_EXIT, op.toString());
    }
  }

  private void checkResults(String dataset, List<JobHistory> jobs) {
    if (dataset.endsWith(Libraries.SUFFIX)) {
      found.addAll(
          new LibraryChecker(history, dataset)
              .checkJobs(jobs, (job, result) -> wrongReads(job, result, List.of())));
      return;
    }
    List<Op> batches =
        ops.stream().filter(op -> op.kind == Op.Kind.BATCH && op.dataset.equals(dataset)).toList();
    var snapshots = new SnapshotChecker(batches, found::add);
    Catalog catalog = history.setup.catalog(dataset);
    Map<Integer, Catalog.Batch> contents = new HashMap<>();
    var oracle = new HarnessOracle();
    for (JobHistory job : jobs) {
      List<Integer> order =
          snapshots.check(job.run(), Tags.ranks(job.fullRead().orElseThrow().tags));
      HarnessOracle.Result result =
          oracle.match(
              order.stream().map(n -> contents.computeIfAbsent(n, catalog::batch)).toList());
      found.addAll(wrongReads(job, result, order));
    }
  }

  private static List<Violation> wrongReads(
      JobHistory job, HarnessOracle.Result result, List<Integer> order) {
    List<Violation> wrong = new ArrayList<>();
    Map<Double, Long> histogram = result.histogram();
    for (Op op : job.ops()) {
      if (!op.ok()) {
        continue;
      }
      if (op.kind == Op.Kind.PAIRS) {
        double least = op.minScore == null ? Double.NEGATIVE_INFINITY : op.minScore;
        expect(
            wrong, Rule.WRONG_PAIRS, op, order, result.pairs(least, op.records).build(), op.digest);
      } else if (op.kind == Op.Kind.ENTITIES) {
        expect(
            wrong,
            Rule.WRONG_ENTITIES,
            op,
            order,
            result.entities(op.minScore == null ? HarnessOracle.THRESHOLD : op.minScore),
            op.digest);
      } else if (op.kind == Op.Kind.REPORT && op.state.equals(JobHistory.COMMITTED)) {
        expect(
            wrong,
            Rule.WRONG_REPORT,
            op,
            order,
            List.of((long) result.ids().size(), (long) result.scores().length, histogram),
            List.of(op.recordCount, op.pairCount, op.scores));
      }
    }
    return wrong;
  }

  private static void expect(
      List<Violation> wrong, Rule rule, Op op, List<Integer> order, Object expected, Object got) {
    if (!expected.equals(got)) {
      wrong.add(
          new Violation(
              rule,
              "%s on batches %s gave %.200s, not %.200s".formatted(op, order, got, expected)));
    }
  }

  private void report(Rule rule, String evidence) {
    found.add(new Violation(rule, evidence));
  }
}
