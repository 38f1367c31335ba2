package org.evenmatch.service.load;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.BatchCommitter.Counted;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.HeldCount;
import org.evenmatch.metadata.batch.CurrentBatches;
import org.jspecify.annotations.Nullable;

/**
 * Checks and counts the small loads of one source, each on top of those before it. It remembers the
 * ids of recent small batches, so a load reads only the few indexes that may have its own.
 */
final class GroupCounter {
  private static final long REMEMBERED_BYTES =
      Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** A load, and the position at which it began. */
  record Arrival(SmallLoad load, long began) {}

  /**
   * A source as the leader's state has it.
   *
   * @param counts its batches are left out
   * @param untouched whether no change overtakes a load without a position
   * @param onlyGrew whether no change that may have removed records does
   */
  record Source(
      CurrentBatches.Answer counts,
      List<BatchList.Entry> entries,
      boolean untouched,
      boolean onlyGrew) {
    static Source of(ClusterState state, SmallLoad load) {
      return new Source(
          new CurrentBatches(load.dataset(), load.source(), null, -1).read(state),
          state.datasets().batches(load.dataset()).currentOf(load.source()),
          !state.datasets().overtaken(load.dataset(), load.source(), 0),
          !state.datasets().overtakenByRemoval(load.dataset(), load.source(), 0));
    }
  }

  private final Leadership leadership;
  private final FileSource files;
  private final Function<FileSource, BatchConfirmer> confirmers;

  /** The {@link SmallLoad#hashes} of batches, by their uploads. */
  private final Cache<String, long[]> recent =
      Caffeine.newBuilder()
          .maximumWeight(REMEMBERED_BYTES)
          .weigher((String _, long[] hashes) -> 128 + Long.BYTES * hashes.length)
          .executor(Runnable::run)
          .build();

  /** The function makes a confirmer that reads through a source. */
  GroupCounter(
      Leadership leadership, FileSource files, Function<FileSource, BatchConfirmer> confirmers) {
    this.leadership = leadership;
    this.files = files;
    this.confirmers = confirmers;
  }

  void remember(SmallLoad saved) {
    recent.put(saved.id(), saved.hashes());
  }

  /** Counts loads until the time is up, and at least one. Null stands for one to load alone. */
  List<@Nullable Counted> count(Source source, List<Arrival> arrivals, BooleanSupplier timeIsUp) {
    Map<String, byte[]> packs = new HashMap<>();
    arrivals.forEach(each -> packs.put(each.load().id(), each.load().pack()));
    BatchConfirmer confirmer =
        confirmers.apply((file, at, length) -> read(packs, file, at, length));
    List<Batch> batches = new ArrayList<>();
    List<long @Nullable []> hashes = new ArrayList<>();
    for (BatchList.Entry entry : source.entries()) {
      batches.add(entry.batch());
      hashes.add(recent.getIfPresent(entry.upload()));
    }
    List<@Nullable Counted> counted = new ArrayList<>();
    CurrentBatches.Answer before = source.counts();
    boolean untouched = source.untouched();
    boolean onlyGrew = source.onlyGrew();
    for (Arrival arrival : arrivals) {
      if (!counted.isEmpty() && timeIsUp.getAsBoolean()) {
        break;
      }
      SmallLoad load = arrival.load();
      Counted count;
      try {
        count =
            confirmer.countSmall(
                load, arrival.began(), before.with(meeting(load, batches, hashes)));
      } catch (Failure _) {
        count = null;
      }
      boolean grows = onlyGrew && !load.staged().batch().removes();
      if (count == null || (load.implied() && !untouched && !(grows && onlyAdds(count.info())))) {
        counted.add(null);
        continue;
      }
      untouched = false;
      onlyGrew = grows;
      counted.add(count);
      before = after(before, count.info());
      batches.add(load.staged().batch());
      hashes.add(load.hashes());
    }
    return counted;
  }

  private static boolean onlyAdds(BatchInfo info) {
    BatchEffect effect = info.effect();
    return effect != null && effect.replaced() == 0;
  }

  /** No position has this state yet, so nothing that the log knows can complete its counts. */
  private static CurrentBatches.Answer after(CurrentBatches.Answer before, BatchInfo info) {
    HeldCount held = before.held();
    return new CurrentBatches.Answer(
        Long.MIN_VALUE,
        before.changedAt(),
        true,
        true,
        info.live(),
        null,
        held == null || Objects.equals(info.held(), 0L)
            ? null
            : new HeldCount(held.hold(), info.held()),
        false,
        before.binaryIds());
  }

  /** The batches that may add or end one of a load's ids. */
  private static Snapshot meeting(
      SmallLoad load, List<Batch> batches, List<long @Nullable []> hashes) {

    List<Batch> meeting = new ArrayList<>();
    for (int i = 0; i < batches.size(); i++) {
      long[] known = hashes.get(i);
      if ((known == null || intersect(known, load.hashes()))
          && load.ids().stream().anyMatch(batches.get(i)::affects)) {
        meeting.add(batches.get(i));
      }
    }
    return new Snapshot(meeting);
  }

  private static boolean intersect(long[] sorted, long[] others) {
    for (long hash : others) {
      if (Arrays.binarySearch(sorted, hash) >= 0) {
        return true;
      }
    }
    return false;
  }

  private byte[] read(Map<String, byte[]> packs, FileRef file, int offset, int length) {
    byte[] pack = packs.get(file.name());
    if (pack != null) {
      return Arrays.copyOfRange(pack, offset, offset + length);
    }
    FileRef located = leadership.read(state -> state.files().find(file.name())).orElse(file);
    return files.readShared(located, offset, length);
  }
}
