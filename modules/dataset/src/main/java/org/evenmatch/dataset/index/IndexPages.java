package org.evenmatch.dataset.index;

import java.util.function.LongPredicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/** An opened {@link IndexFile}, with its trailer: the first hash and the offset of every page. */
public final class IndexPages {
  static final int TRAILER_BYTES_PER_PAGE = Long.BYTES + Integer.BYTES;

  /** The pages from {@code first} up to {@code end}. */
  public record Span(int first, int end) {}

  private final FileRef file;
  private final FileSource source;
  private final boolean checked;
  private final long[] fences;
  private final int[] offsets;

  public IndexPages(IndexFile index, FileSource files) {
    file = index.file();
    source = index.part().open(files);
    int pages = Math.ceilDiv(index.entries(), IndexFile.PAGE_ENTRIES);
    int size = index.part().size();
    int most = Math.min(size, pages * TRAILER_BYTES_PER_PAGE + 1);
    ByteReader trailer = new ByteReader(source.read(file, size - most, most));
    int version = trailer.array()[most - 1];
    checked = version != 1;
    if (checked) {
      StoredFiles.checkVersion(file, version, IndexFile.VERSION);
    } else {
      trailer.skip(pages * Integer.BYTES);
    }
    fences = new long[pages];
    offsets = new int[pages + 1];
    offsets[pages] = size - most + trailer.position();
    for (int page = 0; page < pages; page++) {
      fences[page] = trailer.readLong();
      offsets[page] =
          checked
              ? trailer.readInt()
              : page * IndexFile.PAGE_ENTRIES * IndexFile.UNCHECKED_ENTRY_BYTES;
    }
  }

  /** Whether the entries are to be {@link IdHash#read read} with checks. */
  public boolean areChecked() {
    return checked;
  }

  /** The pages that may hold hashes of a range. */
  public Span holding(HashRange range) {
    int first = Math.max(0, countWhile(fence -> fence < range.first()) - 1);
    return new Span(first, countWhile(fence -> fence <= range.last()));
  }

  /** The first pages of a span that fit in so many bytes, and at least one. */
  Span start(Span span, int bytes) {
    int end = span.first() + 1;
    while (end < span.end() && offsets[end + 1] - offsets[span.first()] <= bytes) {
      end++;
    }
    return new Span(span.first(), end);
  }

  public byte[] read(Span span) {
    return source.read(file, offsets[span.first()], offsets[span.end()] - offsets[span.first()]);
  }

  private int countWhile(LongPredicate holds) {
    int low = 0;
    int high = fences.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (holds.test(fences[middle])) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
