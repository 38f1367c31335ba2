package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.segment.Part;
import org.jspecify.annotations.Nullable;

/**
 * Two snapshots, cut by ranges of ids. Where both have the same batches in a range, they have the
 * same records there, which takes no file to tell.
 *
 * @param shared the batches of those ranges
 * @param before the earlier snapshot's other batches
 * @param after the later snapshot's other batches
 */
record ChangedBatches(Snapshot shared, Snapshot before, Snapshot after) {
  private record Reach(int batch, IdRange ids) {}

  static ChangedBatches of(Snapshot before, Snapshot after) {
    List<Batch> all = Stream.concat(before.batches().stream(), after.batches().stream()).toList();
    int firstAfter = before.batches().size();
    BitSet changed = new BitSet();
    for (List<Integer> group : groups(all)) {
      if (!isAlike(group.stream().sorted().toList(), all, firstAfter)) {
        group.forEach(changed::set);
      }
    }
    return new ChangedBatches(
        some(all, i -> i >= firstAfter && !changed.get(i)),
        some(all, i -> i < firstAfter && changed.get(i)),
        some(all, i -> i >= firstAfter && changed.get(i)));
  }

  /** The same changes, of which as many as possible count as appended. Shared batches go. */
  static SnapshotChanges narrow(SnapshotChanges changes) {
    List<Batch> all =
        Stream.concat(changes.before().batches().stream(), changes.after().batches().stream())
            .toList();
    int firstAfter = changes.before().batches().size();
    BitSet rewritten = new BitSet();
    BitSet appended = new BitSet();
    for (List<Integer> unsorted : groups(all)) {
      List<Integer> group = unsorted.stream().sorted().toList();
      int shared = 2 * (int) group.stream().filter(batch -> batch < firstAfter).count();
      if (shared <= group.size()
          && isAlike(group.subList(0, shared), all, firstAfter)
          && group.stream().skip(shared).noneMatch(batch -> all.get(batch).replaces())) {
        group.stream().skip(shared).forEach(appended::set);
      } else {
        group.forEach(rewritten::set);
      }
    }
    return new SnapshotChanges(
        new Snapshot(
            Stream.concat(
                    changes.appended().batches().stream(),
                    some(all, appended::get).batches().stream())
                .toList()),
        some(all, i -> i < firstAfter && rewritten.get(i)),
        some(all, i -> i >= firstAfter && rewritten.get(i)),
        changes.gained());
  }

  /** Groups that share no id, each in the batches' order. Empty batches are in none. */
  static List<List<Batch>> byRange(List<Batch> batches) {
    return groups(batches).stream()
        .map(group -> group.stream().sorted().map(batches::get).toList())
        .toList();
  }

  /** The same for two snapshots together. */
  static List<RewrittenRange> byRange(Snapshot before, Snapshot after) {
    List<Batch> all = Stream.concat(before.batches().stream(), after.batches().stream()).toList();
    int firstAfter = before.batches().size();
    return groups(all).stream()
        .map(
            group ->
                new RewrittenRange(
                    group.stream().sorted().filter(i -> i < firstAfter).map(all::get).toList(),
                    group.stream().sorted().filter(i -> i >= firstAfter).map(all::get).toList()))
        .toList();
  }

  private static List<List<Integer>> groups(List<Batch> all) {
    List<Reach> reaches = new ArrayList<>();
    for (int batch = 0; batch < all.size(); batch++) {
      IdRange ids = reach(all.get(batch));
      if (ids != null) {
        reaches.add(new Reach(batch, ids));
      }
    }
    reaches.sort(Comparator.comparing(reach -> reach.ids().first(), Arrays::compareUnsigned));
    List<List<Integer>> groups = new ArrayList<>();
    IdRange span = null;
    for (Reach reach : reaches) {
      if (span == null || !span.overlaps(reach.ids())) {
        groups.add(new ArrayList<>());
        span = reach.ids();
      }
      span = span.span(reach.ids());
      groups.getLast().add(reach.batch());
    }
    return groups;
  }

  /** The ids whose records the batch may add or end. */
  static @Nullable IdRange reach(Batch batch) {
    String source = batch.source();
    return source != null && batch.replaces() ? IdRange.ofSource(source) : batch.ids();
  }

  private static boolean isAlike(List<Integer> group, List<Batch> all, int firstAfter) {
    int half = (int) group.stream().filter(batch -> batch < firstAfter).count();
    return 2 * half == group.size()
        && IntStream.range(0, half)
            .allMatch(i -> areAlike(all.get(group.get(i)), all.get(group.get(half + i))));
  }

  private static boolean areAlike(Batch one, Batch other) {
    return one.equals(other) || Arrays.equals(content(one), content(other));
  }

  private static byte[] content(Batch batch) {
    return Wire.encode(batch.withParts(Part::bare));
  }

  private static Snapshot some(List<Batch> all, IntPredicate wanted) {
    return new Snapshot(IntStream.range(0, all.size()).filter(wanted).mapToObj(all::get).toList());
  }
}
