package org.evenmatch.entity.component;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/** The result files that one task scans, on a worker that holds them. */
public record ResultShare(List<MaskedFile> files, String worker, double cost) {
  /** A byte of a result file costs about as much to scan as this many pairs. */
  private static final int PAIRS_PER_BYTE = 8;

  /** A task that holds the id of every record in its files gets only a few MiB of them. */
  public static final int PAIRS_PER_HELD_BYTE = 256;

  private static final long LEAST_PAIRS = 4_000_000;
  private static final long MOST_PAIRS = 1_000_000_000;

  /** Each task costs the leader and every home time, so tasks grow with the cluster. */
  private static final long LEAST_PAIRS_PER_THREAD = 500_000;

  /** Shares out the files that have a pair with at least this score, under a decision's name. */
  public static List<ResultShare> plan(
      FlowContext flow, String name, Manifest manifest, double minScore) {
    return plan(flow, name, manifest, minScore, PAIRS_PER_BYTE);
  }

  public static List<ResultShare> plan(
      FlowContext flow, String name, Manifest manifest, double minScore, int pairsPerByte) {
    return plan(flow, name, manifest.partsReaching(minScore), pairsPerByte);
  }

  public static List<ResultShare> plan(FlowContext flow, String name, List<MaskedFile> parts) {
    return plan(flow, name, parts, PAIRS_PER_BYTE);
  }

  private static List<ResultShare> plan(
      FlowContext flow, String name, List<MaskedFile> parts, int pairsPerByte) {
    ToLongFunction<MaskedFile> weight =
        part -> part.pairs() + (long) pairsPerByte * part.file().size();

    long least =
        Math.clamp(
            LEAST_PAIRS_PER_THREAD * Placement.threads(flow.workers()), LEAST_PAIRS, MOST_PAIRS);
    return FileShares.plan(
            flow, name, parts, MaskedFile::file, weight, new FileShares.Limits(least, MOST_PAIRS))
        .stream()
        .map(
            share ->
                new ResultShare(
                    share.items(), share.worker(), share.items().stream().mapToLong(weight).sum()))
        .toList();
  }

  /** The same shares of whole parts, with only the files to read for at least this score. */
  public static List<ResultShare> narrow(
      List<ResultShare> shares, Manifest manifest, double minScore) {
    Map<String, MaskedFile> sources = new HashMap<>();
    for (int part = 0; part < manifest.parts().size(); part++) {
      if (manifest.reaches(part, minScore)) {
        MaskedFile source = manifest.source(part, minScore);
        sources.put(manifest.parts().get(part).file().name(), source);
      }
    }
    return shares.stream()
        .map(
            share ->
                new ResultShare(
                    share.files().stream()
                        .map(whole -> sources.get(whole.file().name()))
                        .filter(Objects::nonNull)
                        .toList(),
                    share.worker(),
                    share.cost()))
        .toList();
  }

  public <S> Task<S> task(Work<S> work, List<Input> inputs) {
    return new Task<>(work, inputs, worker, 0, cost);
  }
}
