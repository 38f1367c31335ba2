package org.evenmatch.io;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.dataset.write.ReusableRows;
import org.evenmatch.dataset.write.StoredChunk;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.Piece;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.RejectedRecord;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.LossyOriginals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * What a piece of a file held. Its records are stored, but have no place in a batch yet.
 *
 * @param state null if it cannot be read by itself
 */
public record StoredPiece(
    @Nullable ReaderState state,
    List<StoredChunk> chunks,
    List<RejectedRecord> rejects,
    List<Reject> flaws,
    Set<String> enclosedIds,
    @Nullable LossyOriginals lossy) {
  /** A file with more rejects in one piece is read in sequence. */
  private static final int MOST_REJECTS = 2000;

  private static final int MOST_ENCLOSED_IDS = 20_000;

  /**
   * Reads and stores a piece, once one of the slots is free. {@code known} is what the batch's
   * writer knows, or null if the records need no digests.
   */
  public static StoredPiece read(
      Piece piece,
      InputStream bytes,
      FileSink sink,
      Path scratch,
      ChunkSlots slots,
      @Nullable KnownRecords known)
      throws IOException {
    Found found = new Found(sink, slots.budget(), known);
    try (var _ = slots.budget().reserve(MemoryUse.PIECE)) {
      ReaderState state = RecordFiles.readPiece(piece, bytes, scratch, found);
      return new StoredPiece(
          state, found.chunks, found.rejects, found.flaws, found.enclosedIds, found.lossy);
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }
      return new StoredPiece(null, List.of(), List.of(), List.of(), Set.of(), null);
    }
  }

  /** The piece as its file's reader takes it. Keeping it gives its chunks to {@code batch}. */
  public Optional<PieceReaders.Read> asRead(Consumer<StoredChunk> batch) {
    int rows = chunks.stream().mapToInt(StoredChunk::entries).sum();
    return Optional.ofNullable(state)
        .map(
            left ->
                new PieceReaders.Read(
                    left, rows, rejects, flaws, enclosedIds, lossy, () -> chunks.forEach(batch)));
  }

  private static final class Found implements RecordSink {
    final List<StoredChunk> chunks = new ArrayList<>();
    final List<RejectedRecord> rejects = new ArrayList<>();
    final List<Reject> flaws = new ArrayList<>();
    final Set<String> enclosedIds = new HashSet<>();
    @Nullable LossyOriginals lossy;
    private final FileSink sink;
    private final MemoryBudget budget;
    private final @Nullable KnownRecords known;

    Found(FileSink sink, MemoryBudget budget, @Nullable KnownRecords known) {
      this.known = known;
      this.sink = sink;
      this.budget = budget;
    }

    @Override
    public MemoryBudget budget() {
      return budget;
    }

    @Override
    public @Nullable KnownRecords known() {
      return known;
    }

    @Override
    public void accept(RecordChunk chunk) {
      if (chunk.rows() > 0) {
        chunks.add(
            StoredChunk.write(chunk, sink, known instanceof ReusableRows rows ? rows : null));
      }
    }

    @Override
    public boolean wouldReplaceItsStart(String id) {
      throw Failure.badInput("only the batch's own reader knows the records before " + id);
    }

    @Override
    public void lost(LossyOriginals some) {
      lossy = LossyOriginals.sum(lossy, some);
    }

    @Override
    public void flawed(Reject flaw) {
      flaws.add(flaw);
    }

    @Override
    public void enclosed(String id) {
      if (enclosedIds.add(id) && enclosedIds.size() > MOST_ENCLOSED_IDS) {
        throw Failure.badInput("the piece has too many lines in quotes");
      }
    }

    @Override
    public void reject(RejectedRecord reject) {
      if (rejects.size() == MOST_REJECTS) {
        RecordSink.super.reject(reject);
      }
      rejects.add(reject);
    }
  }
}
