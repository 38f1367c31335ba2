package org.evenmatch.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.evenmatch.analysis.KeyWitnessWork;
import org.evenmatch.analysis.KeyWitnessWork.Witness;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Shows from one segment that a source still has a key: the segment has more keyed rows than later
 * entries can have ended. Finding the source's live rows would read all its ids.
 */
final class KeyWitnesses {
  /** Fetching a segment takes as long as decoding so many rows. */
  private static final int ROWS_PER_FETCH = 8192;

  private static final double NANOS_PER_ROW = 250;
  private static final FileShares.Limits TASK_ROWS = new FileShares.Limits(1 << 16, 1 << 18);

  private record Chosen(String source, Witness witness) {
    int weight() {
      return ROWS_PER_FETCH + witness.piece().segment().rows();
    }
  }

  private KeyWitnesses() {}

  /** The suspects, without the batches of the sources that are shown to have a key. */
  static BitSet unproved(FlowContext flow, List<Batch> batches, BitSet suspects) {
    List<Chosen> chosen = choose(batches, suspects);
    Set<String> keyed = chosen.isEmpty() ? Set.of() : hear(flow, chosen);
    BitSet left = new BitSet();
    suspects.stream()
        .filter(at -> batches.get(at).source() == null || !keyed.contains(batches.get(at).source()))
        .forEach(left::set);
    return left;
  }

  /** For each suspect source, its smallest promising segment, if it has one. */
  private static List<Chosen> choose(List<Batch> batches, BitSet suspects) {
    BinaryOperator<Chosen> cheaper = BinaryOperator.minBy(Comparator.comparingInt(Chosen::weight));
    Map<String, Chosen> chosen = new TreeMap<>();
    Map<String, Long> laterOwn = new HashMap<>();
    long laterUnnamed = 0;
    for (int at = batches.size() - 1; at >= 0; at--) {
      Batch batch = batches.get(at);
      String source = batch.source();
      long ends = batch.replaces() ? Batch.MAX_ROWS : (long) batch.rows() + batch.deletions();
      if (source == null) {
        laterUnnamed += ends;
      } else if (suspects.get(at)) {
        long ended = laterUnnamed + laterOwn.getOrDefault(source, 0L) + batch.displaced();
        for (SnapshotPart.Piece piece : batch.pieces()) {
          Witness witness = new Witness(piece, ended);
          if (witness.isPromising()) {
            chosen.merge(source, new Chosen(source, witness), cheaper);
          }
        }
        laterOwn.merge(source, ends, Long::sum);
      }
    }
    return List.copyOf(chosen.values());
  }

  private static Set<String> hear(FlowContext flow, List<Chosen> chosen) {
    String name = PassInput.CHANGE_PREFIX + "witnesses";
    List<FileShares.Share<Chosen>> shares =
        FileShares.plan(
            flow,
            name,
            chosen,
            it -> it.witness.piece().segment().file(),
            Chosen::weight,
            TASK_ROWS);
    List<Task<KeyWitnessWork.Summary>> tasks = new ArrayList<>();
    for (FileShares.Share<Chosen> share : shares) {
      KeyWitnessWork work =
          new KeyWitnessWork(share.items().stream().map(Chosen::witness).toList());
      double rows = share.items().stream().mapToDouble(Chosen::weight).sum();
      tasks.add(new Task<>(work, List.of(), share.worker(), 0, NANOS_PER_ROW * rows));
    }
    List<Stage.Accepted<KeyWitnessWork.Summary>> done =
        flow.submit(name, KeyWitnessWork.Summary.class, tasks).await();
    Set<String> keyed = new HashSet<>();
    for (int task = 0; task < done.size(); task++) {
      boolean[] proved = done.get(task).summary().keyed();
      for (int at = 0; at < proved.length; at++) {
        if (proved[at]) {
          keyed.add(shares.get(task).items().get(at).source);
        }
      }
    }
    return keyed;
  }
}
