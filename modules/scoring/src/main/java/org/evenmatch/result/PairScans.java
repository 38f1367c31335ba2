package org.evenmatch.result;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.evenmatch.base.Waits;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/** Reads the pairs of several result files. */
public final class PairScans {
  /** Dense answers are large, so only this many should be fetched ahead. */
  public static final int DENSE_AT_ONCE = 4;

  /** A call takes more scans up to about ten milliseconds of work, counted in pairs. */
  private static final long CALL_PAIRS = 16_000_000;

  private static final int PAIRS_PER_BYTE = 16;
  private static final int PAIRS_PER_SCAN = 250_000;

  /** Runs scans where their files are. */
  public interface Runner {
    PairScan.Answer run(PairScan scan);

    /** Answers several short scans, whose files these nodes all hold. */
    default List<PairScan.Answer> runAll(List<PairScan> scans, List<String> holders) {
      return scans.stream().map(this::run).toList();
    }
  }

  /** Scans that one node answers together, as a call costs more than a layer's short file. */
  private static final class Call {
    final List<PairScan> scans = new ArrayList<>();
    final FutureTask<List<PairScan.Answer>> answers;
    int taken;
    private List<String> holders;
    private long work;

    Call(PairScan first, Runner runner) {
      scans.add(first);
      holders = first.file().file().holders();
      work = work(first);
      answers =
          new FutureTask<>(
              () -> scans.size() == 1 ? List.of(runner.run(first)) : runner.runAll(scans, holders));
    }

    /** Takes a scan only if two holders remain, so that a late one has a stand-in. */
    boolean offer(PairScan scan, long more) {
      if (work + more > CALL_PAIRS) {
        return false;
      }
      List<String> common =
          holders.stream().filter(scan.file().file().holders()::contains).toList();
      if (common.size() < 2) {
        return false;
      }
      holders = common;
      work += more;
      return scans.add(scan);
    }
  }

  /** The calls for the next scans, whose answers are taken in the scans' order. */
  private static final class Window {
    private final Iterator<PairScan> scans;
    private final int atOnce;
    private final Runner runner;
    private final Executor threads;

    /** A call is here once for each of its scans. */
    private final ArrayDeque<Call> pending = new ArrayDeque<>();

    private int calls;
    private @Nullable PairScan next;

    Window(Iterator<PairScan> scans, int atOnce, Runner runner, Executor threads) {
      this.scans = scans;
      this.atOnce = atOnce;
      this.runner = runner;
      this.threads = threads;
      advance();
    }

    /** Null after the last answer. */
    PairScan.@Nullable Answer take() {
      // Short scans wait for room for several calls, among which each finds its holders.
      if (next != null && (calls <= atOnce / 2 || work(next) > CALL_PAIRS / 2)) {
        fill();
      }
      Call call = pending.poll();
      if (call == null) {
        return null;
      }
      PairScan.Answer answer = Waits.result(call.answers).get(call.taken++);
      calls -= call.taken == call.scans.size() ? 1 : 0;
      PairScan rest = answer.next();
      if (rest != null) {
        pending.addFirst(new Call(rest, runner));
        calls++;
        threads.execute(pending.getFirst().answers);
      }
      return answer;
    }

    private void fill() {
      List<Call> open = new ArrayList<>();
      while (next != null && place(next, open)) {
        advance();
      }
      open.forEach(call -> threads.execute(call.answers));
    }

    private boolean place(PairScan scan, List<Call> open) {
      long work = work(scan);
      for (Call call : open) {
        if (call.offer(scan, work)) {
          return pending.add(call);
        }
      }
      if (calls >= atOnce) {
        return false;
      }
      calls++;
      open.add(new Call(scan, runner));
      return pending.add(open.getLast());
    }

    private void advance() {
      next = scans.hasNext() ? scans.next() : null;
    }
  }

  private PairScans() {}

  private static long work(PairScan scan) {
    List<String> ids = Objects.requireNonNullElse(scan.records(), List.of());
    long bytes = scan.file().file().size() + ids.stream().mapToLong(id -> 8L * id.length()).sum();
    return PAIRS_PER_SCAN + scan.file().pairs() + PAIRS_PER_BYTE * bytes;
  }

  /** A scan of each part for the pairs with at least this score. */
  public static List<PairScan> ofAll(List<MaskedFile> parts, double minScore) {
    return parts.stream().map(part -> new PairScan(part, minScore, null, 0, 0)).toList();
  }

  /** Gives the scans' pairs in order, while {@code runner} works on the next few. */
  public static void read(
      Iterable<PairScan> scans,
      int atOnce,
      Runner runner,
      Outcomes outcomes,
      Consumer<PairBatch> batches) {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      Window window = new Window(scans.iterator(), atOnce, runner, threads);
      for (PairScan.Answer answer = window.take(); answer != null; answer = window.take()) {
        answer.sections().forEach(found -> batches.accept(found.decode(outcomes)));
      }
    } finally {
      threads.shutdownNow();
    }
  }
}
