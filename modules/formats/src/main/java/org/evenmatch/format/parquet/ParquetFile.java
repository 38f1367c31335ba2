package org.evenmatch.format.parquet;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode.GroupNode;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.HexIds;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.parquet.ParquetBytes.Views;

/** The schema and the row groups of a Parquet file. */
final class ParquetFile implements Closeable {
  private static final ValueLayout.OfInt WORD =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final int MAGIC = ByteBuffer.wrap(ParquetFooter.MAGIC).getInt();
  private static final byte FIRST_THRIFT_FIELD = 0x15;

  /** A column's chunk takes 40 to 80 bytes there, and is decoded into a dozen objects. */
  private static final int HEAP_PER_FOOTER_BYTE = 12;

  /** What the footer says, and its bytes if they are known. */
  private record Layout(
      byte[] footer,
      FileSchema schema,
      List<RowGroup> groups,
      NavigableSet<Long> starts,
      Map<Integer, ColumnHint> hints,
      SparkCalendar calendar,
      SparkCalendar int96Calendar,
      PandasFrame frame,
      boolean ofIceberg) {}

  /**
   * Every piece of a file brings the same footer, which may describe thousands of columns' chunks.
   */
  private static volatile WeakReference<Layout> latest = new WeakReference<>(null);

  private final WorkingMemory memory =
      new WorkingMemory("reading the footer of a Parquet file with so many row groups and columns");
  private final Set<HexIds> hexIds = ConcurrentHashMap.newKeySet();
  private final ParquetBytes content;
  private final long size;
  private final long lacking;
  private final HardwoodPages pages;
  private final Layout layout;
  private final List<RowGroup> groups;

  /**
   * Opens a file that lacks so many bytes before the row groups that will be read.
   *
   * @param footer that with which it ends, or no bytes
   */
  ParquetFile(ParquetBytes content, long lacking, byte[] footer, HardwoodPages pages)
      throws IOException {
    this.pages = pages;
    this.lacking = lacking;
    this.content = content;
    size = content.size();
    layout = layoutOf(footer);
    groups = layout.groups;
  }

  private Layout layoutOf(byte[] footer) throws IOException {
    Layout known = latest.get();
    if (known == null || !Arrays.equals(known.footer, footer)) {
      known = readLayout(footer);
      if (footer.length > 0) {
        latest = new WeakReference<>(known);
      }
    }
    return known;
  }

  private Layout readLayout(byte[] footer) throws IOException {
    try (Arena arena = Arena.ofShared();
        Views views = content.views(arena);
        ParquetFileReader reader = ParquetFileReader.open(reserved(views), pages.context())) {
      FileSchema schema = reader.getFileSchema();
      List<RowGroup> filled =
          reader.getFileMetaData().rowGroups().stream()
              .filter(group -> group.numRows() != 0)
              .toList();
      Map<String, String> metadata = reader.getFileMetaData().keyValueMetadata();
      return new Layout(
          footer,
          schema,
          filled,
          filled.stream()
              .flatMap(group -> group.columns().stream())
              .filter(chunk -> chunk.metaData() != null)
              .map(ColumnChunk::chunkStartOffset)
              .collect(Collectors.toCollection(TreeSet::new)),
          hints(metadata, schema.getColumnCount()),
          SparkCalendar.of(metadata, false),
          SparkCalendar.of(metadata, true),
          PandasFrame.of(metadata, reader.getFileMetaData().numRows()),
          metadata.containsKey("iceberg.schema"));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private static Map<Integer, ColumnHint> hints(Map<String, String> metadata, int columns) {
    Map<Integer, ColumnHint> arrow = ArrowHints.of(metadata, columns);
    return arrow.isEmpty() ? SparkIntervals.of(metadata, columns) : arrow;
  }

  /** The footer, once there is room to decode it. A damaged one is left to the library. */
  private Footer reserved(Views views) throws IOException {
    if (size >= ParquetFooter.TRAILER
        && views.of(size - Integer.BYTES, Integer.BYTES).get(WORD, 0) == MAGIC
        && startOfFooter(views) >= 0) {
      memory.need(HEAP_PER_FOOTER_BYTE * (size - startOfFooter(views)));
    }
    return new Footer(views);
  }

  GroupNode schema() {
    return layout.schema.getRootNode();
  }

  boolean isOfIceberg() {
    return layout.ofIceberg;
  }

  PandasFrame frame() {
    return layout.frame;
  }

  int groups() {
    return groups.size();
  }

  long rows(int group) {
    return groups.get(group).numRows();
  }

  /** The offset of a row group's first byte. */
  long start(int group) {
    return chunkStarts(group).getMin();
  }

  /** Whether each row group lies before the next. */
  boolean hasGroupsInOrder() {
    long last = 0;
    for (int group = 0; group < groups(); last = chunkStarts(group++).getMax()) {
      if (start(group) <= last || rows(group) < 0) {
        return false;
      }
    }
    return true;
  }

  private LongSummaryStatistics chunkStarts(int group) {
    return groups.get(group).columns().stream()
        .mapToLong(chunk -> chunk.metaData() == null ? 0 : chunk.chunkStartOffset())
        .summaryStatistics();
  }

  /** The most that a row group's texts may take, beside those that repeat the row before. */
  long unpackedLimit() {
    return InputLimits.UNPACKED_FREE_BYTES + InputLimits.UNPACKED_RATIO * (lacking + size);
  }

  /** About the heap that one thread takes for the largest page and dictionary of any column. */
  long memoryToUnpack(int first, int end) throws IOException {
    long most = 0;
    for (RowGroup group : groups.subList(first, end)) {
      for (int column = 0; column < group.columns().size(); column++) {
        ColumnChunk chunk = group.columns().get(column);
        try (Arena arena = Arena.ofConfined();
            Views views = content.views(arena)) {
          MemorySegment bytes = map(chunk, views);
          most =
              Math.max(
                  most, pages.memory(layout.schema.getColumn(column), chunk.metaData(), bytes));
        }
      }
    }
    return most;
  }

  /** What the footer gives as the size of a column in a row group, unpacked. */
  long statedBytes(int group, int column) {
    return groups.get(group).columns().get(column).metaData().totalUncompressedSize();
  }

  void unpack(int group, int column, boolean isId, ParquetCells out) throws IOException {
    ColumnSchema leaf = layout.schema.getColumn(column);
    ColumnChunk chunk = groups.get(group).columns().get(column);
    try (Arena arena = Arena.ofConfined();
        Views views = content.views(arena)) {
      pages.decode(
          leaf,
          chunk.metaData(),
          map(chunk, views),
          new ParquetTexts(
              leaf,
              layout.hints.get(column),
              leaf.type() == PhysicalType.INT96 ? layout.int96Calendar : layout.calendar,
              isId ? hexIds : null,
              out));
    }
  }

  /** Of the row groups that were unpacked. */
  Set<HexIds> hexIds() {
    return hexIds;
  }

  /**
   * Whether one file ends and another starts behind the last chunk. The footer then belongs to the
   * last of them, and would read the first one's pages if they lie alike.
   */
  boolean isJoined() throws IOException {
    try (Arena arena = Arena.ofConfined();
        Views views = content.views(arena)) {
      // The footer's statistics and the page indexes quote values.
      long footer = startOfFooter(views);
      if (hasIndexThatEndsAt(footer)) {
        return false;
      }
      long from = endOfPages(views);
      MemorySegment tail = views.of(from, size - from);
      boolean ended = false;
      for (long at = 1; at <= footer - from - Integer.BYTES; at++) {
        if (tail.get(WORD, at) == MAGIC) {
          // A page header or a footer follows a start, and a footer's length precedes an end.
          if (ended && tail.get(ValueLayout.JAVA_BYTE, at + Integer.BYTES) == FIRST_THRIFT_FIELD) {
            return true;
          }
          ended |= tail.get(ValueLayout.JAVA_BYTE, at - 1) == 0;
        }
      }
      return false;
    }
  }

  private long startOfFooter(Views views) throws IOException {
    long trailer = size - ParquetFooter.TRAILER;
    int length = Integer.reverseBytes(views.of(trailer, Integer.BYTES).get(WORD, 0));
    return trailer - Integer.toUnsignedLong(length);
  }

  /** If the footer finds an index right before itself, its offsets count from our first byte. */
  private boolean hasIndexThatEndsAt(long footer) {
    return groups.stream()
        .flatMap(group -> group.columns().stream())
        .filter(chunk -> chunk.offsetIndexOffset() != null && chunk.offsetIndexLength() != null)
        .anyMatch(
            chunk -> chunk.offsetIndexOffset() + chunk.offsetIndexLength() - lacking == footer);
  }

  /** Where the values end, which may spell anything. */
  private long endOfPages(Views views) throws IOException {
    ColumnChunk last =
        groups.stream()
            .flatMap(group -> group.columns().stream())
            .filter(chunk -> chunk.metaData() != null)
            .max(Comparator.comparingLong(ColumnChunk::chunkStartOffset))
            .orElse(null);
    return last == null
        ? 0
        : last.chunkStartOffset()
            - lacking
            + HardwoodPages.length(last.metaData(), map(last, views));
  }

  int columns() {
    return layout.schema.getColumnCount();
  }

  private MemorySegment map(ColumnChunk chunk, Views views) throws IOException {
    if (!chunk.filePath().isEmpty()) {
      throw new IOException("a column has its values in another file");
    }
    long start = chunk.chunkStartOffset() - lacking;
    // A damaged page must not lead into the next chunk, whose values would pass for this one's.
    Long next = layout.starts.higher(chunk.chunkStartOffset());
    return views.of(start, (next == null ? size : Math.min(size, next - lacking)) - start);
  }

  @Override
  public void close() throws IOException {
    memory.close();
    pages.close();
  }

  /** The library's own mapping would hold the file's disk space until a garbage collection. */
  private final class Footer implements InputFile {
    private final Views views;

    Footer(Views views) {
      this.views = views;
    }

    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      ByteBuffer bytes = views.of(offset, length).asByteBuffer();
      long start = size < ParquetFooter.TRAILER ? -1 : startOfFooter(views);
      if (start < 0 || size - start > Integer.MAX_VALUE) {
        return bytes;
      }
      ByteBuffer footer = views.of(start, size - start).asByteBuffer();
      return ParquetFooter.withTypedGroups(bytes, footer, start - offset);
    }

    @Override
    public long length() {
      return size;
    }

    @Override
    public String name() {
      return "file";
    }

    @Override
    public void open() {}

    @Override
    public void close() {}
  }
}
