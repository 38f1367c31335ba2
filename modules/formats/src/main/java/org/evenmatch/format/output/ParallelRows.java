package org.evenmatch.format.output;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.Waits;
import org.jspecify.annotations.Nullable;

/**
 * Formats a table's rows on several threads, and gives the bytes that one {@link RowWriter} would.
 * Only the calling thread writes to the stream. A format that is not made of lines uses no others.
 */
public final class ParallelRows implements AutoCloseable {
  /** So many rows repay a writer of their own. */
  public static final int PAGE_ROWS = 4096;

  /** A run of a few rows may hold on to a large column. */
  private static final int PAGE_RUNS = 8;

  private final Function<OutputStream, RowWriter> open;
  private final OutputStream out;
  private final int atOnce;
  private final RowWriter table;
  private final int headerBytes;
  private final ExecutorService threads = ComputeThreads.executor();
  private final ArrayDeque<Future<byte[]>> pages = new ArrayDeque<>();
  private final List<Consumer<RowWriter>> runs = new ArrayList<>();
  private int rows;
  private final ByteArrayOutputStream pieceBytes = new ByteArrayOutputStream();
  private @Nullable RowWriter pieceWriter;
  private int headerLeft;

  /** Starts the table, as {@code open} does. */
  public ParallelRows(
      TableFormat format, int threads, OutputStream out, Function<OutputStream, RowWriter> open) {
    this.open = open;
    this.out = out;
    atOnce = format.joinsByLines() ? threads : 1;
    table = open.apply(out);
    headerBytes = atOnce == 1 ? 0 : format(open, List.of()).length;
    if (atOnce > 1) {
      table.finish();
    }
  }

  /** Adds a run of about so many rows. It may be written later, so its values must not change. */
  public void add(int count, Consumer<RowWriter> run) {
    if (atOnce == 1) {
      run.accept(table);
      return;
    }
    runs.add(run);
    rows += count;
    if (rows >= PAGE_ROWS || runs.size() == PAGE_RUNS) {
      endPage(atOnce - 1);
    }
  }

  /** Writes a piece of a run that may end inside a row. No other run may come before its last. */
  public void addPiece(Consumer<RowWriter> piece, boolean last) throws IOException {
    if (atOnce == 1) {
      piece.accept(table);
      return;
    }
    if (pieceWriter == null) {
      endPage(0);
      headerLeft = headerBytes;
      pieceWriter = open.apply(pieceBytes);
    }
    piece.accept(pieceWriter);
    if (last) {
      pieceWriter.finish();
      pieceWriter = null;
    }
    int skipped = Math.min(headerLeft, pieceBytes.size());
    headerLeft -= skipped;
    out.write(pieceBytes.toByteArray(), skipped, pieceBytes.size() - skipped);
    pieceBytes.reset();
  }

  /** Completes the table and flushes the stream, which stays open. */
  public void finish() {
    if (atOnce == 1) {
      table.finish();
    } else {
      endPage(0);
    }
  }

  @Override
  public void close() {
    threads.close();
  }

  private void endPage(int unwritten) {
    List<Consumer<RowWriter>> page = List.copyOf(runs);
    pages.add(threads.submit(() -> format(open, page)));
    runs.clear();
    rows = 0;
    try {
      while (pages.size() > unwritten) {
        byte[] bytes = Waits.result(pages.remove());
        out.write(bytes, headerBytes, bytes.length - headerBytes);
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] format(
      Function<OutputStream, RowWriter> open, List<Consumer<RowWriter>> page) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    RowWriter writer = open.apply(bytes);
    page.forEach(run -> run.accept(writer));
    writer.finish();
    return bytes.toByteArray();
  }
}
