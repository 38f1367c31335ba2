package org.evenmatch.service.load;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.WaitingLine;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.Reject;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Ids;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * Parses a short request in memory, and hands it to the leader's {@link LoadQueue}. A request that
 * meets any trouble on this way has changed nothing, and is then loaded alone, as a large one is.
 */
final class SmallLoads {
  /** Of a request's files together. */
  static final int MOST_BYTES = 128 << 10;

  private static final int MOST_ENTRIES = 256;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final Cluster cluster;
  private final MemoryBudget budget;
  private final Path scratch;
  private final StoredVersions storesNothing;

  /** Loads wait here, so that only a few stand in the line of look-ups. */
  private final WaitingLine parsing;

  SmallLoads(Cluster cluster, Datasets.Storage storage, MemoryBudget budget, Path scratch) {
    this.cluster = cluster;
    this.budget = budget;
    this.scratch = scratch;
    MemoryBudget.Quota lookUps = budget.quota(MemoryUse.LOOK_UP);
    parsing = new WaitingLine(Math.min(lookUps.atOnce(), 64));
    storesNothing =
        new StoredVersions(
            storage.with(
                storage.files(),
                _ -> {
                  throw notSmall();
                }),
            scratch,
            new ChunkSlots(1));
  }

  /**
   * Returns the receipt, or null if the request must be loaded alone. It may throw {@link
   * Overtaken}.
   *
   * @param request makes it, with whatever takes its rejects
   */
  @Nullable BatchReceipt load(
      String dataset,
      String key,
      Caller caller,
      Function<@Nullable Consumer<Reject>, BatchRequest> request,
      @Nullable Consumer<Reject> rejects)
      throws IOException {
    List<Reject> found = new ArrayList<>();
    SmallLoad load;
    if (!parsing.enter()) {
      throw Failure.notNow("this node has more small loads waiting than it can read in time");
    }
    try (var _ = budget.reserve(MemoryUse.LOOK_UP)) {
      load = parse(dataset, key, caller, request.apply(rejects == null ? null : found::add));
    } catch (Failure _) {
      return null;
    } finally {
      parsing.release();
    }
    SmallLoad.Outcome outcome = cluster.callLeader(LoadQueue.ADD, load, TIMEOUT);
    BatchReceipt receipt = outcome.receipt();
    if (receipt != null && receipt.storedTitles() != null) {
      // The first attempt has found rejects by the stored records.
      return null;
    }
    if (rejects != null && (receipt != null || outcome.overtakenAt() != null)) {
      found.forEach(rejects);
    }
    return open(outcome, load.id());
  }

  /** Confirms an overtaken load. Null if it no longer waits, or must be loaded alone. */
  @Nullable BatchReceipt confirm(LoadQueue.Confirmation confirmation) {
    return open(
        cluster.callLeader(LoadQueue.CONFIRM, confirmation, TIMEOUT), confirmation.upload());
  }

  private static @Nullable BatchReceipt open(SmallLoad.Outcome outcome, String upload) {
    if (outcome.busy()) {
      throw Failure.notNow(
          "the cluster gets more small loads than it can save and compact in time");
    }
    if (outcome.overtakenAt() != null) {
      throw new Overtaken(outcome.overtakenAt(), upload);
    }
    return outcome.receipt();
  }

  private SmallLoad parse(String dataset, String key, Caller caller, BatchRequest request)
      throws IOException {
    String id = SmallLoad.ID_PREFIX + Ids.next();
    Pack pack = new Pack();
    StagedBatch staged;
    List<IdRange> ids = new ArrayList<>();
    try (BatchWriter writer = new BatchWriter(pack, scratch, 1)) {
      writer.watchIds(column -> note(column, ids));
      staged =
          request.write(
              new Upload(id, dataset, key, cluster.self().member().id()),
              pack,
              writer,
              null,
              storesNothing,
              _ -> {
                throw notSmall();
              },
              budget,
              scratch);
    } catch (BatchRequest.Refused refused) {
      throw refused.failure;
    }
    if (staged.batch().rows() + staged.batch().deletions() != ids.size()
        || staged.batch().binaryIds() != null) {
      throw notSmall();
    }
    byte[] bytes = pack.finish();
    List<FileRef> file = List.of(new FileRef(id, bytes.length, List.of()));
    Batch batch = staged.batch().withParts(part -> Packer.locate(part.file(), file));
    staged = staged.with(batch, List.of());
    return new SmallLoad(
        request.deleted() == null ? staged : staged.withFirstIds(request.deleted().ids()),
        bytes,
        hashes(batch, bytes),
        ids,
        caller.position(),
        caller.implied(),
        caller.library());
  }

  private static void note(Column column, List<IdRange> ids) {
    if (ids.size() + column.rows() > MOST_ENTRIES) {
      throw notSmall();
    }
    for (int row = 0; row < column.rows(); row++) {
      int start = column.start(row);
      ids.add(IdRange.of(Arrays.copyOfRange(column.bytes(), start, start + column.length(row))));
    }
  }

  private static long[] hashes(Batch batch, byte[] pack) {
    LongArrayList hashes = new LongArrayList();
    IndexMerge.run(
        (_, offset, length) -> Arrays.copyOfRange(pack, offset, offset + length),
        List.of(batch.index()),
        HashRange.ALL,
        (id, _, _, _) -> hashes.add(id.high()));
    return hashes.toLongArray();
  }

  private static Failure notSmall() {
    return Failure.notNow("this load needs an upload of its own");
  }

  /** Takes only the parts that a pack can hold. */
  private static final class Pack implements FileSink {
    private byte[] bytes = {};
    private final Packer packer =
        new Packer(
            (content, length) -> {
              bytes = Arrays.copyOf(content, length);
              return new FileRef("", length, List.of());
            });

    @Override
    public synchronized FileRef save(byte[] content, int length) {
      if (length >= Packer.LARGE_BYTES || packer.packBytes() > MOST_BYTES) {
        throw notSmall();
      }
      return packer.save(content, length);
    }

    synchronized byte[] finish() {
      packer.finish();
      return bytes;
    }
  }
}
