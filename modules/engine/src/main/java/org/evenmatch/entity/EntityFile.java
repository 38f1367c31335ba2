package org.evenmatch.entity;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.dataset.StoredFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/**
 * The records whose ids hash to one part. Each {@link Listing} has the same number of pages, and
 * puts a record into the page that the hash of its group's id chooses.
 */
final class EntityFile {
  private static final int VERSION = 1;
  private static final int FIRST_PAGE_BYTES = 24 << 10;

  /** A read fetches so many bytes before its turn. */
  private static final int EARLY_BYTES = 256 << 10;

  /** The lists of a file, in order. Only the first is there unless the rules split a component. */
  enum Listing {
    /** Every record with its entity. */
    ENTITIES(0),
    /** The records of split components, each with its component. */
    SPLIT(1),
    /** Those of them that have a source. */
    SPLIT_WITH_SOURCE(2);

    private final int position;

    Listing(int position) {
      this.position = position;
    }

    int firstPage(int pages) {
      return position * pages;
    }
  }

  /** Collects the rows of one file. */
  static final class Writer {
    private final List<ByteWriter> pages;
    private final int count;
    private long records;
    private long entities;
    private long split;

    Writer(int count, boolean withComponents) {
      this.count = count;
      this.pages =
          IntStream.range(0, withComponents ? Listing.values().length * count : count)
              .mapToObj(page -> page < count ? new ByteWriter(FIRST_PAGE_BYTES) : new ByteWriter())
              .toList();
    }

    void add(IdView id, IdView entity) {
      write(Listing.ENTITIES, id, entity);
      records++;
      entities += entity.same(id) ? 1 : 0;
    }

    /** Adds a record of a component that was split. */
    void addSplit(IdView id, IdView entity, IdView component, boolean hasSource) {
      add(id, entity);
      write(Listing.SPLIT, id, component);
      if (hasSource) {
        write(Listing.SPLIT_WITH_SOURCE, id, component);
      }
      split++;
    }

    private void write(Listing listing, IdView id, IdView group) {
      ByteWriter page = pages.get(listing.firstPage(count) + pageOf(group, count));
      id.write(page);
      group.writeAfter(id, page);
    }

    SaveEntities.Counts save(FileSink sink) {
      List<byte[]> frames = pages.stream().map(Compression::compress).toList();
      ByteWriter out = new ByteWriter();
      int offset = tableOffset(frames.size() + 1);
      out.writeByte(VERSION);
      out.writeInt(offset);
      for (byte[] frame : frames) {
        offset += frame.length;
        out.writeInt(offset);
      }
      frames.forEach(out::write);
      sink.save(out);
      return new SaveEntities.Counts(records, entities, split);
    }
  }

  private EntityFile() {}

  static int pageOf(IdView entity, int pages) {
    // The upper bits chose the part of the entity's first record.
    return IdView.partition(Long.rotateLeft(entity.hash(), Integer.SIZE), pages);
  }

  /**
   * Visits the id and entity of each row in a run of pages. Reads that share a visitor take turns,
   * as a page of a large entity may be all of a file.
   */
  static void read(
      FileSource files, FileRef file, int firstPage, int endPage, BiConsumer<IdView, IdView> rows) {
    ByteReader table = new ByteReader(files.read(file, 0, tableOffset(endPage + 1)));
    StoredFiles.checkVersion(file, table.readByte(), VERSION);
    table.skip(firstPage * Integer.BYTES);
    int[] offsets = new int[endPage - firstPage + 1];
    Arrays.setAll(offsets, _ -> table.readInt());
    int length = offsets[offsets.length - 1] - offsets[0];
    byte[] early = length <= EARLY_BYTES ? files.read(file, offsets[0], length) : null;
    synchronized (rows) {
      visit(early == null ? files.read(file, offsets[0], length) : early, offsets, rows);
    }
  }

  private static void visit(byte[] frames, int[] offsets, BiConsumer<IdView, IdView> rows) {
    IdView id = new IdView();
    IdView entity = new IdView();
    for (int page = 1; page < offsets.length; page++) {
      byte[] frame =
          Arrays.copyOfRange(frames, offsets[page - 1] - offsets[0], offsets[page] - offsets[0]);
      for (ByteReader in = new ByteReader(Compression.decompress(frame)); in.hasMore(); ) {
        rows.accept(id.read(in), entity.readAfter(id, in));
      }
    }
  }

  private static int tableOffset(int page) {
    return 1 + page * Integer.BYTES;
  }
}
