package org.evenmatch.embedded;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.dataset.write.StoredChunk;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.Piece;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.io.StoredPiece;
import tools.jackson.databind.util.ByteBufferBackedInputStream;

/** Reads the pieces of one load's large files on this process's cores. */
final class LocalPieceReaders implements PieceReaders, AutoCloseable {
  private final EngineResources workspace;
  private final FileSink sink;
  private final Consumer<StoredChunk> batch;
  private final MemoryBudget.Reservation readAhead;
  private final long mostReadAhead;
  private final ExecutorService threads = ComputeThreads.executor();

  LocalPieceReaders(
      EngineResources workspace, FileSink sink, Consumer<StoredChunk> batch, int loads) {
    this.mostReadAhead = workspace.budget().quota(MemoryUse.READ_AHEAD).limit() / loads;
    this.workspace = workspace;
    this.sink = sink;
    this.batch = batch;
    this.readAhead = workspace.budget().open(MemoryUse.READ_AHEAD);
  }

  @Override
  public long pieceMemory() {
    return memoryShare() / 2;
  }

  @Override
  public int window(long bytesEach) {
    return PieceReaders.window(memoryShare(), bytesEach, workspace.slots().forPieces());
  }

  @Override
  public Future<Optional<Read>> start(Piece piece, ByteBuffer bytes) {
    InputStream in = new ByteBufferBackedInputStream(bytes.slice());
    return threads.submit(
        () ->
            StoredPiece.read(piece, in, sink, workspace.scratch(), workspace.slots(), null)
                .asRead(batch));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
    readAhead.close();
  }

  private long memoryShare() {
    return readAhead.resize(0, mostReadAhead);
  }
}
