package org.evenmatch.format;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.evenmatch.record.LossyOriginals;
import org.jspecify.annotations.Nullable;

/** Has {@link RecordFiles#readPiece} run on other threads or nodes, and holds what it finds. */
public interface PieceReaders {
  /**
   * A piece that was read ahead of its turn.
   *
   * @param rows its records and deletions
   * @param keep adds them to the sink, after all that the sink has
   */
  record Read(
      ReaderState state,
      int rows,
      List<RejectedRecord> rejects,
      List<Reject> flaws,
      Set<String> enclosedIds,
      @Nullable LossyOriginals lossy,
      Runnable keep) {}

  /** The most bytes of a piece that is held in memory. */
  default int pieceBytes() {
    return 6 << 20;
  }

  /** The most memory that a piece of Parquet may hold, with the index of its rows. */
  long pieceMemory();

  /** How many pieces may be started and not yet kept, if each holds so many bytes. */
  int window(long bytesEach);

  /** A window that fits this memory, and keeps so many readers busy. */
  static int window(long memory, long bytesEach, int readers) {
    return Math.clamp(memory / bytesEach - 1, 1, readers + readers / 2);
  }

  /** Starts to read. The result is empty if the piece cannot be read by itself. */
  Future<Optional<Read>> start(Piece piece, ByteBuffer bytes);
}
