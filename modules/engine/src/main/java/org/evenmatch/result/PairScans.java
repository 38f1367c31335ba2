package org.evenmatch.result;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.base.Waits;
import org.evenmatch.score.Outcomes;

/** Reads the pairs of several result files. */
public final class PairScans {
  /** Dense answers are large, so only this many should be fetched ahead. */
  public static final int DENSE_AT_ONCE = 4;

  private PairScans() {}

  /** A scan of each part for the pairs with at least this score. */
  public static List<PairScan> ofAll(List<MaskedFile> parts, double minScore) {
    return parts.stream().map(part -> new PairScan(part, minScore, List.of(), 0, 0)).toList();
  }

  /** Gives the scans' pairs in order, while {@code runner} works on the next few. */
  public static void read(
      Iterable<PairScan> scans,
      int atOnce,
      Function<PairScan, PairScan.Answer> runner,
      Outcomes outcomes,
      Consumer<PairBatch> batches) {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    Function<PairScan, Future<PairScan.Answer>> start =
        scan -> threads.submit(() -> runner.apply(scan));
    ArrayDeque<Future<PairScan.Answer>> pending = new ArrayDeque<>();
    try {
      for (Iterator<PairScan> next = scans.iterator(); next.hasNext() || !pending.isEmpty(); ) {
        while (next.hasNext() && pending.size() < atOnce) {
          pending.addLast(start.apply(next.next()));
        }
        PairScan.Answer answer = Waits.result(pending.removeFirst());
        PairScan rest = answer.next();
        if (rest != null) {
          pending.addFirst(start.apply(rest));
        }
        answer.sections().forEach(found -> batches.accept(found.decode(outcomes)));
      }
    } finally {
      threads.shutdownNow();
    }
  }
}
