package org.evenmatch.match;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.EntryWork;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.PartnerWork;
import org.evenmatch.analysis.ProbeWork;
import org.evenmatch.analysis.Probes;
import org.evenmatch.analysis.Tally;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.dataset.SnapshotParts;
import org.evenmatch.job.JobSpec;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/**
 * The stages that send a snapshot's records to their blocks. That is one stage, unless records have
 * many keys. Then the keys go first, and the answers tell which entries are needed.
 *
 * @param stages all of them; the last wrote the entries
 * @param probeBytes an estimate of the two earlier exchanges
 * @param small the blocks of 2 to {@link SizeClass#SMALL} records, if the entries leave members out
 */
record Sending(
    List<Stage<?>> stages,
    List<KeyWork.Summary> sent,
    int buckets,
    long probeBytes,
    Optional<Tally> small) {
  private static final double NANOS_A_RECORD = 1000;
  private static final double NANOS_A_WIDE_RECORD = 8000;
  private static final int KEY_BYTES_A_RECORD = 24;

  /** For sizing buckets before any key is known: a probe or an answer, and the keys of a record. */
  private static final int PROBE_BYTES = 32;

  private static final int KEYS_A_RECORD = 50;

  static Sending run(
      FlowContext flow,
      JobSpec job,
      Snapshot snapshot,
      List<SnapshotParts.Placed> parts,
      Sharding sharding) {
    long bytes = snapshot.rawBytes(job.loadedFields()) + snapshot.rows() * KEY_BYTES_A_RECORD;
    int buckets = sharding.buckets(bytes * job.blocking().size());
    Stage<KeyWork.Summary> keys =
        flow.submit(
            "keys",
            KeyWork.Summary.class,
            tasks(parts, NANOS_A_RECORD, (part, _) -> new KeyWork(part, buckets), _ -> List.of()));
    List<KeyWork.Summary> sent = summaries(keys);
    if (sent.stream().noneMatch(KeyWork.Summary::gaveUp)) {
      return new Sending(List.of(keys), sent, buckets, 0, Optional.empty());
    }
    flow.release(keys);
    return keysFirst(flow, parts, sharding);
  }

  Stage<?> entries() {
    return stages.getLast();
  }

  long bytes() {
    return sent.stream().mapToLong(KeyWork.Summary::bytes).sum();
  }

  private static Sending keysFirst(
      FlowContext flow, List<SnapshotParts.Placed> parts, Sharding sharding) {
    IntSummaryStatistics rows =
        parts.stream().mapToInt(placed -> placed.part().rows()).summaryStatistics();
    int buckets = sharding.buckets(rows.getSum() * KEYS_A_RECORD * PROBE_BYTES);
    Probes probes = Probes.of(parts.size(), rows.getMax(), buckets);
    Stage<Probes.Sum> probeStage =
        flow.submit(
            "probes",
            Probes.Sum.class,
            tasks(
                parts,
                NANOS_A_WIDE_RECORD,
                (part, number) -> new ProbeWork(part, number, buckets, probes),
                _ -> List.of()));
    Probes.Sum asked = summaries(probeStage).stream().reduce(Probes.Sum.ZERO, Probes.Sum::plus);

    Stage<PartnerWork.Summary> partnerStage =
        flow.submit(
            "partners",
            PartnerWork.Summary.class,
            sharding.tasks(
                flow,
                probeStage,
                buckets,
                asked.count() * PROBE_BYTES,
                (first, end) -> new PartnerWork(first, end, sharding.groupBytes(), probes)));
    List<PartnerWork.Summary> answered = summaries(partnerStage);

    List<FlowContext.Route> routes = flow.exchange(partnerStage, parts.size(), probes.each());
    Stage<EntryWork.Summary> entryStage =
        flow.submit(
            "entries",
            EntryWork.Summary.class,
            tasks(
                parts,
                NANOS_A_WIDE_RECORD,
                (part, number) -> new EntryWork(part, number, buckets, probes),
                number -> List.of(routes.get(number).input())));
    List<EntryWork.Summary> sent = summaries(entryStage);
    Coverage.requireEqual(
        "probes",
        asked,
        Stream.concat(
                answered.stream().map(PartnerWork.Summary::alone),
                sent.stream().map(EntryWork.Summary::answers))
            .reduce(Probes.Sum.ZERO, Probes.Sum::plus));
    return new Sending(
        List.of(probeStage, partnerStage, entryStage),
        sent.stream().map(EntryWork.Summary::sent).toList(),
        buckets,
        2 * asked.count() * PROBE_BYTES,
        Optional.of(Tally.sum(answered.stream().map(PartnerWork.Summary::small))));
  }

  /** A task for each part, on the worker that should read it. */
  private static <S> List<Task<S>> tasks(
      List<SnapshotParts.Placed> parts,
      double nanosARecord,
      BiFunction<SnapshotPart, Integer, Work<S>> work,
      IntFunction<List<Input>> inputs) {
    return IntStream.range(0, parts.size())
        .mapToObj(
            number -> {
              SnapshotPart part = parts.get(number).part();
              return new Task<>(
                  work.apply(part, number),
                  inputs.apply(number),
                  parts.get(number).worker(),
                  0,
                  part.rows() * nanosARecord);
            })
        .toList();
  }

  private static <S> List<S> summaries(Stage<S> stage) {
    return stage.await().stream().map(Stage.Accepted::summary).toList();
  }
}
