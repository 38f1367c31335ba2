package org.evenmatch.service.load;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.dataset.write.FirstIds;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.chunk.PaddedIds;
import org.evenmatch.format.read.DeletionFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.SharedQueries;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.UndoAnswer;
import org.evenmatch.metadata.batch.DatasetPosition;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.FindStagedBatch;
import org.evenmatch.metadata.batch.HadPosition;
import org.evenmatch.metadata.batch.UndoBatch;
import org.evenmatch.metadata.reference.CatalogueNames;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.FileStore;
import org.jspecify.annotations.Nullable;

/** Loads, deletes, undoes and drops. Each batch is applied whole, and once for each key. */
public final class Datasets {

  private static final Duration BETWEEN_LOADS = Duration.ofSeconds(2);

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

    Storage with(FileSource otherFiles, Function<String, FileSink> otherSinks) {
      return new Storage(otherFiles, otherSinks, restore, sound);
    }

    FileSink sink(String owner) {
      return sinks.apply(owner);
    }
  }

  /**
   * One file of a batch. Its name gives its format and appears in messages.
   *
   * @param footer a copy of a Parquet file's footer that came ahead of it, or no bytes
   * @param mayLackLineEnds whether its sender may have dropped them, as {@code curl -d} does
   */
  public record File(String name, InputStream bytes, byte[] footer, boolean mayLackLineEnds) {
    public File(String name, InputStream bytes) {
      this(name, bytes, new byte[0], false);
    }
  }

  private final Cluster cluster;
  private final SharedQueries queries;
  private final UploadRunner uploads;
  private final BatchStager stager;
  private final BatchCounter counter;
  private final Renamer renamer;
  private final BatchConfirmer confirmer;
  private final OldIdUploads oldIds;
  private final SmallLoads small;
  private final int smallBytes;
  private final DiskShare share;
  private final Path scratch;
  private final MemoryBudget budget;
  private final OwnUploads active = new OwnUploads();

  /**
   * Starts the service.
   *
   * @param scratch a folder for temporary files, which is made or emptied
   */
  public Datasets(Cluster cluster, Rpc rpc, FileStore store, Path scratch, MemoryBudget budget) {
    this(
        cluster,
        rpc,
        Storage.of(store),
        emptied(scratch),
        budget,
        Duration.ofSeconds(1),
        SmallLoads.MOST_BYTES);
  }

  Datasets(
      Cluster cluster,
      Rpc rpc,
      Storage storage,
      Path scratch,
      MemoryBudget budget,
      Duration cleanerPause,
      int smallBytes) {
    this.smallBytes = smallBytes;
    this.cluster = cluster;
    queries = new SharedQueries(cluster.metadata());
    this.scratch = scratch;
    this.budget = budget;
    ChunkSlots slots = new ChunkSlots(budget);
    StoredVersions stored = new StoredVersions(storage, scratch, slots);
    renamer = new Renamer(cluster.metadata(), storage, scratch, slots);
    counter = new BatchCounter(cluster.metadata(), storage.files(), stored, renamer, scratch);
    share = new DiskShare(cluster, () -> DiskSpace.of(scratch));
    UploadLeases.serve(rpc);
    confirmer = new BatchConfirmer(cluster, counter, renamer, storage.restore(), share);
    stager =
        new BatchStager(cluster, rpc, storage, scratch, budget, slots, stored, counter, active);
    uploads = new UploadRunner(cluster, budget, active);
    oldIds = new OldIdUploads(cluster.metadata(), uploads, storage);
    small = new SmallLoads(cluster, storage, budget, scratch);
    Function<FileSource, BatchConfirmer> confirmers =
        files ->
            new BatchConfirmer(
                cluster,
                new BatchCounter(cluster.metadata(), files, stored, renamer, scratch),
                renamer,
                storage.restore(),
                share);
    Set<String> confirming = ConcurrentHashMap.newKeySet();
    LoadQueue.serve(
        cluster,
        rpc,
        leadership ->
            new GroupCommitter(
                leadership,
                cluster.self().member().id(),
                storage,
                new GroupCounter(leadership, storage.files(), confirmers),
                active),
        confirming::add);
    rpc.serve(UploadCleaner.ACTIVE, _ -> new UploadCleaner.Active(active.ids()));
    cluster.whileLeading(
        "upload-cleaner",
        leadership -> new UploadCleaner(cluster, rpc, leadership, confirming).run(cleanerPause));
  }

  /**
   * Adds the files as one batch.
   *
   * @param replacement not null for a dump
   * @param rejects takes unreadable records; without it, one refuses the batch
   */
  public BatchReceipt load(
      String dataset,
      Caller caller,
      ReadOptions options,
      @Nullable Replacement replacement,
      Iterator<File> input,
      @Nullable Consumer<Reject> rejects)
      throws IOException {
    return load(dataset, caller, options, replacement, false, input, rejects);
  }

  /** The same, where the first file is a table of old and new ids if {@code renamed} says so. */
  public BatchReceipt load(
      String dataset,
      Caller caller,
      ReadOptions options,
      @Nullable Replacement replacement,
      boolean renamed,
      Iterator<File> input,
      @Nullable Consumer<Reject> rejects)
      throws IOException {
    return store(
        dataset,
        caller,
        caller.key(),
        options.source(),
        new BufferedFiles(input, replacement == null && !renamed ? smallBytes : 0),
        (files, unreadable) -> {
          BatchRequest request =
              BatchRequest.load(
                  caller.fingerprint(), options, replacement, files, unreadable, scratch);
          return renamed ? request.afterTableIn(files) : request;
        },
        rejects);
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
      @Nullable Replacement replacement,
      Iterator<File> files,
      Supplier<String> sourceOfLatest)
      throws IOException {
    NameRules.checkBatch(dataset, null);
    NameRules.token("a bundle's Idempotency-Key", caller.key());
    if (!NameRules.dateOfKey(caller.key()).isEmpty()) {
      // Its sources would have other keys when they are loaded alone.
      throw Failure.badInput("a bundle's Idempotency-Key cannot state a position");
    }
    return uploads.run(
        dataset,
        null,
        "bundle " + caller.key(),
        replacement != null,
        (upload, _) -> {
          Map<String, StagedBatch> staged =
              stager.writeBundle(upload, caller, options, replacement, files, sourceOfLatest);
          return confirmer.confirmBundle(upload, staged, caller.position());
        });
  }

  /** Removes the ids that a list or a table holds, as one batch. */
  public BatchReceipt delete(
      String dataset, Caller caller, ReadOptions options, Iterator<File> files) throws IOException {
    return delete(dataset, caller, options, 0, files);
  }

  /** The same, with zeros before each number that has fewer than {@code digits}. */
  public BatchReceipt delete(
      String dataset, Caller caller, ReadOptions options, int digits, Iterator<File> files)
      throws IOException {
    return store(
        dataset,
        caller,
        "delete " + caller.key(),
        options.source(),
        new BufferedFiles(files, smallBytes),
        (ids, _) -> deletion(caller, options, digits, ids),
        null);
  }

  private BatchRequest deletion(
      Caller caller, ReadOptions options, int digits, Iterator<File> files) {
    FirstIds first = new FirstIds();
    BatchRequest.Input input =
        (sink, fingerprint) -> {
          RecordSink deletions =
              new RecordSink() {
                @Override
                public void accept(RecordChunk chunk) {
                  BitSet all = new BitSet();
                  all.set(0, chunk.rows());
                  Column ids = PaddedIds.of(chunk.ids(), options.source(), digits);
                  first.add(ids);
                  sink.accept(new RecordChunk(ids, Map.of(), all));
                }

                @Override
                public LongSet doubtedIds() {
                  return sink.doubtedIds();
                }

                @Override
                public MemoryBudget budget() {
                  return budget;
                }
              };
          while (files.hasNext()) {
            File ids = files.next();
            sink.open(ids.name());
            DeletionFiles.read(
                ids.name(),
                fingerprint.adding(ids),
                ids.mayLackLineEnds(),
                options,
                scratch,
                deletions);
          }
        };
    return new BatchRequest(caller.fingerprint(), options, null, first, null, null, input, null);
  }

  /**
   * Confirms a batch that was {@link Overtaken}, at a newer position. Any node can.
   *
   * @param source that of the caller's credential, to which no other source's upload exists
   */
  public BatchReceipt confirm(
      String dataset, String upload, long position, @Nullable String source) {
    if (upload.startsWith(SmallLoad.ID_PREFIX)) {
      BatchReceipt receipt =
          small.confirm(new LoadQueue.Confirmation(dataset, upload, position, source));
      if (receipt == null) {
        throw new Overtaken(position(), null);
      }
      return receipt;
    }
    FindStagedBatch.Answer found = cluster.metadata().query(new FindStagedBatch(upload));
    StagedBatch staged = found.staged();
    if (staged == null
        || !staged.upload().dataset().equals(dataset)
        || (source != null && !source.equals(staged.batch().source()))) {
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
      uploads.abandon(staged.upload());
      throw failure;
    }
  }

  /** The folder for the temporary files of loads. */
  public Path scratch() {
    return scratch;
  }

  /** Whether this node has a load, or is probably between two. */
  public boolean isLoading() {
    return active.anyWithin(BETWEEN_LOADS.toNanos());
  }

  /** The number of the latest change to any data set. */
  public long position() {
    return queries.query(new DatasetPosition());
  }

  /** Whether {@link #position} may ever have had this value. */
  public boolean hadPosition(long position) {
    return cluster.metadata().query(new HadPosition(position));
  }

  public DatasetQueries queries() {
    return new DatasetQueries(cluster.metadata(), counter);
  }

  public OldIdUploads oldIds() {
    return oldIds;
  }

  /** Takes back a source's latest batch. */
  public UndoAnswer.Receipt undo(String dataset, String source, Caller caller) {
    NameRules.checkBatch(dataset, source);
    UndoBatch undo =
        new UndoBatch(dataset, source, caller.key(), true, renamer.undoing(dataset, source));
    return caller.submit(cluster.metadata(), dataset, source, undo).orThrow();
  }

  /** Removes a data set. Its jobs keep their snapshots until they are dropped. */
  public void drop(String dataset, Caller caller) {
    DropDatasetOnce drop =
        new DropDatasetOnce(dataset, caller.key(), CatalogueNames.files(dataset));
    if (!caller.submit(cluster.metadata(), dataset, null, drop)) {
      throw Failure.notFound("there is no data set named " + dataset);
    }
  }

  private BatchReceipt store(
      String dataset,
      Caller caller,
      String key,
      @Nullable String source,
      BufferedFiles input,
      BiFunction<Iterator<File>, @Nullable Consumer<Reject>, BatchRequest> request,
      @Nullable Consumer<Reject> rejects)
      throws IOException {
    NameRules.checkDecoded(source);
    NameRules.checkBatch(dataset, source);
    BatchReceipt receipt =
        input.areSmall() && caller.step() == null
            ? small.load(dataset, key, caller, own -> request.apply(input.files(), own), rejects)
            : null;
    if (receipt != null) {
      return receipt;
    }
    try (UploadMeter meter = share.meter(dataset, caller, source)) {
      WatchedFiles files = new WatchedFiles(meter.reading(input.files()));
      BatchRequest alone = request.apply(files, rejects).taking(caller.step());
      return storeAlone(dataset, caller, key, meter, files, alone);
    }
  }

  private BatchReceipt storeAlone(
      String dataset,
      Caller caller,
      String key,
      UploadMeter meter,
      WatchedFiles files,
      BatchRequest request)
      throws IOException {
    return uploads.run(
        dataset,
        request.options().source(),
        key,
        request.replacement() != null,
        (upload, begun) -> {
          BatchReceipt earlier = begun.earlier();
          meter.begin(earlier != null ? UploadMeter.Kind.REPEAT : request.kind());
          StagedBatch staged;
          try {
            if (earlier != null) {
              // The client may have lost the rejects along with the first answer.
              Fingerprint again = request.readAgain(earlier.storedTitles(), budget, scratch);
              return Fingerprint.check(earlier, again.value(), again.digest());
            }
            staged = stager.write(request, upload, begun.before().sourceExists(), meter);
          } catch (BatchRequest.Refused refused) {
            return confirmer.settle(upload, refused, files, request.rejects() != null);
          }
          meter.end();
          BatchReceipt receipt =
              confirmer.confirm(staged, caller, request.deleted(), begun.before());
          return Fingerprint.check(receipt, staged.fingerprint(), staged.digest());
        });
  }

  /** A disk of its own also has the folder lost+found. */
  static Path emptied(Path folder) {
    try (DirectoryStream<Path> leftovers =
        Files.newDirectoryStream(Files.createDirectories(folder), Files::isRegularFile)) {
      for (Path file : leftovers) {
        Files.delete(file);
      }
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
