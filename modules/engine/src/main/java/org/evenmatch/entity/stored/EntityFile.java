package org.evenmatch.entity.stored;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * The records whose ids hash to one part. Each {@link Listing} has the same number of pages, and
 * puts a record into the page that the hash of its group's id chooses.
 *
 * <p>Since format 6, as many pages of an <i>index</i> follow the listings. A record that is not its
 * entity's first has an entry in the index page that its own id chooses: the lowest two bytes of
 * the id's hash, and the number of its entity's page.
 *
 * <p>A part is a version byte, a 4-byte offset for each page and one for the end, and the pages as
 * zstd frames. A page holds rows of a record id and an entity id, each after its length as {@code
 * var}. An empty entity id stands for the record's own.
 *
 * <p>The upper bits of the XXH3-64 hash of a record's id choose its part, and the lower half of the
 * hash of its entity's id chooses its page. So one part gives a record's entity, and one page of
 * each part gives the members.
 *
 * <p>If the job's rules split a component, two more runs of as many pages follow in each part. The
 * first lists the records of split components, each with its component's first id in place of an
 * entity id. The second repeats those of them that have a source. From format 6 on, every part has
 * all three runs. An entry of the index has its high byte first.
 */
public final class EntityFile {
  private static final int VERSION = 1;
  private static final int FIRST_PAGE_BYTES = 24 << 10;

  /** A read fetches so many bytes before its turn. */
  private static final int EARLY_BYTES = 256 << 10;

  /** The lists of a file, in order. Only the first has rows unless the rules split a component. */
  public enum Listing {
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

    public int firstPage(int pages) {
      return position * pages;
    }

    public int pageOf(IdView group, int pages) {
      return firstPage(pages) + EntityFile.pageOf(group.hash(), pages);
    }
  }

  /** Takes rows of any listing. */
  public interface Rows {
    void add(Listing listing, IdView id, IdView group);
  }

  /** Counts rows that come, or that go. */
  public static final class Tally {
    private long records;
    private long entities;
    private long split;

    public void count(Listing listing, IdView id, IdView group, int sign) {
      if (listing == Listing.ENTITIES) {
        records += sign;
        entities += group.same(id) ? sign : 0;
      } else if (listing == Listing.SPLIT) {
        split += sign;
      }
    }

    public SaveEntities.Counts counts(long patched) {
      return new SaveEntities.Counts(records, entities, split, patched);
    }
  }

  /** Collects the rows of one file. */
  static final class Writer implements Rows {
    private final List<ByteWriter> pages;
    private final int count;
    private final Tally tally = new Tally();

    Writer(int count) {
      this.count = count;
      this.pages =
          IntStream.range(0, firstIndexPage(count) + count)
              .mapToObj(page -> page < count ? new ByteWriter(FIRST_PAGE_BYTES) : new ByteWriter())
              .toList();
    }

    @Override
    public void add(Listing listing, IdView id, IdView group) {
      int number = listing.pageOf(group, count);
      ByteWriter page = pages.get(number);
      id.write(page);
      group.writeAfter(id, page);
      tally.count(listing, id, group, 1);
      if (listing == Listing.ENTITIES && !group.same(id)) {
        long hash = id.hash();
        ByteWriter index = pages.get(firstIndexPage(count) + pageOf(hash, count));
        index.writeByte((int) hash >> Byte.SIZE);
        index.writeByte((int) hash);
        index.writeVar(number);
      }
    }

    SaveEntities.Counts save(FileSink sink) {
      EntityFile.save(pages, sink);
      return tally.counts(0);
    }
  }

  private EntityFile() {}

  private static int pageOf(long hash, int pages) {
    // The upper bits chose the part of the entity's first record.
    return IdView.partition(Long.rotateLeft(hash, Integer.SIZE), pages);
  }

  private static int firstIndexPage(int pages) {
    return Listing.values().length * pages;
  }

  /** The pages of an indexed file that may have a record, other than as its entity's first. */
  static BitSet pagesWith(FileSource files, FileRef file, int pages, IdView id) {
    long hash = id.hash();
    int page = firstIndexPage(pages) + pageOf(hash, pages);
    BitSet found = new BitSet();
    for (ByteReader in = new Pages(files, file, page, page + 1).get(page); in.hasMore(); ) {
      int stored = (in.readByte() & 0xff) << Byte.SIZE | (in.readByte() & 0xff);
      int number = in.readVarInt();
      if (stored == (hash & 0xffff)) {
        found.set(number);
      }
    }
    return found;
  }

  /** Stores pages, each compressed by itself. */
  public static void save(List<ByteWriter> pages, FileSink sink) {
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
  }

  /** A run of stored pages. A long run is fetched only when the first of its pages is wanted. */
  public static final class Pages {
    private final FileSource files;
    private final @Nullable FileRef file;
    private final int first;
    private final int[] offsets;
    private byte @Nullable [] frames;

    /** Without a file, every page is empty. */
    public Pages(FileSource files, @Nullable FileRef file, int first, int end) {
      this.files = files;
      this.file = file;
      this.first = first;
      offsets = new int[end - first + 1];
      if (file != null) {
        ByteReader table = new ByteReader(files.read(file, 0, tableOffset(end + 1)));
        StoredFiles.checkVersion(file, table.readByte(), VERSION);
        table.skip(first * Integer.BYTES);
        Arrays.setAll(offsets, _ -> table.readInt());
        frames = length() <= EARLY_BYTES ? files.read(file, offsets[0], length()) : null;
      }
    }

    public ByteReader get(int page) {
      if (file == null) {
        return new ByteReader(new byte[0]);
      }
      if (frames == null) {
        frames = files.read(file, offsets[0], length());
      }
      int start = offsets[page - first];
      return new ByteReader(
          Compression.decompress(frames, start - offsets[0], offsets[page - first + 1] - start));
    }

    private int length() {
      return offsets[offsets.length - 1] - offsets[0];
    }
  }

  private static int tableOffset(int page) {
    return 1 + page * Integer.BYTES;
  }
}
