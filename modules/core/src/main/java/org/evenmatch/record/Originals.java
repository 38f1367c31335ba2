package org.evenmatch.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.jspecify.annotations.Nullable;

/**
 * The records of some rows as they were loaded, for the rows that have such an original. Originals
 * are several times the size of the fields, so they stay compressed in pages until one is asked
 * for. Selecting and joining rows shares the pages.
 */
public final class Originals {
  /** Any number of rows without originals. */
  public static final Originals NONE = new Originals(new Shelf(List.of()), new int[0]);

  /**
   * A page ends with the original that takes it past this size. See journal/marc-stored-once.md.
   */
  private static final int PAGE_BYTES = 500 << 10;

  private static final int NO_SLOT = -1;

  /**
   * Consecutive rows.
   *
   * @param frame their originals in a form of {@link TagStreams}, as one zstd frame, or as two if
   *     they have a head; empty if they have none
   */
  public record Page(int rows, byte[] frame) {
    /** Rows without originals. */
    public static Page gap(int rows) {
      return new Page(rows, new byte[0]);
    }

    public boolean isGap() {
      return frame.length == 0;
    }

    /** The size of the head's frame, or 0. */
    public int headBytes() {
      int first = isGap() ? 0 : Compression.frameBytes(frame, 0);
      return first < frame.length ? first : 0;
    }
  }

  private final Shelf shelf;

  /** Each row's place among the rows of all pages. Rows past the array's end have no original. */
  private final int[] slots;

  private Originals(Shelf shelf, int[] slots) {
    this.shelf = shelf;
    this.slots = slots;
  }

  /** The rows of these pages. */
  public static Originals of(List<Page> pages) {
    Shelf shelf = new Shelf(List.copyOf(pages));
    int[] slots = IntStream.range(0, shelf.firstSlots[pages.size()]).toArray();
    for (int page = 0; page < pages.size(); page++) {
      if (pages.get(page).isGap()) {
        Arrays.fill(slots, shelf.firstSlots[page], shelf.firstSlots[page + 1], NO_SLOT);
      }
    }
    return pages.stream().allMatch(Page::isGap) ? NONE : new Originals(shelf, slots);
  }

  /** The originals of several chunks' rows, one after another. */
  public static Originals concatenate(List<RecordChunk> chunks) {
    return of(
        chunks.stream().flatMap(chunk -> chunk.originals().pages(chunk.rows()).stream()).toList());
  }

  public boolean has(int row) {
    return slot(row) != NO_SLOT;
  }

  /** A copy of a row's original. Rows are cheapest in rising order, as one page stays open. */
  public byte @Nullable [] get(int row) {
    return has(row) ? shelf.get(slots[row]) : null;
  }

  public Originals select(int[] rows) {
    return slots.length == 0
        ? NONE
        : new Originals(shelf, Arrays.stream(rows).map(this::slot).toArray());
  }

  /** The size of the pages that these originals keep on the heap. */
  public long heldBytes() {
    return shelf.pages.stream().mapToLong(page -> page.frame().length).sum();
  }

  /**
   * Pages with exactly the first so many rows. A page whose rows are all there is not rewritten.
   */
  public List<Page> pages(int rows) {
    Builder result = new Builder();
    for (int row = 0; row < Math.min(rows, slots.length); row++) {
      if (has(row)) {
        Page whole = wholePageAt(row, rows);
        if (whole == null) {
          byte[] original = shelf.get(slots[row]);
          result.add(row, original, original.length);
        } else {
          result.add(row, whole);
          row += whole.rows() - 1;
        }
      }
    }
    return result.finish(rows);
  }

  private @Nullable Page wholePageAt(int row, int rows) {
    int number = shelf.pageOf(slots[row]);
    Page page = shelf.pages.get(number);
    for (int i = 0; i < page.rows(); i++) {
      if (row + i >= rows || slot(row + i) != shelf.firstSlots[number] + i) {
        return null;
      }
    }
    return page;
  }

  private int slot(int row) {
    return row < slots.length ? slots[row] : NO_SLOT;
  }

  /** Pages, of which the one read last is kept open. */
  private static final class Shelf {
    private record Open(int page, OpenPage content) {}

    final List<Page> pages;
    final int[] firstSlots;
    private volatile @Nullable Open latest;

    Shelf(List<Page> pages) {
      this.pages = pages;
      firstSlots = new int[pages.size() + 1];
      for (int page = 0; page < pages.size(); page++) {
        firstSlots[page + 1] = firstSlots[page] + pages.get(page).rows();
      }
    }

    int pageOf(int slot) {
      int found = Arrays.binarySearch(firstSlots, slot);
      return found >= 0 ? found : -found - 2;
    }

    byte[] get(int slot) {
      int page = pageOf(slot);
      Open open = latest;
      if (open == null || open.page() != page) {
        open = new Open(page, OpenPage.of(pages.get(page)));
        latest = open;
      }
      return open.content().get(slot - firstSlots[page]);
    }
  }

  /** Compresses originals as they come, while they are still in the processor's cache. */
  public static final class Builder {
    private final List<Page> pages = new ArrayList<>();
    private final ByteWriter open = new ByteWriter();
    private @Nullable TagStreams streams;

    /** The rows in the pages, and those in the open one. */
    private int closedRows;

    private int openRows;
    private long closedBytes;
    private int latestStart;

    /** Gives a row its original. Rows must rise, and those that are passed over have none. */
    public void add(int row, byte[] original, int length) {
      if (row > closedRows + openRows || open.size() >= PAGE_BYTES) {
        closeUpTo(row);
      }
      if (streams == null && TagStreams.suits(open)) {
        streams = new TagStreams();
        open.room(PAGE_BYTES);
      }
      open.writeInt(length);
      latestStart = open.size();
      open.write(original, 0, length);
      openRows++;
    }

    private void add(int row, Page page) {
      closeUpTo(row);
      close(page);
    }

    /** Replaces all but the first {@code kept} bytes of the latest original by those of another. */
    public void amendLatest(int kept, byte[] original, int length) {
      open.truncate(latestStart + kept);
      open.write(original, kept, length - kept);
      ByteWriter.setInt(open.array(), latestStart - Integer.BYTES, length);
    }

    /** About the heap that it takes. */
    public long heldBytes() {
      return closedBytes + open.size();
    }

    /** Gives the pages of so many rows, and starts anew. */
    public List<Page> finish(int rows) {
      closeUpTo(rows);
      List<Page> all = List.copyOf(pages);
      pages.clear();
      closedRows = 0;
      closedBytes = 0;
      return all;
    }

    private void closeUpTo(int row) {
      if (openRows > 0) {
        close(new Page(openRows, compress()));
        open.truncate(0);
        openRows = 0;
      }
      if (row > closedRows) {
        close(Page.gap(row - closedRows));
      }
    }

    private byte[] compress() {
      return streams != null && TagStreams.suits(open)
          ? streams.compress(open, openRows)
          : Compression.compressQuickly(open);
    }

    private void close(Page page) {
      pages.add(page);
      closedRows += page.rows();
      closedBytes += page.frame().length;
    }
  }
}
