package org.evenmatch.service.load;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.Piece;
import org.evenmatch.io.StoredPiece;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/**
 * Reads and stores pieces of files, for this node's loads and for other nodes'. It keeps nothing,
 * and the files of a piece that no batch takes are collected.
 */
final class PieceService {
  /**
   * How many pieces a node would take of a load. It takes none if it has had a load of its own
   * within so many nanoseconds: then all nodes are probably loading, and sending a piece costs as
   * much as reading it.
   */
  static final Operation<Long, Integer> OFFER =
      new Operation<>("dataset.offer", Long.class, Integer.class);

  static final Operation<Request, Answer> READ =
      new Operation<>("dataset.piece", Request.class, Answer.class);

  record Request(String upload, Piece piece, boolean digestsRows) {
    KnownRecords known() {
      return digestsRows ? KnownRecords.FIRST_DUMP : KnownRecords.NONE;
    }
  }

  /** What a piece held, and an offer as for {@link #OFFER}. */
  record Answer(StoredPiece piece, int offer) {}

  private final Datasets.Storage storage;
  private final Path scratch;
  private final ChunkSlots slots;
  private final OwnUploads own;

  PieceService(Rpc rpc, Datasets.Storage storage, Path scratch, ChunkSlots slots, OwnUploads own) {
    this.storage = storage;
    this.scratch = scratch;
    this.slots = slots;
    this.own = own;
    rpc.serve(OFFER, this::offer);
    rpc.serveUpload(
        READ, (request, bytes) -> ComputeThreads.call(() -> read(request, bytes, request.known())));
  }

  int atOnce() {
    return slots.forPieces();
  }

  MemoryBudget budget() {
    return slots.budget();
  }

  int ownLoads() {
    return own.count();
  }

  Answer read(Request request, InputStream bytes, KnownRecords known) throws IOException {
    FileSink sink = storage.sink(request.upload());
    return new Answer(
        StoredPiece.read(request.piece(), bytes, sink, scratch, slots, known), offer(0));
  }

  private int offer(long age) {
    return own.anyWithin(age) ? 0 : atOnce();
  }
}
