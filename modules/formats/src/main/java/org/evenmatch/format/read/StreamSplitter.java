package org.evenmatch.format.read;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.evenmatch.format.Piece;
import org.evenmatch.format.PieceQueue;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.format.RecordSink;
import org.evenmatch.record.RecordChunk;

/** Cuts text or binary MARC into pieces as it comes, each of which fills about one chunk. */
final class StreamSplitter {
  /** What is left to read in sequence: always the file's end, and at worst all of it. */
  record Rest(Piece piece, InputStream bytes) {}

  /** Leaves room for a piece whose records are shorter than those so far. */
  private static final int ROWS = RecordChunk.MAX_ROWS * 15 / 16;

  /** The one thread that takes a file in cannot keep more readers busy. */
  private static final int ENOUGH_PIECES = 8;

  private StreamSplitter() {}

  @SuppressWarnings(
      "ByteBufferBackingArray") // The queue returns the buffers that are wrapped here.
  static Rest read(Piece file, InputStream in, PieceReaders readers, RecordSink sink)
      throws IOException {
    int wanted = readers.pieceBytes();
    byte[] buffer = in.readNBytes(wanted);
    int filled = buffer.length;
    long offset = 0;
    try (PieceQueue queue = new PieceQueue(file, readers, sink)) {
      while (filled >= wanted && !queue.isStopped()) {
        int cut = RecordBoundaries.last(file, buffer, filled);
        // A file is judged by its start, so the first piece must not be short.
        cut = offset == 0 && cut < filled / 2 ? 0 : cut;
        if (cut > 0) {
          queue.start(offset, null, ByteBuffer.wrap(buffer, 0, cut));
        } else if (wanted >= readers.pieceBytes()) {
          break;
        }
        // The first piece gives the header, and the size of a row. MARC has no header, and long
        // rows.
        boolean waits = offset == 0 && !file.format().isMarc();
        ByteBuffer free = queue.keepAllBut(waits ? 0 : readers.window(buffer.length));
        offset += cut;
        int most = Math.max(mostBytes(file, offset, readers), filled - cut + 1);
        wanted =
            cut == 0 || (queue.kept() == 0 && file.format().isMarc())
                ? readers.pieceBytes()
                : Math.clamp(
                    queue.keptBytes() * ROWS / Math.max(1, queue.rows()),
                    Math.max(readers.pieceBytes() / 16, filled - cut + 1),
                    most);
        byte[] next =
            free != null && free.capacity() >= wanted
                ? free.array()
                : new byte[wanted + wanted / 32];
        filled -= cut;
        System.arraycopy(buffer, cut, next, 0, filled);
        buffer = next;
        filled += in.readNBytes(buffer, filled, wanted - filled);
      }
      queue.keepAllBut(0);
      List<InputStream> rest = new ArrayList<>();
      queue.left().forEach(piece -> rest.add(piece.stream()));
      rest.add(new ByteArrayInputStream(buffer, 0, filled));
      rest.add(CloseShieldInputStream.wrap(in));
      return new Rest(
          file.at(queue.state(), queue.keptBytes(), null),
          new SequenceInputStream(Collections.enumeration(rest)));
    }
  }

  /**
   * A usual piece of MARC fills only a quarter of a chunk, and each costs three synced files. So a
   * long file gets larger pieces, as long as the memory holds enough of them.
   */
  private static int mostBytes(Piece file, long offset, PieceReaders readers) {
    int larger = 2 * readers.pieceBytes();
    return file.format().isMarc()
            && offset >= 2L * larger
            && readers.window(larger) >= Math.min(ENOUGH_PIECES, readers.window(1))
        ? larger
        : readers.pieceBytes();
  }
}
