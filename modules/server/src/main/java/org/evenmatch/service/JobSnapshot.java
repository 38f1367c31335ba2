package org.evenmatch.service;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileWork;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.batch.BatchesAround;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.batch.PinnedOutline;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.run.CountCompactions;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * A committed job's records. The list of all their files can take megabytes, so for a few ids the
 * leader is asked only for the batches that may hold them.
 */
public final class JobSnapshot {
  static final int FEW_IDS = 8;

  /** Ids that are spread over more batches make each such answer about as dear as the whole. */
  static final int FEW_BATCHES = 32;

  private record Fetched(long compactions, Snapshot snapshot) {}

  private final Metadata metadata;
  private final String pin;
  private volatile @Nullable Fetched whole;
  private volatile boolean overlapping;
  private final Map<Boolean, Snapshot> outlines = new ConcurrentHashMap<>();

  public JobSnapshot(Metadata metadata, String pin) {
    this.metadata = metadata;
    this.pin = pin;
  }

  /** All batches. They are fetched again only after a compaction, which may have moved them. */
  public Snapshot get() {
    long compactions = metadata.query(new CountCompactions());
    Fetched fetched = whole;
    if (fetched == null || fetched.compactions() != compactions) {
      fetched = new Fetched(compactions, metadata.query(new PinnedSnapshot(pin)));
      whole = fetched;
    }
    return fetched.snapshot();
  }

  /** Empty batches that name its fields and, if asked, its sources. */
  public Snapshot outline(boolean withSources) {
    Snapshot outline = outlines.get(withSources);
    if (outline == null) {
      outline = metadata.query(new PinnedOutline(pin, withSources));
      outlines.put(withSources, outline);
    }
    return outline;
  }

  /** Gives the live records among these ids, as {@link RecordLookup#visit} does. */
  boolean visit(
      FileWork.Runner runner,
      List<String> ids,
      Set<String> fields,
      Predicate<RecordChunk> visitor) {
    if (whole != null || overlapping || ids.size() > FEW_IDS) {
      return RecordLookup.visit(runner, get(), ids, fields, visitor);
    }
    List<Snapshot> around = Parallel.map(ids, FEW_IDS, id -> around(List.of(id)));
    return IntStream.range(0, ids.size())
        .allMatch(
            i -> RecordLookup.visit(runner, around.get(i), List.of(ids.get(i)), fields, visitor));
  }

  /** The job's overrides that name one of some records. */
  List<Decision> overrides(String dataset, Set<String> ids) {
    return List.of(metadata.query(new ListOverrides(dataset, pin, ids)));
  }

  /** The batches that decide which of some ids are live. */
  public Snapshot around(List<String> ids) {
    List<IdRange> ranges =
        ids.stream().map(id -> IdRange.of(id.getBytes(StandardCharsets.UTF_8))).toList();
    Snapshot some = metadata.query(new BatchesAround(pin, ranges));
    if (some.batches().size() > FEW_BATCHES * ids.size()) {
      overlapping = true;
    }
    return some;
  }
}
