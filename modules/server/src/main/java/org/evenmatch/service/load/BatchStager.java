package org.evenmatch.service.load;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.commons.io.input.BoundedInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.BundleSink;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.dataset.write.ReusableRows;
import org.evenmatch.dataset.write.StoredChunk;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.BatchLimit;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.service.load.Datasets.File;
import org.evenmatch.service.load.Datasets.Storage;
import org.jspecify.annotations.Nullable;

/** Parses the input of an open upload and stores its files, for a {@link BatchConfirmer}. */
final class BatchStager {
  /**
   * A bundle takes no more sources once it has stored this much, as one command lists its files.
   */
  private static final int BUNDLE_BYTES = 512 << 20;

  /** Or once its different field names have so many characters, as one command holds them all. */
  private static final int BUNDLE_NAME_CHARACTERS = 1 << 20;

  /** A smaller dump in a bundle is stored again, as that costs less than listing older files. */
  private static final int LEAST_REUSING_BYTES = 4 << 10;

  private final Cluster cluster;
  private final Rpc rpc;
  private final Storage storage;
  private final Path scratch;
  private final MemoryBudget budget;
  private final ChunkSlots slots;
  private final StoredVersions stored;
  private final BatchCounter counter;
  private final PieceService pieces;

  BatchStager(
      Cluster cluster,
      Rpc rpc,
      Storage storage,
      Path scratch,
      MemoryBudget budget,
      ChunkSlots slots,
      StoredVersions stored,
      BatchCounter counter,
      OwnUploads active) {
    this.cluster = cluster;
    this.rpc = rpc;
    this.storage = storage;
    this.scratch = scratch;
    this.budget = budget;
    this.slots = slots;
    this.stored = stored;
    this.counter = counter;
    pieces = new PieceService(rpc, storage, scratch, slots, active);
  }

  StagedBatch write(BatchRequest request, Upload upload, boolean sourceExists, UploadMeter meter)
      throws IOException {
    BatchLimit limit = new BatchLimit(cluster.peers().stream().map(Cluster.Peer::member).toList());
    FileSink files = storage.sink(upload.id());
    FileSink counted =
        (content, length) -> {
          limit.count();
          meter.stored(length);
          return files.save(content, length);
        };
    Consumer<StoredChunk> countPiece =
        piece -> {
          limit.count();
          meter.stored(piece.segment() == null ? 0 : piece.segment().file().size());
        };
    try (ReusableRows reusable = sourceExists ? held(upload).open(request, 0) : null;
        BatchWriter writer = new BatchWriter(counted, scratch, slots, reusable);
        PieceDispatcher readers =
            new PieceDispatcher(
                cluster,
                rpc,
                pieces,
                upload.id(),
                countPiece.andThen(writer::append),
                writer.known(request.replacement() != null))) {
      StagedBatch staged =
          request.write(
              upload, counted, writer, readers, stored, titles(upload, request), budget, scratch);
      limit.check(staged.batch().parts().size());
      return staged;
    }
  }

  /** The batches of {@link Datasets#loadBundle} that met no trouble, by source. */
  Map<String, StagedBatch> writeBundle(
      Upload upload,
      Caller caller,
      ReadOptions options,
      @Nullable Replacement replacement,
      Iterator<File> files,
      Supplier<String> sourceOfLatest)
      throws IOException {
    BundleSink sink = new BundleSink(storage.sink(upload.id()));
    HeldSources held = held(upload);
    Map<String, StagedBatch> staged = new LinkedHashMap<>();
    Set<String> fields = new HashSet<>();
    long nameCharacters = 0;
    long finishedBytes = 0;
    for (int n = 0; files.hasNext(); n++) {
      File file = files.next();
      String source = sourceOfLatest.get();
      if (n == InputLimits.BUNDLED_SOURCES || staged.containsKey(source)) {
        throw Failure.badInput(
            "a bundle holds up to %d sources, each once".formatted(InputLimits.BUNDLED_SOURCES));
      }
      if (sink.isFull()) {
        finishedBytes += sink.bytes();
        locate(staged, sink.finish());
        sink = new BundleSink(storage.sink(upload.id()));
      }
      if (finishedBytes + sink.bytes() > BUNDLE_BYTES || nameCharacters > BUNDLE_NAME_CHARACTERS) {
        continue;
      }
      Upload own =
          new Upload(
              upload.id() + "/" + n, upload.dataset(), caller.key() + "." + n, upload.node());
      BoundedInputStream bytes =
          BoundedInputStream.builder()
              .setInputStream(file.bytes())
              .setMaxCount(InputLimits.BUNDLED_FILE_BYTES + 1)
              .setPropagateClose(false)
              .get();
      byte[] head = bytes.readNBytes(LEAST_REUSING_BYTES);
      InputStream whole = new SequenceInputStream(new ByteArrayInputStream(head), bytes);
      Iterator<File> one = List.of(new File(file.name(), whole)).iterator();
      try {
        NameRules.checkBatch(upload.dataset(), source);
        BatchRequest request =
            BatchRequest.load(
                caller.fingerprint(), options.withSource(source), replacement, one, null, scratch);
        StagedBatch written;
        try (ReusableRows reusable =
                head.length < LEAST_REUSING_BYTES
                    ? null
                    : held.open(request, InputLimits.BUNDLED_SOURCES - n - 1);
            BatchWriter writer = new BatchWriter(sink, scratch, slots, reusable)) {
          written =
              request.write(own, sink, writer, null, stored, titles(own, request), budget, scratch);
        }
        if (bytes.getCount() > InputLimits.BUNDLED_FILE_BYTES) {
          continue;
        }
        staged.put(source, written);
        for (String field : written.batch().fields()) {
          nameCharacters += fields.add(field) ? field.length() : 0;
        }
      } catch (BatchRequest.Refused _) {
        // Loaded alone, it gets its final answer.
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.BAD_INPUT) {
          throw failure;
        }
      }
    }
    locate(staged, sink.finish());
    return staged;
  }

  private static void locate(Map<String, StagedBatch> staged, List<FileRef> files) {
    staged.replaceAll((_, each) -> each.with(BundleSink.locate(each.batch(), files), List.of()));
  }

  private HeldSources held(Upload upload) {
    return new HeldSources(cluster.metadata(), storage, scratch, slots, upload.id());
  }

  private Predicate<String> titles(Upload upload, BatchRequest request) {
    return id -> counter.hasTitle(upload.dataset(), request.options().source(), id);
  }
}
