package org.evenmatch.service;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Computing;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.ChunkSlots;
import org.evenmatch.dataset.StoredChunk;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.Carry;
import org.evenmatch.format.Piece;
import org.evenmatch.format.RecordFiles;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/**
 * Reads and stores pieces of files, for this node's loads and for other nodes'. It keeps nothing,
 * and the files of a piece that no batch takes are collected.
 */
final class PieceService {
  /**
   * How many pieces a node would take of a load that is so many nanoseconds old. It takes none if
   * it has had a load of its own meanwhile: then all nodes are probably loading, and sending a
   * piece costs as much as reading it.
   */
  static final Operation<Long, Integer> OFFER =
      new Operation<>("dataset.offer", Long.class, Integer.class);

  static final Operation<Request, Answer> READ =
      new Operation<>("dataset.piece", Request.class, Answer.class);

  /** A file with more rejects in one piece is read in sequence, which holds none of them. */
  private static final int MOST_REJECTS = 2000;

  record Request(String upload, boolean spread, Piece piece) {}

  /**
   * What a piece held.
   *
   * @param carry null if it cannot be read by itself
   * @param offer as for {@link #OFFER}
   */
  record Answer(@Nullable Carry carry, List<StoredChunk> chunks, List<Reject> rejects, int offer) {}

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
    rpc.serveUpload(READ, (request, bytes) -> Computing.call(() -> read(request, bytes)));
  }

  int atOnce() {
    return slots.forPieces();
  }

  int ownLoads() {
    return own.count();
  }

  Answer read(Request request, InputStream bytes) throws IOException {
    Found found = new Found(storage.sink(request.upload(), request.spread()));
    slots.takeForPiece();
    try {
      Carry carry = RecordFiles.readPiece(request.piece(), bytes, scratch, found);
      return new Answer(carry, found.chunks, found.rejects, offer(0));
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }
      return new Answer(null, List.of(), List.of(), offer(0));
    } finally {
      slots.releaseForPiece();
    }
  }

  private int offer(long age) {
    return own.anyWithin(age) ? 0 : atOnce();
  }

  private static final class Found implements RecordSink {
    final List<StoredChunk> chunks = new ArrayList<>();
    final List<Reject> rejects = new ArrayList<>();
    private final FileSink sink;

    Found(FileSink sink) {
      this.sink = sink;
    }

    @Override
    public void accept(RecordChunk chunk) {
      if (chunk.rows() > 0) {
        chunks.add(StoredChunk.write(chunk, sink));
      }
    }

    @Override
    public void reject(Reject reject) {
      if (rejects.size() == MOST_REJECTS) {
        RecordSink.super.reject(reject);
      }
      rejects.add(reject);
    }
  }
}
