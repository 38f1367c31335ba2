package org.evenmatch.service;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.cluster.Ids;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.BatchWriter;
import org.evenmatch.dataset.ChunkSlots;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.UnknownIds;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordFiles;
import org.evenmatch.format.Reject;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.BatchesAround;
import org.evenmatch.metadata.BeginUpload;
import org.evenmatch.metadata.CommitBatch;
import org.evenmatch.metadata.DatasetPosition;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.DropDatasetOnce;
import org.evenmatch.metadata.ListDatasets;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.TidyDatasets;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.FileStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads, deletes, lists and drops. Each batch is applied whole, and once for each key. */
public final class Datasets {
  private static final Logger LOG = LoggerFactory.getLogger(Datasets.class);

  /** What one load holds while it parses, and what one chunk takes on its way to the store. */
  private static final long CHUNK_MEMORY = 16 << 20;

  private static final Duration ADMISSION = Duration.ofSeconds(20);

  /** A drop is cheap to send again. A batch is not, so it outlasts a change of leader. */
  private static final Duration DROP_TRUST = Duration.ofSeconds(3);

  static final Duration BATCH_TRUST = Duration.ofSeconds(10);

  /**
   * A batch's first files stay near the node that takes it, and the rest spread over the cluster.
   */
  private static final int NEARBY_FILES = 64;

  /** The formats in which nothing tells a file without records from one that was never written. */
  private static final Set<Format> HEADLESS = Set.of(Format.JSONL, Format.MARC, Format.MARC_JSON);

  /** What loads need of the store. */
  record Storage(
      FileSource files, Function<String, FileSink> sinks, UnaryOperator<List<FileRef>> restore) {
    static Storage of(FileStore store) {
      return new Storage(
          store,
          owner -> {
            AtomicInteger saved = new AtomicInteger();
            return (content, length) ->
                (saved.incrementAndGet() <= NEARBY_FILES
                        ? store.sink(owner)
                        : store.spreadingSink(owner))
                    .save(content, length);
          },
          store::restore);
    }
  }

  /** One file of a batch. Its name gives its format and appears in messages. */
  public record File(String name, InputStream bytes) {}

  private interface Input {
    void read(Intake sink, Fingerprint fingerprint) throws IOException;
  }

  private record Request(
      String dataset,
      Caller caller,
      ReadOptions options,
      boolean replace,
      boolean delete,
      @Nullable Consumer<Reject> rejects) {
    @Nullable String source() {
      return options.source();
    }

    Intake intake(Consumer<RecordChunk> chunks) {
      return new Intake(chunks, rejects, replace);
    }
  }

  private final Cluster cluster;
  private final Storage storage;
  private final Path scratch;
  private final int loadsAtOnce;
  private final Semaphore admitted;
  private final ChunkSlots slots;
  private final Set<String> active = ConcurrentHashMap.newKeySet();

  /**
   * Starts the service.
   *
   * @param scratch a folder for temporary files, which is made or emptied
   */
  public Datasets(Cluster cluster, Rpc rpc, FileStore store, Path scratch) {
    this(cluster, rpc, Storage.of(store), emptied(scratch), Duration.ofSeconds(1));
  }

  Datasets(Cluster cluster, Rpc rpc, Storage storage, Path scratch, Duration janitorPause) {
    this.cluster = cluster;
    this.storage = storage;
    this.scratch = scratch;
    Member self = cluster.self().member();
    loadsAtOnce = Math.clamp(self.memory() / 4 / CHUNK_MEMORY, 2, 64);
    admitted = new Semaphore(loadsAtOnce, true);
    slots = new ChunkSlots(Math.clamp(self.memory() / 6 / CHUNK_MEMORY, 2, self.threads() + 3));
    rpc.serve(UploadJanitor.ACTIVE, _ -> new UploadJanitor.Active(Set.copyOf(active)));
    cluster.whileLeading(
        "upload-janitor",
        leadership -> new UploadJanitor(cluster, rpc, leadership).run(janitorPause));
  }

  /**
   * Adds the files as one batch.
   *
   * @param replace whether the batch becomes its source's whole holding
   * @param rejects takes unreadable records; without it, one refuses the batch
   */
  public BatchReceipt load(
      String dataset,
      Caller caller,
      ReadOptions options,
      boolean replace,
      Iterator<File> input,
      @Nullable Consumer<Reject> rejects)
      throws IOException {
    if (replace && options.source() == null) {
      throw Failure.badInput("--replace needs --source, to say whose records it replaces");
    }
    return store(
        new Request(dataset, caller, options, replace, false, rejects),
        (sink, fingerprint) -> {
          while (input.hasNext()) {
            File file = input.next();
            long before = sink.seen();
            RecordFiles.read(file.name(), fingerprint.adding(file.bytes()), options, scratch, sink);
            // An export that failed leaves an empty file, which must not end a library's holding.
            if (replace
                && sink.seen() == before
                && HEADLESS.contains(options.formatOf(file.name()))) {
              throw Failure.badInput(
                  file.name()
                      + " is empty; to remove all of a source's records, use --replace with a CSV file that has only the header 'id'");
            }
          }
        });
  }

  /** Removes the ids that a file lists, as one batch. */
  public BatchReceipt delete(String dataset, Caller caller, ReadOptions options, File ids)
      throws IOException {
    return store(
        new Request(dataset, caller, options, false, true, null),
        (sink, fingerprint) ->
            RecordFiles.readIds(ids.name(), fingerprint.adding(ids.bytes()), options, sink));
  }

  public List<ListDatasets.Dataset> list() {
    return cluster.metadata().query(new ListDatasets(null)).datasets();
  }

  public ListDatasets.Dataset describe(String dataset) {
    return cluster.metadata().query(new ListDatasets(dataset)).datasets().getFirst();
  }

  /** Removes a data set. Its jobs keep their snapshots until they are dropped. */
  public void drop(String dataset, Caller caller) {
    DropDatasetOnce drop = new DropDatasetOnce(dataset, caller.key());
    if (!new TimelyChange(cluster.metadata(), dataset, caller, DROP_TRUST).submit(drop)) {
      throw Failure.notFound("there is no data set named " + dataset);
    }
  }

  private BatchReceipt store(Request request, Input input) throws IOException {
    Names.checkBatch(request.dataset(), request.source());
    TimelyChange change =
        new TimelyChange(cluster.metadata(), request.dataset(), request.caller(), BATCH_TRUST);
    long position = change.askLeader(() -> cluster.metadata().query(new DatasetPosition()));
    Upload upload =
        new Upload(
            UploadIds.of(position, Ids.next()),
            request.dataset(),
            request.delete() ? "delete " + request.caller().key() : request.caller().key(),
            cluster.self().member().id());
    admit();
    Fingerprint fingerprint = new Fingerprint(request.options(), request.replace());
    active.add(upload.id());
    try {
      BeginUpload begin = new BeginUpload(upload, request.delete());
      BatchReceipt earlier = change.askLeader(() -> cluster.metadata().submit(begin)).earlier();
      if (earlier != null) {
        // The client may have lost the rejects along with the first answer.
        input.read(request.intake(_ -> {}), fingerprint);
        return fingerprint.check(earlier);
      }
      return fingerprint.check(change.submit(write(request, upload, input, fingerprint, change)));
    } catch (IOException | RuntimeException e) {
      Thread.startVirtualThread(() -> abandon(upload));
      throw e;
    } finally {
      active.remove(upload.id());
      admitted.release();
    }
  }

  private CommitBatch write(
      Request request, Upload upload, Input input, Fingerprint fingerprint, TimelyChange change)
      throws IOException {
    FileSink sink = storage.sinks().apply(upload.id());
    FileSink timed = (content, length) -> change.call(() -> sink.save(content, length));
    try (BatchWriter writer = new BatchWriter(timed, scratch, slots)) {
      Intake intake = request.intake(writer);
      input.read(intake, fingerprint);
      Batch batch = writer.finish(request.source(), request.replace());
      if (request.replace() && batch.rows() == 0 && intake.rejected() > 0) {
        throw Failure.badInput(
            "all %d records were rejected, so --replace would leave %s with none"
                .formatted(intake.rejected(), request.source()));
      }
      long unknown = request.delete() ? change.call(() -> unknownIds(upload, batch)) : 0;
      Batch live = change.call(() -> onLiveNodes(batch));
      return new CommitBatch(upload, live, intake.rejected(), unknown, fingerprint.value());
    }
  }

  private long unknownIds(Upload upload, Batch deletion) {
    IdRange ids = deletion.ids();
    return ids == null
        ? 0
        : UnknownIds.count(
            storage.files(),
            cluster.metadata().query(new BatchesAround(upload.id(), ids)),
            deletion);
  }

  /** Makes sure that every copy is on a live node, as a holder may have died during the upload. */
  private Batch onLiveNodes(Batch batch) {
    Map<String, FileRef> restored =
        storage.restore().apply(batch.files()).stream()
            .collect(Collectors.toMap(FileRef::name, file -> file));
    return batch.withFiles(file -> restored.getOrDefault(file.name(), file));
  }

  private void abandon(Upload upload) {
    try {
      cluster.metadata().submit(new TidyDatasets(List.of(upload.id())));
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

  private void admit() {
    try {
      if (!admitted.tryAcquire(ADMISSION.toMillis(), TimeUnit.MILLISECONDS)) {
        throw Failure.notNow(
            "%s is busy with %d loads, the most that its memory allows"
                .formatted(cluster.self().member().name(), loadsAtOnce));
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }
}
