package org.evenmatch.service.load;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.dump.DumpSigns;
import org.evenmatch.dataset.dump.LackingRecords;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.write.BatchUnion;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileWork;
import org.evenmatch.io.DumpGaps;
import org.evenmatch.io.LoadSink;
import org.evenmatch.io.RoundedIds;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.KnownRecords;
import org.jspecify.annotations.Nullable;

/**
 * Completes a replacing batch with the stored versions of the records that it could not read, and
 * of those that it holds. Such a copy is right only for the state that it was made of, so each try
 * at confirming makes its own.
 */
final class StoredVersions {
  /**
   * What a dump knows of its rejects.
   *
   * @param ids the ids of rejects that it lacks
   * @param flaws only an upload that has waited since format 7 lists its damage here
   * @param enclosedIds see {@link DumpGaps#enclosedIds}
   * @param untitled ids of MARC records without a title, which must replace none that has one
   * @param rounded see {@link RoundedIds#suspects}
   * @param doubled see {@link BatchWriter#doubledIds}
   */
  @JsonIgnoreProperties({"harmless", "usualFlaws"}) // Format 7 stored these.
  record Unread(
      List<String> ids,
      @JsonAlias("idless") @Nullable List<Map<String, Object>> flaws,
      long @Nullable [] enclosedIds,
      @Nullable List<String> untitled,
      @Nullable List<String> rounded,
      @Nullable List<String> doubled) {

    List<String> untitledOf(StagedBatch staged) {
      return Stream.of(staged.untitled(), untitled)
          .filter(Objects::nonNull)
          .flatMap(List::stream)
          .toList();
    }

    DumpSigns signsOf(StagedBatch staged) {
      StagedBatch.DumpFacts facts = staged.dumpFacts();
      return new DumpSigns(
          flaws == null || flaws.isEmpty()
              ? staged.damage()
              : String.valueOf(flaws.getFirst().get("message")),
          id -> enclosedIds != null && Arrays.binarySearch(enclosedIds, id) >= 0,
          facts.unfinished(),
          facts.finished(),
          (facts.whole() || staged.maxShrink() >= 100)
              && !DumpGaps.STATED_UNFINISHED.equals(facts.unfinished()));
    }
  }

  private final Datasets.Storage storage;
  private final FileWork.Runner runner;
  private final Path scratch;
  private final ChunkSlots slots;

  StoredVersions(Datasets.Storage storage, Path scratch, ChunkSlots slots) {
    this.storage = storage;
    this.scratch = scratch;
    this.slots = slots;
    runner = FileWork.Runner.here(storage.files());
  }

  /** Stores what a dump knows of its rejects, if anything, for whichever node confirms it. */
  @Nullable FileRef saveUnread(
      Upload upload, Batch dump, DumpGaps gaps, LoadSink sink, List<String> doubled) {
    List<String> untitled = sink.untitled();
    List<String> rounded = RoundedIds.suspects(sink.doubtedIds());
    List<String> ids = RecordLookup.lacking(runner, dump, gaps.ids());

    long[] enclosed = gaps.enclosedIds();
    if (Stream.of(ids, untitled, rounded, doubled).allMatch(List::isEmpty)
        && enclosed.length == 0) {
      return null;
    }
    byte[] bytes =
        Wire.compress(
            new Unread(
                ids,
                null,
                enclosed.length == 0 ? null : enclosed,
                untitled,
                rounded.isEmpty() ? null : rounded,
                doubled.isEmpty() ? null : doubled));
    return storage.sink(upload.id()).save(bytes, bytes.length);
  }

  Unread unread(StagedBatch staged) {
    FileRef file = staged.unread();
    return file == null
        ? new Unread(List.of(), null, null, null, null, null)
        : Wire.decode(storage.files().read(file), Unread.class);
  }

  /** The staged batch, with those of the ids' records that are live {@code before}. */
  Batch complete(StagedBatch staged, List<String> ids, @Nullable Snapshot before) {
    Batch dump = staged.batch();
    if (ids.isEmpty()) {
      return dump;
    }
    FileSink sink = storage.sink(staged.upload().id());
    try (BatchWriter writer = new BatchWriter(sink, scratch, slots)) {
      if (!copy(ids, Objects.requireNonNull(before), writer)) {
        return dump;
      }
      Batch versions = writer.finish(dump.source(), false);
      Stream<Batch> origins =
          Stream.concat(Stream.of(dump), RecordLookup.holders(runner, before, ids));
      return BatchUnion.of(dump, versions, storage.files(), sink)
          .withMarcReader(Batch.oldestReader(origins));
    }
  }

  /** The counted dump, with the lacking records that stay. */
  Batch hold(Upload upload, LackingRecords lacking, LackingRecords.Verdict verdict) {
    FileSink sink = storage.sink(upload.id());
    try (BatchWriter writer = new BatchWriter(sink, scratch, slots)) {
      return lacking.hold(verdict, writer, sink, scratch, System.currentTimeMillis());
    } catch (Failure failure) {
      throw explained("the records that the dump lacks cannot be held", failure);
    }
  }

  /** Returns whether any of the ids is live. */
  private boolean copy(List<String> ids, Snapshot from, BatchWriter writer) {
    boolean[] found = {false};
    Set<String> everything = new HashSet<>(from.fields());
    everything.addAll(List.of(FieldNames.ORIGINAL, KnownRecords.DIGESTS));
    try {
      RecordLookup.visit(
          runner,
          from,
          ids,
          everything,
          record -> {
            writer.accept(record);
            found[0] = true;
            return true;
          });
    } catch (Failure failure) {
      throw explained("the rejected records cannot keep their stored versions", failure);
    }
    return found[0];
  }

  private static Failure explained(String what, Failure failure) {
    return failure.kind() != Failure.Kind.DAMAGED
        ? failure
        : new Failure(
            failure.kind(),
            what
                + ", as "
                + failure.getMessage()
                + "; to do without them, first empty the source with --replace --max-shrink 100"
                + " and a CSV file that has only the header 'id'",
            failure);
  }
}
