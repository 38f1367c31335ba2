package org.evenmatch.dataset.segment;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.CitedColumn;
import org.evenmatch.record.Originals;
import org.evenmatch.record.Originals.Page;
import org.jspecify.annotations.Nullable;

/**
 * The end of a segment that has {@link Originals}: a directory, the pages' heads, and their rests.
 *
 * <p>The directory has each page's rows and the size of its rest as {@code var}, and then that of
 * its head if any page has one. Rows without an original have size 0. A head and a rest are one
 * zstd frame each, and make up either form of {@code record/TagStreams}.
 *
 * @param rows how many of the segment's rows have an original
 * @param bytes the size of all three parts
 * @param headBytes that of the heads, if there are any
 */
public record StoredOriginals(
    int rows,
    int directoryBytes,
    int bytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer headBytes) {
  /** A page's rows, and where its two frames lie in the file. */
  private record Entry(int first, int rows, Extent head, Extent rest) {
    boolean hasAny(BitSet wanted) {
      return rest.size() > 0 && wanted.previousSetBit(first + rows - 1) >= first;
    }
  }

  private record Opened(List<Entry> pages, FileSource source) {}

  /** Adds the pieces that hold some pages. Returns null if they have no original. */
  static @Nullable StoredOriginals encode(List<Page> pages, List<byte[]> pieces) {
    int rows = pages.stream().filter(page -> !page.isGap()).mapToInt(Page::rows).sum();
    if (rows == 0) {
      return null;
    }
    int heads = pages.stream().mapToInt(Page::headBytes).sum();
    ByteWriter directory = new ByteWriter();
    ByteWriter frames = new ByteWriter(pages.stream().mapToInt(page -> page.frame().length).sum());
    for (Page page : pages) {
      directory.writeVar(page.rows());
      directory.writeVar(page.frame().length - page.headBytes());
      if (heads > 0) {
        directory.writeVar(page.headBytes());
      }
      frames.write(page.frame(), 0, page.headBytes());
    }
    for (Page page : pages) {
      frames.write(page.frame(), page.headBytes(), page.frame().length - page.headBytes());
    }
    pieces.add(directory.toArray());
    pieces.add(frames.array());
    return new StoredOriginals(
        rows, directory.size(), directory.size() + frames.size(), heads > 0 ? heads : null);
  }

  /** The size of what a reader of {@link CitedColumn}s fetches. */
  int citedBytes() {
    return headBytes == null ? 0 : directoryBytes + headBytes;
  }

  /**
   * Fetches the pages that hold any of the wanted rows. The rows of the others have no original.
   */
  Originals read(FileSource files, FileRef file, int start, BitSet wanted) {
    Opened opened = open(files, file, new Extent(start, bytes), wanted);
    FileSource source = opened.source;
    List<Page> pages = new ArrayList<>();
    for (Entry page : opened.pages) {
      if (page.hasAny(wanted)) {
        ByteWriter frames = new ByteWriter(page.head.size() + page.rest.size());
        frames.write(fetch(source, file, page.head));
        frames.write(fetch(source, file, page.rest));
        pages.add(new Page(page.rows, frames.array()));
      } else {
        pages.add(Page.gap(page.rows));
      }
    }
    return Originals.of(pages);
  }

  /** Gives some columns all pages, and fetches the heads of those with wanted rows. */
  void fill(FileSource files, FileRef file, int start, BitSet wanted, List<CitedColumn> columns) {
    Opened opened = open(files, file, new Extent(start, citedBytes()), wanted);
    ByteWriter head = new ByteWriter();
    for (Entry page : opened.pages) {
      if (page.hasAny(wanted) && page.head.size() > 0) {
        Compression.decompress(fetch(opened.source, file, page.head), 0, page.head.size(), head);
      }
      columns.forEach(column -> column.addPage(head.array(), page.first, page.rows, wanted));
    }
  }

  /** Each read may be a call, so a range is fetched whole if most of its pages are wanted. */
  private Opened open(FileSource files, FileRef file, Extent range, BitSet wanted) {
    if (range.size() <= SharedFiles.CALL_BYTES || wanted.cardinality() > rows / 2) {
      FileSource whole = prefetch(files, file, range);
      return new Opened(directory(whole, file, range.offset()), whole);
    }
    List<Entry> pages = directory(files, file, range.offset());
    long needed = pages.stream().filter(page -> page.hasAny(wanted)).count();
    return new Opened(pages, needed > 1 + pages.size() / 2 ? prefetch(files, file, range) : files);
  }

  private static FileSource prefetch(FileSource files, FileRef file, Extent range) {
    byte[] all = fetch(files, file, range);
    return (_, offset, length) ->
        Arrays.copyOfRange(all, offset - range.offset(), offset - range.offset() + length);
  }

  private static byte[] fetch(FileSource source, FileRef file, Extent range) {
    return range.size() == 0 ? new byte[0] : source.read(file, range.offset(), range.size());
  }

  private List<Entry> directory(FileSource source, FileRef file, int start) {
    List<Entry> pages = new ArrayList<>();
    ByteReader in = new ByteReader(source.read(file, start, directoryBytes));
    int head = start + directoryBytes;
    int rest = head + (headBytes == null ? 0 : headBytes);
    for (int first = 0; in.hasMore(); ) {
      int count = in.readVarInt();
      int restSize = in.readVarInt();
      int headSize = headBytes == null ? 0 : in.readVarInt();
      pages.add(new Entry(first, count, new Extent(head, headSize), new Extent(rest, restSize)));
      first += count;
      head += headSize;
      rest += restSize;
    }
    return pages;
  }
}
