package org.evenmatch.catalogue.search;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.TableShape;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileWork;
import org.jspecify.annotations.Nullable;

/**
 * A publication, opened for searching.
 *
 * <p>Only a run can list a snapshot's dead rows, and compactions move its segments. So a search
 * looks at all stored rows, and then asks the batches' indexes which of its finds are live.
 */
public record PublishedRecords(
    PublishedBatches batches,
    PublishedEntities entities,
    Supplier<PublishedRules> lazyRules,
    FileWork.Runner holders) {
  /** What the answers that are fetched at once should take, going by those before them. */
  private static final long BYTES_AT_ONCE = 8 << 20;

  /** An answer may be a whole segment. */
  private static final int MOST_AT_ONCE = 16;

  private static final int FIRST_AT_ONCE = 4;

  /** Reading them takes a parse and perhaps a file, which a look-up by id can spare. */
  public PublishedRules rules() {
    return lazyRules.get();
  }

  public Snapshot snapshot() {
    return batches.all();
  }

  /**
   * Its fields, given those of its batches. After a revert, these may lie over the batches of a
   * later publication, with other fields.
   */
  public List<String> fields(Set<String> stored) {
    TableShape shape = entities.shape();
    return shape == null ? List.copyOf(stored) : TableShape.inOrder(stored, shape.lists().keySet());
  }

  /** Each segment once, in the order of the batches. */
  List<Segment> segments() {
    Map<String, Segment> byName = new LinkedHashMap<>();
    for (Batch batch : snapshot().batches()) {
      batch.segments().forEach(segment -> byName.putIfAbsent(RowReader.nameOf(segment), segment));
    }
    return List.copyOf(byName.values());
  }

  /** Gives the answers in order, for as long as the visitor says yes. */
  void visit(List<? extends SegmentSearch> searches, BiPredicate<Segment, FoundRows> visitor) {
    int atOnce = FIRST_AT_ONCE;
    for (int next = 0; next < searches.size(); ) {
      List<FoundRows> answers =
          Parallel.map(
              searches.subList(next, Math.min(searches.size(), next + atOnce)),
              atOnce,
              holders::run);
      long largest = 1;
      for (FoundRows answer : answers) {
        if (!visitor.test(searches.get(next++).segment(), answer)) {
          return;
        }
        largest = Math.max(largest, answer.bytes());
      }
      atOnce = Math.clamp(BYTES_AT_ONCE / largest, 1, MOST_AT_ONCE);
    }
  }

  /** Tells whether a segment's row is the live version of one of these ids. */
  BiPredicate<Segment, Integer> liveAmong(List<String> ids) {
    Map<String, IntSet> live = RecordLookup.liveRows(holders, snapshot(), ids);
    return (segment, row) ->
        live.getOrDefault(RowReader.nameOf(segment), IntSet.of()).contains(row.intValue());
  }

  public String entityOf(String id) {
    return required(id, entities.entityOf(id).orElse(null));
  }

  /** The entity that was found for a live record, which must have one. */
  public static String required(String id, @Nullable LastingId entity) {
    if (entity == null) {
      throw new Failure(Failure.Kind.INTERNAL, "the published record " + id + " has no entity");
    }
    return entity.toString();
  }
}
