package org.evenmatch.dataset.index;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.dataset.segment.Extent;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * A part of a batch's id index: entries of an {@link IdHash} and a position, in ascending order.
 * The hash's upper half, as a signed number, is what ranges and page fences hold.
 *
 * <p>Row r has the position 2r + 1 and a deletion that precedes it 2r, so that positions order
 * both.
 *
 * <p>An index may have a <i>delta</i>: a second ascending run of files. An entry that both runs
 * have is not in the index, and every other entry is. So a batch can share most of an older one's
 * index. An id that the delta names is left with one entry at most.
 *
 * <p>A file has up to 204,800 entries, each with the id's XXH3-128 hash (upper half first), its
 * check and a 4-byte position. Then come the hash's upper half and the 4-byte offset of every 256th
 * entry, and last a version byte (2). Version 1 has neither checks nor offsets.
 *
 * <p>Entries ascend through a batch's index files by hash, each half signed, then by check, and
 * then by position. Deletions exist only in the index. An id's last entry in the latest batch that
 * has it decides its fate.
 *
 * @param extent its place in the file, if that is a pack
 * @param delta true if it belongs to the delta, and otherwise null
 */
public record IndexFile(
    FileRef file,
    int entries,
    long firstHash,
    long lastHash,
    @Nullable Extent extent,
    @JsonProperty("patch") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean delta) {
  static final int VERSION = 2;
  public static final int MOST_ENTRY_BYTES = IdHash.MOST_BYTES + Integer.BYTES;

  /** Version 1 has entries of this size without checks, and no offsets. */
  static final int UNCHECKED_ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

  static final int PAGE_ENTRIES = 256;
  public static final int MAX_ENTRIES = 800 * PAGE_ENTRIES;

  /** A file ends once its entries take this much, so it has fewer if their ids are long. */
  public static final int FULL_BYTES = MAX_ENTRIES * (IdHash.LEAST_BYTES + Integer.BYTES);

  public IndexFile(FileRef file, int entries, long firstHash, long lastHash) {
    this(file, entries, firstHash, lastHash, null, null);
  }

  /** The files of an index that are not its delta. */
  public static List<IndexFile> baseOf(List<IndexFile> index) {
    return index.stream().filter(file -> file.delta == null).toList();
  }

  /** The delta of an index, as an index of its own. */
  public static List<IndexFile> deltaOf(List<IndexFile> index) {
    return index.stream().filter(file -> file.delta != null).map(file -> file.as(null)).toList();
  }

  public static List<IndexFile> withDelta(List<IndexFile> base, List<IndexFile> delta) {
    return Stream.concat(base.stream(), delta.stream().map(file -> file.as(true))).toList();
  }

  public static long entriesOf(List<IndexFile> files) {
    return files.stream().mapToLong(IndexFile::entries).sum();
  }

  private IndexFile as(@Nullable Boolean inDelta) {
    return new IndexFile(file, entries, firstHash, lastHash, extent, inDelta);
  }

  /** Whether it is of version 1. Its size tells, since a check makes every entry longer. */
  public boolean lacksChecks() {
    long pages = Math.ceilDiv(entries, PAGE_ENTRIES);
    return part().size() == (long) entries * UNCHECKED_ENTRY_BYTES + pages * Long.BYTES + 1;
  }

  public Part part() {
    return new Part(file, extent);
  }

  public IndexFile at(Part part) {
    return new IndexFile(part.file(), entries, firstHash, lastHash, part.extent(), delta);
  }

  public static int rowPosition(int row) {
    return 2 * row + 1;
  }

  public static int deletionPosition(int nextRow) {
    return 2 * nextRow;
  }

  public static boolean holdsRow(int position) {
    return (position & 1) == 1;
  }

  public static int row(int position) {
    return position >>> 1;
  }
}
