package org.evenmatch.embedded;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.dataset.StoredChunk;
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
  private final ExecutorService threads = ComputeThreads.executor();

  LocalPieceReaders(EngineResources workspace, FileSink sink, Consumer<StoredChunk> batch) {
    this.workspace = workspace;
    this.sink = sink;
    this.batch = batch;
  }

  @Override
  public long pieceMemory() {
    return workspace.memory() / 16;
  }

  @Override
  public int window(long bytesEach) {
    return PieceReaders.window(workspace.memory() / 8, bytesEach, workspace.slots().forPieces());
  }

  @Override
  public Future<Optional<Read>> start(Piece piece, ByteBuffer bytes) {
    InputStream in = new ByteBufferBackedInputStream(bytes.slice());
    return threads.submit(
        () ->
            StoredPiece.read(piece, in, sink, workspace.scratch(), workspace.slots())
                .asRead(batch));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
