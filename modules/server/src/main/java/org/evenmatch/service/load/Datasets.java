package org.evenmatch.service.load;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.commons.io.input.BoundedInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.BundleSink;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.dataset.write.FirstIds;
import org.evenmatch.dataset.write.ReusableRows;
import org.evenmatch.dataset.write.StoredChunk;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.read.DeletionFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Ids;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.UndoAnswer;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.BatchLimit;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.DatasetPosition;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.FindStagedBatch;
import org.evenmatch.metadata.batch.HadPosition;
import org.evenmatch.metadata.batch.ListDatasets;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.batch.UndoBatch;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.FileStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads, deletes, lists and drops. Each batch is applied whole, and once for each key. */
public final class Datasets {
  private static final Logger LOG = LoggerFactory.getLogger(Datasets.class);

  /**
   * The percentage of a source's records that a replacing batch may remove, unless it says more.
   */
  public static final double MAX_SHRINK = 10;

  private static final Duration BETWEEN_LOADS = Duration.ofSeconds(2);
  private static final Duration ADMISSION = Duration.ofSeconds(20);

  /**
   * A bundle takes no more sources once it has stored this much, as one command lists its files.
   */
  private static final int BUNDLE_BYTES = 512 << 20;

  /** Or once its different field names have so many characters, as one command holds them all. */
  private static final int BUNDLE_NAME_CHARACTERS = 1 << 20;

  /** A smaller dump in a bundle is stored again, as that costs less than listing older files. */
  private static final int LEAST_REUSING_BYTES = 4 << 10;

  /**
   * What loads need of the store.
   *
   * @param sound those of some files whose copies prove intact
   */
  record Storage(
      FileSource files,
      Function<String, FileSink> sinks,
      UnaryOperator<List<FileRef>> restore,
      UnaryOperator<List<FileRef>> sound) {
    static Storage of(FileStore store) {
      return new Storage(
          store,
          store::spreadingSink,
          store::restore,
          files -> HeldSources.sound(store.check(files)));
    }

    FileSink sink(String owner) {
      return sinks.apply(owner);
    }
  }

  /**
   * One file of a batch. Its name gives its format and appears in messages.
   *
   * @param footer a copy of a Parquet file's footer that came ahead of it, or no bytes
   */
  public record File(String name, InputStream bytes, byte[] footer) {
    public File(String name, InputStream bytes) {
      this(name, bytes, new byte[0]);
    }
  }

  private interface UploadWork<T> {
    T apply(Upload upload, BeginUpload.Answer begun) throws IOException;
  }

  private final Cluster cluster;
  private final Rpc rpc;
  private final Storage storage;
  private final PieceService pieces;
  private final StoredVersions stored;
  private final BatchCounter counter;
  private final BatchConfirmer confirmer;
  private final Path scratch;
  private final MemoryBudget budget;
  private final ChunkSlots slots;
  private final OwnUploads active = new OwnUploads();

  /** A recent {@link #position}, which is all that an upload's id needs. */
  private volatile long seenPosition;

  /**
   * Starts the service.
   *
   * @param scratch a folder for temporary files, which is made or emptied
   */
  public Datasets(Cluster cluster, Rpc rpc, FileStore store, Path scratch, MemoryBudget budget) {
    this(cluster, rpc, Storage.of(store), emptied(scratch), budget, Duration.ofSeconds(1));
  }

  Datasets(
      Cluster cluster,
      Rpc rpc,
      Storage storage,
      Path scratch,
      MemoryBudget budget,
      Duration cleanerPause) {
    this.cluster = cluster;
    this.rpc = rpc;
    this.storage = storage;
    this.scratch = scratch;
    this.budget = budget;
    slots = new ChunkSlots(budget);
    stored = new StoredVersions(storage, scratch, slots);
    counter = new BatchCounter(cluster.metadata(), storage.files(), stored);
    confirmer = new BatchConfirmer(cluster.metadata(), counter, storage.restore());
    pieces = new PieceService(rpc, storage, scratch, slots, active);
    rpc.serve(UploadCleaner.ACTIVE, _ -> new UploadCleaner.Active(active.ids()));
    cluster.whileLeading(
        "upload-cleaner",
        leadership -> new UploadCleaner(cluster, rpc, leadership).run(cleanerPause));
  }

  /**
   * Adds the files as one batch.
   *
   * @param maxShrink if not null, the batch becomes its source's whole holding, and may remove this
   *     percentage of its records
   * @param rejects takes unreadable records; without it, one refuses the batch
   */
  public BatchReceipt load(
      String dataset,
      Caller caller,
      ReadOptions options,
      @Nullable Double maxShrink,
      Iterator<File> input,
      @Nullable Consumer<Reject> rejects)
      throws IOException {
    return store(dataset, caller, BatchRequest.load(options, maxShrink, input, rejects, scratch));
  }

  /**
   * Adds each small file as the batch of its own source, with one stored file and one log entry for
   * all. The n-th has the caller's key with ".n" appended, from 0. It passes over a source that
   * meets any trouble, which a {@link #load} under that key then settles or explains.
   *
   * @param sourceOfLatest names the source of the file that was taken last
   */
  public BundleOutcome loadBundle(
      String dataset,
      Caller caller,
      ReadOptions options,
      @Nullable Double maxShrink,
      Iterator<File> files,
      Supplier<String> sourceOfLatest)
      throws IOException {
    NameRules.checkBatch(dataset, null);
    NameRules.token("a bundle's Idempotency-Key", caller.key());
    return uploading(
        dataset,
        null,
        "bundle " + caller.key(),
        maxShrink != null,
        (upload, _) -> {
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
                  "a bundle holds up to %d sources, each once"
                      .formatted(InputLimits.BUNDLED_SOURCES));
            }
            if (sink.isFull()) {
              finishedBytes += sink.bytes();
              locate(staged, sink.finish());
              sink = new BundleSink(storage.sink(upload.id()));
            }
            if (finishedBytes + sink.bytes() > BUNDLE_BYTES
                || nameCharacters > BUNDLE_NAME_CHARACTERS) {
              continue;
            }
            Upload own =
                new Upload(upload.id() + "/" + n, dataset, caller.key() + "." + n, upload.node());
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
              NameRules.checkBatch(dataset, source);
              BatchRequest request =
                  BatchRequest.load(options.withSource(source), maxShrink, one, null, scratch);
              StagedBatch written;
              try (ReusableRows reusable =
                      head.length < LEAST_REUSING_BYTES
                          ? null
                          : held.open(request, InputLimits.BUNDLED_SOURCES - n - 1);
                  BatchWriter writer = new BatchWriter(sink, scratch, slots, reusable)) {
                written = request.write(own, writer, null, stored, titles(own, request), budget);
              }
              if (bytes.getCount() > InputLimits.BUNDLED_FILE_BYTES) {
                continue;
              }
              staged.put(source, written);
              for (String field : written.batch().fields()) {
                nameCharacters += fields.add(field) ? field.length() : 0;
              }
            } catch (Failure failure) {
              if (failure.kind() != Failure.Kind.BAD_INPUT) {
                throw failure;
              }
            }
          }
          locate(staged, sink.finish());
          return confirmer.confirmBundle(upload, staged, caller.position());
        });
  }

  private static void locate(Map<String, StagedBatch> staged, List<FileRef> files) {
    staged.replaceAll((_, each) -> each.with(BundleSink.locate(each.batch(), files), List.of()));
  }

  /** Removes the ids that a list or a table holds, as one batch. */
  public BatchReceipt delete(
      String dataset, Caller caller, ReadOptions options, Iterator<File> files) throws IOException {
    FirstIds first = new FirstIds();
    BatchRequest.Input input =
        (sink, fingerprint) -> {
          RecordSink deletions =
              new RecordSink() {
                @Override
                public void accept(RecordChunk chunk) {
                  BitSet all = new BitSet();
                  all.set(0, chunk.rows());
                  first.add(chunk.ids());
                  sink.accept(new RecordChunk(chunk.ids(), Map.of(), all));
                }

                @Override
                public MemoryBudget budget() {
                  return budget;
                }
              };
          while (files.hasNext()) {
            File ids = files.next();
            sink.open(ids.name());
            DeletionFiles.read(ids.name(), fingerprint.adding(ids), options, scratch, deletions);
          }
        };
    return store(dataset, caller, new BatchRequest(options, null, first, null, input));
  }

  /** Confirms a batch that was {@link Overtaken}, at a newer position. Any node can. */
  public BatchReceipt confirm(String dataset, String upload, long position) {
    FindStagedBatch.Answer found = cluster.metadata().query(new FindStagedBatch(upload));
    StagedBatch staged = found.staged();
    if (staged == null || !staged.upload().dataset().equals(dataset)) {
      throw new Overtaken(found.position(), null);
    }
    List<String> first = staged.firstIds();
    FirstIds ids = first == null ? null : FirstIds.of(first);
    try {
      return Fingerprint.check(
          confirmer.confirm(staged, new Caller(staged.upload().key(), position), ids, null),
          staged.fingerprint(),
          staged.digest());
    } catch (Failure failure) {
      abandon(staged.upload());
      throw failure;
    }
  }

  /** Whether this node has a load, or is probably between two. */
  public boolean isLoading() {
    return active.anyWithin(BETWEEN_LOADS.toNanos());
  }

  /** The number of the latest change to any data set. */
  public long position() {
    return cluster.metadata().query(new DatasetPosition());
  }

  /** Whether {@link #position} may ever have had this value. */
  public boolean hadPosition(long position) {
    return cluster.metadata().query(new HadPosition(position));
  }

  public List<ListDatasets.Dataset> list() {
    return list(null);
  }

  public ListDatasets.Dataset describe(String dataset) {
    return list(dataset).getFirst();
  }

  private List<ListDatasets.Dataset> list(@Nullable String only) {
    ListDatasets.Answer listing = cluster.metadata().query(new ListDatasets(only));
    return listing.datasets().stream()
        .map(set -> counter.complete(set, listing.position()))
        .toList();
  }

  /** Takes back a source's latest batch. */
  public UndoAnswer.Receipt undo(String dataset, String source, Caller caller) {
    NameRules.checkBatch(dataset, source);
    UndoBatch undo = new UndoBatch(dataset, source, caller.key());
    return caller.submit(cluster.metadata(), dataset, source, undo).orThrow();
  }

  /** Removes a data set. Its jobs keep their snapshots until they are dropped. */
  public void drop(String dataset, Caller caller) {
    DropDatasetOnce drop = new DropDatasetOnce(dataset, caller.key());
    if (!caller.submit(cluster.metadata(), dataset, null, drop)) {
      throw Failure.notFound("there is no data set named " + dataset);
    }
  }

  private BatchReceipt store(String dataset, Caller caller, BatchRequest request)
      throws IOException {
    NameRules.checkBatch(dataset, request.options().source());
    return uploading(
        dataset,
        request.options().source(),
        request.deleted() != null ? "delete " + caller.key() : caller.key(),
        request.maxShrink() != null,
        (upload, begun) -> {
          BatchReceipt earlier = begun.earlier();
          if (earlier != null) {
            // The client may have lost the rejects along with the first answer.
            Fingerprint again = request.readAgain(titles(upload, request), budget);
            return Fingerprint.check(earlier, again.value(), again.digest());
          }
          StagedBatch staged = write(request, upload, begun.before().sourceExists());
          BatchReceipt receipt =
              confirmer.confirm(staged, caller, request.deleted(), begun.before());
          return Fingerprint.check(receipt, staged.fingerprint(), staged.digest());
        });
  }

  /** Runs the work of an upload, which gets the receipt of its key if that is applied already. */
  private <T> T uploading(
      String dataset, @Nullable String source, String key, boolean dumps, UploadWork<T> work)
      throws IOException {
    try (var _ = admit()) {
      while (true) {
        Upload upload =
            new Upload(
                UploadIds.of(seenPosition, Ids.next()), dataset, key, cluster.self().member().id());
        active.add(upload.id());
        try {
          BeginUpload.Answer begun =
              cluster.metadata().submit(new BeginUpload(upload, source, false, dumps));
          seenPosition = begun.before().position();
          if (!begun.closed()) {
            return work.apply(upload, begun);
          }
        } catch (Overtaken staged) {
          throw staged;
        } catch (IOException | RuntimeException e) {
          Thread.startVirtualThread(() -> abandon(upload));
          throw e;
        } finally {
          active.remove(upload.id());
        }
      }
    }
  }

  private StagedBatch write(BatchRequest request, Upload upload, boolean sourceExists)
      throws IOException {
    BatchLimit limit = new BatchLimit(cluster.peers().stream().map(Cluster.Peer::member).toList());
    FileSink files = storage.sink(upload.id());
    FileSink counted =
        (content, length) -> {
          limit.count();
          return files.save(content, length);
        };
    Consumer<StoredChunk> countPiece = _ -> limit.count();
    try (ReusableRows reusable = sourceExists ? held(upload).open(request, 0) : null;
        BatchWriter writer = new BatchWriter(counted, scratch, slots, reusable);
        PieceDispatcher readers =
            new PieceDispatcher(
                cluster,
                rpc,
                pieces,
                upload.id(),
                countPiece.andThen(writer::append),
                writer.known(request.maxShrink() != null))) {
      StagedBatch staged =
          request.write(upload, writer, readers, stored, titles(upload, request), budget);
      limit.check(staged.batch().parts().size());
      return staged;
    }
  }

  private HeldSources held(Upload upload) {
    return new HeldSources(cluster.metadata(), storage, scratch, slots, upload.id());
  }

  private Predicate<String> titles(Upload upload, BatchRequest request) {
    return id -> counter.hasTitle(upload.dataset(), request.options().source(), id);
  }

  private void abandon(Upload upload) {
    try {
      cluster.metadata().submit(new ReleaseBatches(List.of(upload.id())));
    } catch (Failure failure) {
      LOG.debug("Left {} for the leader to close", upload.id(), failure);
    }
  }

  private static Path emptied(Path folder) {
    try (DirectoryStream<Path> leftovers =
        Files.newDirectoryStream(Files.createDirectories(folder))) {
      for (Path file : leftovers) {
        Files.delete(file);
      }
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private MemoryBudget.Reservation admit() {
    MemoryBudget.Reservation reservation = budget.tryReserve(MemoryUse.LOAD, ADMISSION);
    if (reservation == null) {
      throw Failure.notNow(
          cluster.self().member().name() + " is busy with all the work that its memory allows");
    }
    return reservation;
  }
}
