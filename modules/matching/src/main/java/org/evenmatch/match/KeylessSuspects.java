package org.evenmatch.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.analysis.RecordStatistics;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;

/**
 * Tells from the lists of batches alone which sources, and which batches without one, a later job
 * must read to know whether they have a key.
 */
final class KeylessSuspects {
  private final List<Batch> batches;
  private final AnalysisReport.Keyless before;

  /** The ids of the changed batches, and of those among them that have no source. */
  private final List<IdRange> changed = new ArrayList<>();

  private final List<IdRange> changedUnnamed = new ArrayList<>();

  /** The sources that may have gained their first key or lost their last. */
  private final Set<String> doubtful = new HashSet<>();

  /**
   * For each source, at least so many of its rows are live unless a batch without one ends them.
   */
  private final Map<String, Long> leastLive = new HashMap<>();

  private final List<Batch> unnamed;

  KeylessSuspects(
      Snapshot snapshot,
      AnalysisReport.Keyless before,
      boolean cameKeyed,
      SnapshotChanges changes) {
    this.batches = snapshot.batches();
    this.before = before;
    unnamed = batches.stream().filter(batch -> batch.source() == null).toList();
    changes.appended().batches().forEach(batch -> note(batch, cameKeyed && !batch.removes()));
    changes.before().batches().forEach(batch -> note(batch, false));
    changes.after().batches().forEach(batch -> note(batch, false));
    for (Batch batch : batches) {
      String source = batch.source();
      if (source != null && (!areAllNamed() || changedUnnamed.stream().anyMatch(batch::affects))) {
        doubtful.add(source);
      }
    }
    for (Batch batch : batches) {
      String source = batch.source();
      if (source != null && doubtful.contains(source)) {
        long left = leastLive.getOrDefault(source, 0L) - batch.deletions();
        leastLive.put(source, Math.max(left, batch.rows() - batch.displaced()));
      }
    }
  }

  /** A batch that only puts keyed records in the place of others leaves its source a key. */
  private void note(Batch batch, boolean addsOnlyKeys) {
    String source = batch.source();
    IdRange ids = source != null && batch.replaces() ? IdRange.ofSource(source) : batch.ids();
    if (ids == null) {
      return;
    }
    changed.add(ids);
    if (source == null) {
      changedUnnamed.add(ids);
    } else if (!addsOnlyKeys
        || before.names().contains(KeylessSources.nameOf(source))
        || unnamed.stream().anyMatch(other -> other.overlaps(ids))) {
      doubtful.add(source);
    }
  }

  /** The names of the sources that had no key, and have not changed. */
  List<String> stillKeyless() {
    Set<String> open = doubtful.stream().map(KeylessSources::nameOf).collect(Collectors.toSet());
    return before.names().stream()
        .filter(name -> areAllNamed() && isSource(name) && !open.contains(name))
        .toList();
  }

  /** The positions of the batches to read. */
  BitSet batches(RecordStatistics records) {
    // A batch's name is its position, which may have shifted.
    boolean allUnnamed =
        !areAllNamed() || !before.names().stream().allMatch(KeylessSuspects::isSource);
    long unnamedEntries = unnamed.stream().mapToLong(KeylessSuspects::entries).sum();
    Set<String> sources = new HashSet<>();
    leastLive.forEach(
        (source, live) -> {
          if (Math.max(1, live - unnamedEntries) <= records.keylessBySource().atMostIn(source)) {
            sources.add(source);
          }
        });
    BitSet suspects = new BitSet();
    long later = 0;
    for (int at = batches.size() - 1; at >= 0; at--) {
      Batch batch = batches.get(at);
      String source = batch.source();
      if (source != null) {
        suspects.set(at, sources.contains(source));
      } else if (batch.rows() - batch.displaced() - later <= records.keyless()) {
        suspects.set(at, allUnnamed || changed.stream().anyMatch(batch::overlaps));
      }
      later += batch.replaces() ? Batch.MAX_ROWS : entries(batch);
    }
    return suspects;
  }

  private boolean areAllNamed() {
    return before.count() == before.names().size();
  }

  private static boolean isSource(String name) {
    return name.startsWith(KeylessSources.SOURCE);
  }

  private static long entries(Batch batch) {
    return (long) batch.rows() + batch.deletions();
  }
}
