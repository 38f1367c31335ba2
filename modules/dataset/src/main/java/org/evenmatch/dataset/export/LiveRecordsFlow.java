package org.evenmatch.dataset.export;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.DeadRowResolver;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * Settles a snapshot, and commits its {@link LiveRecords}.
 *
 * @param source the one whose records are wanted, or null for all
 * @param held whether only the held records are
 */
public record LiveRecordsFlow(
    Snapshot snapshot, @Nullable String source, Survey survey, boolean held) implements Flow {

  /** What must be known of all records before the first is written. */
  public enum Survey {
    NOTHING,
    /** The fields in which a record has several values. */
    LISTS,
    /** The sources with a record that has no original. */
    ORIGINALS
  }

  private static final double NANOS_PER_ROW = 1000;

  @Override
  public Commit run(FlowContext flow) {
    Snapshot chosen = source == null ? snapshot : snapshot.ofSource(source);
    List<List<SnapshotPart.Piece>> byBatch =
        held ? heldPieces(flow, chosen) : DeadRowResolver.byBatch(flow, chosen);
    List<SnapshotPart.Piece> pieces = byBatch.stream().flatMap(List::stream).toList();
    LiveRecords.Head head =
        new LiveRecords.Head(
            source,
            source == null || !chosen.batches().isEmpty(),
            List.copyOf(chosen.fields()),
            survey == Survey.LISTS ? surveyed(flow, pieces) : Set.of(),
            survey == Survey.ORIGINALS ? lackingOriginals(flow, chosen, byBatch) : List.of());
    LiveRecords records = LiveRecords.write(head, parts(pieces), flow.sink());
    // The rows that a dump omits are in a file of its batch, which the snapshot keeps.
    Set<String> ofBatches = new HashSet<>();
    chosen.batches().forEach(batch -> batch.files().forEach(file -> ofBatches.add(file.name())));
    Stream<FileRef> dead =
        pieces.stream()
            .flatMap(piece -> Stream.ofNullable(piece.dead()))
            .map(DeadRows::file)
            .filter(file -> !ofBatches.contains(file.name()));
    return new Commit(records, Stream.concat(Stream.of(records.file()), dead.distinct()).toList());
  }

  /** By batch, the pieces with held records. Sources that have none are not settled. */
  private static List<List<SnapshotPart.Piece>> heldPieces(FlowContext flow, Snapshot chosen) {
    Set<@Nullable String> sources = new HashSet<>();
    chosen.batches().stream()
        .filter(batch -> batch.hold() != null)
        .forEach(batch -> sources.add(batch.source()));
    Predicate<Batch> matters =
        batch -> sources.contains(batch.source()) || (batch.source() == null && !sources.isEmpty());
    Iterator<List<SnapshotPart.Piece>> live =
        DeadRowResolver.byBatch(
                flow, new Snapshot(chosen.batches().stream().filter(matters).toList()))
            .iterator();
    List<List<SnapshotPart.Piece>> byBatch = new ArrayList<>();
    for (Batch batch : chosen.batches()) {
      Set<Segment> segments = Set.copyOf(batch.heldSegments());
      byBatch.add(
          matters.test(batch)
              ? live.next().stream().filter(piece -> segments.contains(piece.segment())).toList()
              : List.of());
    }
    return byBatch;
  }

  /** Only a segment whose description leaves the question open is read. */
  private List<String> lackingOriginals(
      FlowContext flow, Snapshot chosen, List<List<SnapshotPart.Piece>> byBatch) {
    Set<String> sources = new TreeSet<>();
    List<SnapshotPart.Piece> open = new ArrayList<>();
    for (int batch = 0; batch < byBatch.size(); batch++) {
      String own = chosen.batches().get(batch).source();
      for (SnapshotPart.Piece piece : byBatch.get(batch)) {
        if (own == null ? source == null : piece.segment().originals() == null) {
          sources.add(Objects.requireNonNullElse(own, ""));
        } else if (!piece.segment().hasOriginals()) {
          open.add(piece);
        }
      }
    }
    sources.addAll(surveyed(flow, open));
    return List.copyOf(sources);
  }

  private Set<String> surveyed(FlowContext flow, List<SnapshotPart.Piece> pieces) {
    Placement placement =
        new Placement(flow.workers(), pieces.stream().mapToLong(SnapshotPart.Piece::rows).sum());
    List<Task<SurveyRecords.Names>> tasks = new ArrayList<>();
    for (SnapshotPart part : parts(pieces)) {
      String worker =
          placement.assign(part.pieces().getFirst().segment().file().holders(), part.rows()).id();
      tasks.add(
          new Task<>(
              new SurveyRecords(part, source, survey),
              List.of(),
              worker,
              0,
              part.rows() * NANOS_PER_ROW));
    }
    Set<String> names = new TreeSet<>();
    flow.submit("survey", SurveyRecords.Names.class, tasks)
        .await()
        .forEach(task -> names.addAll(task.summary().names()));
    return names;
  }

  private static List<SnapshotPart> parts(List<SnapshotPart.Piece> pieces) {
    ToLongFunction<SnapshotPart.Piece> bytes =
        piece -> (long) piece.segment().part().size() + piece.rows();
    return IndexedEntries.cut(pieces, bytes).stream().map(SnapshotPart::new).toList();
  }
}
