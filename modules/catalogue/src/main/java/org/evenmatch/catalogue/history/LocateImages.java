package org.evenmatch.catalogue.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.read.SegmentRows;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.table.HashSpan;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Finds the records of an edition that the next one has rewritten, so that a {@link
 * SendPublication} carries only their segments. For each it returns its batch and its row.
 *
 * @param indexes see {@link RecordLookup#indexesOf}
 */
record LocateImages(Snapshot indexes, List<String> ids) implements Work<LocateImages.Places> {
  private static final double NANOS_PER_ID = 500_000;

  record Places(int[] found) implements Packed {}

  /** The records that one publication's changes rewrite, and the batches that may hold them. */
  record Wanted(Snapshot records, List<String> ids) {
    static Wanted of(FileSource files, PublishedChanges.Step changes, Snapshot records) {
      return new Wanted(
          records,
          changes.read(files, HashSpan.ALL, SendPublication.READ_BYTES).stream()
              .map(RecordChange::of)
              .filter(
                  change ->
                      change.before() != null
                          && (change.content() != null || change.after() == null))
              .map(change -> change.id().toString())
              .toList());
    }
  }

  /** Runs one stage, and gives the records of each of the wanted. */
  static List<List<StoredImages>> run(FlowContext flow, String name, List<Wanted> all) {
    List<Wanted> some = all.stream().filter(each -> !each.ids.isEmpty()).toList();
    if (some.isEmpty()) {
      return Collections.nCopies(all.size(), List.of());
    }
    flow.expect(NANOS_PER_ID * some.stream().mapToLong(each -> each.ids.size()).sum());
    Placement placement = new Placement(flow.workers(), some.size());
    List<Task<Places>> tasks = new ArrayList<>();
    for (Wanted each : some) {
      LocateImages work =
          new LocateImages(RecordLookup.indexesOf(each.records, each.ids), each.ids);
      tasks.add(
          new Task<>(
              work,
              List.of(),
              placement.assign(List.of(), 1).id(),
              0,
              NANOS_PER_ID * each.ids.size()));
    }
    Iterator<Stage.Accepted<Places>> found =
        flow.submit(name, Places.class, tasks).await().iterator();
    List<List<StoredImages>> stored = new ArrayList<>();
    for (Wanted each : all) {
      stored.add(
          each.ids.isEmpty() ? List.of() : stored(each.records, found.next().summary().found));
    }
    return stored;
  }

  private static List<StoredImages> stored(Snapshot records, int[] places) {
    Map<Integer, IntArrayList> byBatch = new TreeMap<>();
    for (int at = 0; at < places.length; at += 2) {
      byBatch.computeIfAbsent(places[at], _ -> new IntArrayList()).add(places[at + 1]);
    }
    List<StoredImages> stored = new ArrayList<>();
    byBatch.forEach(
        (number, rows) -> {
          Batch batch = records.batches().get(number);
          SegmentRows.of(batch, rows.intStream())
              .forEach(
                  some -> stored.add(new StoredImages(some, batch.source(), batch.marcReader())));
        });
    return stored;
  }

  @Override
  public Places run(TaskContext context) {
    Map<String, RecordLookup.Place> places =
        RecordLookup.places(FileWork.Runner.of(context.files()), indexes, ids);
    if (places.size() < ids.size()) {
      throw new Failure(Failure.Kind.INTERNAL, "a published record is not in its snapshot");
    }
    return new Places(
        ids.stream()
            .map(places::get)
            .flatMapToInt(place -> IntStream.of(place.batch(), place.row()))
            .toArray());
  }
}
