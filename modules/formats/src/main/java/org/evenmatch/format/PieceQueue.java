package org.evenmatch.format;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import org.evenmatch.base.Waits;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file's pieces at once, and keeps them in order. Each is read from the {@link ReaderState}
 * that was known at its start. The first that fails, or for which that made a difference, stops the
 * queue; the caller then reads on from there in sequence, and so meets any fault in its proper
 * place.
 */
public final class PieceQueue implements AutoCloseable {
  /** A piece that is not kept yet. */
  public record Started(Piece piece, ByteBuffer bytes, Future<Optional<PieceReaders.Read>> read) {
    @SuppressWarnings("ByteBufferBackingArray") // A piece wraps the start of an array.
    public InputStream stream() {
      return new ByteArrayInputStream(bytes.array(), 0, bytes.limit());
    }
  }

  private final Piece file;
  private final PieceReaders readers;
  private final RecordSink sink;
  private final Deque<Started> started = new ArrayDeque<>();
  private ReaderState state;
  private boolean stopped;
  private int kept;
  private long rows;
  private long keptBytes;

  public PieceQueue(Piece file, PieceReaders readers, RecordSink sink) {
    this.file = file;
    this.readers = readers;
    this.sink = sink;
    state = file.state();
  }

  public void start(long offset, Piece.@Nullable Groups groups, ByteBuffer bytes) {
    Piece piece = file.at(state, offset, groups);
    started.add(new Started(piece, bytes, readers.start(piece, bytes.slice())));
  }

  /** Waits until at most so many pieces are left. Returns the bytes of the last that it kept. */
  public @Nullable ByteBuffer keepAllBut(int left) {
    ByteBuffer free = null;
    while (!stopped && started.size() > left) {
      Started next = started.getFirst();
      ReaderState assumed = next.piece.state();
      PieceReaders.Read read = Waits.result(next.read).orElse(null);
      ReaderState after = read == null ? null : state.after(assumed, read.state());
      if (read == null || after == null) {
        stopped = true;
        close();
        break;
      }
      long shift = state.count() - assumed.count();
      read.rejects().forEach(reject -> sink.reject(reject.shifted(shift)));
      read.flaws().forEach(flaw -> sink.flawed(flaw.shifted(shift)));
      sink.accept(read);
      rows += read.rows();
      kept++;
      keptBytes += next.bytes.limit();
      state = after;
      free = started.removeFirst().bytes;
    }
    return free;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** How many pieces are kept. */
  public int kept() {
    return kept;
  }

  /** The reader's state after them. */
  public ReaderState state() {
    return state;
  }

  public long keptBytes() {
    return keptBytes;
  }

  /** Their rows. */
  public long rows() {
    return rows;
  }

  /** The pieces that are not kept. */
  public List<Started> left() {
    return List.copyOf(started);
  }

  @Override
  public void close() {
    started.forEach(piece -> piece.read.cancel(true));
  }
}
