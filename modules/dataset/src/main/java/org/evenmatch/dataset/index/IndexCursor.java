package org.evenmatch.dataset.index;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.evenmatch.base.ByteReader;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** Walks one index's entries within a hash range, holding a bounded number of them. */
public final class IndexCursor {
  private static final IdHash NONE = new IdHash(0, 0, 0, 0, 0);

  /** The index's place among those merged. Of two entries for one id, the later index's wins. */
  final int rank;

  /** The upper half of the entry's hash, or the highest one at the end. */
  long high;

  public IdHash id = NONE;
  public int position;
  public boolean ended;

  private final Run base;
  private final Run delta;

  public IndexCursor(
      FileSource files, List<IndexFile> index, HashRange range, int rank, int bufferBytes) {
    this(
        new Run(files, IndexFile.baseOf(index), range, bufferBytes, IntUnaryOperator.identity()),
        new Run(
            files, IndexFile.deltaOf(index), range, bufferBytes / 4, IntUnaryOperator.identity()),
        rank);
  }

  /** Walks the entries that only one of two runs has. */
  public IndexCursor(Run base, Run delta, int rank) {
    this.base = base;
    this.delta = delta;
    this.rank = rank;
  }

  /** Moves to the next entry, or ends. */
  public IndexCursor advance() {
    while (delta.hasEntry()) {
      int order = base.hasEntry() ? base.id.compareTo(delta.id) : 1;
      order = order != 0 ? order : Integer.compare(base.position, delta.position);
      if (order != 0) {
        return take(order < 0 ? base : delta);
      }
      base.taken = true;
      delta.taken = true;
    }
    if (base.hasEntry()) {
      return take(base);
    }
    ended = true;
    high = Long.MAX_VALUE;
    return this;
  }

  /** Moves to the next entry whose hash is at least this, or ends. */
  void advanceTo(long least) {
    base.skipBelow(least);
    delta.skipBelow(least);
    advance();
  }

  /** Orders cursors by entry and then by rank, with ended ones last. */
  boolean precedes(IndexCursor other) {
    if (ended || other.ended) {
      return !ended;
    }
    int order = id.compareTo(other.id);
    return order != 0 ? order < 0 : rank < other.rank;
  }

  private IndexCursor take(Run run) {
    run.taken = true;
    id = run.id;
    high = id.high();
    position = run.position;
    return this;
  }

  /** Reads one ascending run of index files. */
  public static final class Run {
    private final FileSource files;
    private final List<IndexFile> index;
    private final HashRange range;
    private final int bufferBytes;
    private final IntUnaryOperator renumber;
    private @Nullable IndexPages pages;
    private IndexPages.Span unread = new IndexPages.Span(0, 0);
    private boolean checked;
    private ByteReader buffer = new ByteReader(new byte[0]);
    private int file = -1;
    private IdHash id = NONE;
    private int position;
    private boolean taken = true;
    private boolean ended;

    /** {@code renumber} gives an entry's position from the stored one. */
    public Run(
        FileSource files,
        List<IndexFile> index,
        HashRange range,
        int bufferBytes,
        IntUnaryOperator renumber) {
      this.files = files;
      this.index = range.filesOf(index);
      this.range = range;
      this.bufferBytes = bufferBytes;
      this.renumber = renumber;
    }

    /** Moves on if the entry in hand is taken. */
    private boolean hasEntry() {
      if (taken) {
        taken = false;
        ended = !next();
      }
      return !ended;
    }

    private void skipBelow(long least) {
      while (hasEntry() && id.high() < least) {
        passOver(least);
        taken = true;
      }
    }

    /** Passes the entries in the buffer whose hashes are below this, without decoding them. */
    private void passOver(long least) {
      byte[] bytes = buffer.array();
      int at = buffer.position();
      while (at < buffer.end() && ByteReader.longAt(bytes, at) < least) {
        at += IdHash.sizeAt(bytes, at, checked) + Integer.BYTES;
      }
      buffer.skip(at - buffer.position());
    }

    private boolean next() {
      while (!buffer.hasMore()) {
        if (!fill()) {
          return false;
        }
        passOver(range.first());
      }
      id = IdHash.read(buffer, checked);
      position = renumber.applyAsInt(buffer.readInt());
      return id.high() <= range.last();
    }

    private boolean fill() {
      while (pages == null || unread.first() == unread.end()) {
        if (++file >= index.size()) {
          return false;
        }
        pages = new IndexPages(index.get(file), files);
        checked = pages.areChecked();
        unread = pages.holding(range);
      }
      IndexPages.Span next = pages.start(unread, bufferBytes);
      buffer = new ByteReader(pages.read(next));
      unread = new IndexPages.Span(next.end(), unread.end());
      if (unread.first() == unread.end()) {
        pages = null;
      }
      return true;
    }
  }
}
