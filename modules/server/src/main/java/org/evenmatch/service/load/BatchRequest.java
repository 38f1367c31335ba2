package org.evenmatch.service.load;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.DumpNote;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.FirstIds;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.io.DumpGaps;
import org.evenmatch.io.LoadSink;
import org.evenmatch.io.RenamingTables;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.ProgressTable;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.service.RequestFingerprint;
import org.jspecify.annotations.Nullable;

/**
 * A load or a deletion, as a client asked for it.
 *
 * @param replacement not null for a dump
 * @param deleted not null for a deletion
 * @param renamed if not null, its next file is a table of old and new ids, and comes before the
 *     input
 * @param step what the batch does to the progress of its source
 */
record BatchRequest(
    RequestFingerprint asked,
    ReadOptions options,
    @Nullable Replacement replacement,
    @Nullable FirstIds deleted,
    @Nullable Consumer<Reject> rejects,
    @Nullable Iterator<Datasets.File> renamed,
    Input input,
    ProgressTable.@Nullable Step step) {
  /**
   * A refusal of the input. It may rest on the stored records or on this node's memory, so another
   * attempt may not meet it. The fingerprint has what was read until then.
   */
  static final class Refused extends RuntimeException {
    final Failure failure;
    final transient Fingerprint fingerprint;

    Refused(Failure failure, Fingerprint fingerprint) {
      super(failure);
      this.failure = failure;
      this.fingerprint = fingerprint;
    }

    static RuntimeException of(Failure failure, Fingerprint fingerprint) {
      return failure.kind() == Failure.Kind.BAD_INPUT ? new Refused(failure, fingerprint) : failure;
    }
  }

  interface Input {
    void read(LoadSink sink, Fingerprint fingerprint) throws IOException;
  }

  static BatchRequest load(
      RequestFingerprint asked,
      ReadOptions options,
      @Nullable Replacement replacement,
      Iterator<Datasets.File> files,
      @Nullable Consumer<Reject> rejects,
      Path scratch) {
    NameRules.checkDecoded(options.source());
    if (replacement != null && options.source() == null) {
      throw Failure.badInput("--replace needs --source, to say whose records it replaces");
    }
    Input input =
        (sink, fingerprint) -> {
          if (replacement != null && !files.hasNext()) {
            throw Failure.badInput(
                "the request has no file, so --replace would remove all records");
          }
          while (files.hasNext()) {
            Datasets.File file = files.next();
            sink.open(file.name());
            InputStream bytes = fingerprint.adding(file);
            RecordFiles.read(file.name(), bytes, file.footer(), options, scratch, sink);
          }
        };
    return new BatchRequest(asked, options, replacement, null, rejects, null, input, null);
  }

  BatchRequest afterTableIn(Iterator<Datasets.File> files) {
    return new BatchRequest(asked, options, replacement, deleted, rejects, files, input, step);
  }

  BatchRequest taking(ProgressTable.@Nullable Step next) {
    return new BatchRequest(asked, options, replacement, deleted, rejects, renamed, input, next);
  }

  UploadMeter.Kind kind() {
    if (deleted != null) {
      return UploadMeter.Kind.DELETION;
    }
    return replacement == null ? UploadMeter.Kind.LOAD : UploadMeter.Kind.DUMP;
  }

  /** Reads the input and keeps nothing, for its rejects and its fingerprint. */
  Fingerprint readAgain(@Nullable String storedTitles, MemoryBudget budget, Path scratch)
      throws IOException {
    Fingerprint fingerprint = new Fingerprint(asked, options, replacement);
    // The stored records answer as they did the first time, whatever is stored by now.
    BitSet answers =
        storedTitles == null ? new BitSet() : BitSet.valueOf(HexFormat.of().parseHex(storedTitles));
    AtomicInteger asked = new AtomicInteger();
    Predicate<String> titles = _ -> answers.get(asked.getAndIncrement());
    var _ = readTable(fingerprint, (_, length) -> new FileRef("", length, List.of()));
    try (LoadSink sink = new LoadSink(_ -> {}, null, rejects, null, titles, budget, scratch)) {
      input.read(sink, fingerprint);
    } catch (Failure failure) {
      throw Refused.of(failure, fingerprint);
    }
    return fingerprint;
  }

  private @Nullable Renaming readTable(Fingerprint fingerprint, FileSink sink) throws IOException {
    if (renamed == null) {
      return null;
    }
    if (!renamed.hasNext()) {
      throw Failure.badInput("the request has no file, so no table of renamed records");
    }
    Datasets.File file = renamed.next();
    InputStream bytes = fingerprint.addingTable(file);
    try {
      Renaming table = RenamingTables.read(file.name(), bytes, options.source(), sink);
      bytes.transferTo(OutputStream.nullOutputStream());
      return table;
    } catch (Failure failure) {
      throw Refused.of(failure, fingerprint);
    }
  }

  /** Reads the input into a batch. */
  StagedBatch write(
      Upload upload,
      FileSink files,
      BatchWriter writer,
      @Nullable PieceReaders readers,
      StoredVersions stored,
      Predicate<String> hasStoredTitle,
      MemoryBudget budget,
      Path scratch)
      throws IOException {
    Fingerprint fingerprint = new Fingerprint(asked, options, replacement);
    Renaming table = readTable(fingerprint, files);
    DumpGaps gaps =
        new DumpGaps(replacement != null && (replacement.settled() || replacement.whole()));
    if (replacement != null && replacement.unfinished()) {
      gaps.statedUnfinished();
    }
    LoadSink sink =
        new LoadSink(
                writer,
                readers,
                rejects,
                replacement == null ? null : gaps,
                hasStoredTitle,
                budget,
                scratch)
            .knowing(writer.known(replacement != null));
    Batch batch;
    try (sink) {
      input.read(sink, fingerprint);
      gaps.finish();
      batch =
          writer
              .finish(options.source(), replacement != null)
              .withMarcReader(sink.marcReader())
              .withBinaryIds(sink.binaryIds());
      batch =
          batch.withNotes(
              batch.ends(),
              batch.replaces() ? new DumpNote(gaps.checksum(), gaps.sets(), null) : null);
      sink.checkOrder(writer, options);
      if (batch.replaces() && batch.rows() == 0 && sink.rejected() > 0) {
        throw Failure.badInput(
            "all %d records were rejected, so --replace would leave %s with none"
                .formatted(sink.rejected(), options.source()));
      }
    } catch (Failure failure) {
      throw Refused.of(failure, fingerprint);
    }
    return new StagedBatch(
        upload,
        batch,
        deleted != null,
        replacement == null ? 0 : replacement.maxShrink(),
        sink.rejected(),
        fingerprint.value(),
        fingerprint.digest(),
        sink.files(),
        List.of(),
        null,
        stored.saveUnread(
            upload,
            batch,
            gaps,
            sink,
            options.prefixedIds() ? List.of() : writer.doubledIds(options.source())),
        gaps.damage(),
        null,
        sink.lossyOriginals(),
        // A deletion without a source may name any record.
        options.prefixedIds() || (deleted != null && options.source() == null),
        sink.storedTitles(),
        facts(gaps),
        table,
        step);
  }

  private StagedBatch.@Nullable DumpFacts facts(DumpGaps gaps) {
    if (replacement == null) {
      return null;
    }
    StagedBatch.DumpFacts facts =
        new StagedBatch.DumpFacts(
            gaps.unfinished(),
            gaps.isFinished(),
            replacement.whole(),
            replacement.allowsLostFields());
    return facts.equals(StagedBatch.DumpFacts.NONE) ? null : facts;
  }
}
