package org.evenmatch.catalogue.index;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * A stored hash table from terms to the places that may have them, in up to {@link #MOST_UNITS}
 * units. Only some bits of a term's hash are kept, so a place may be given needlessly. None is
 * missed.
 *
 * <pre>
 * file    := start* posting*            an int for each bucket, and one for the end
 * posting := fingerprint unit row?      two bytes, one and two
 * </pre>
 */
record PostingsFile(FileRef file, int buckets, boolean withRows) {
  static final int MOST_UNITS = 1 << Byte.SIZE;

  /** With so many in a bucket, one term in a thousand gives a needless place. */
  private static final int BUCKET_POSTINGS = 64;

  /** A read of fewer bytes costs as much. */
  private static final int READ_BYTES = 32 << 10;

  private static final int ROW_BITS = 16;
  private static final int PLACE_BITS = ROW_BITS + Byte.SIZE;
  private static final int POSTING_BITS = PLACE_BITS + Character.SIZE;
  private static final long PLACE_MASK = (1 << PLACE_BITS) - 1;

  /** Distinct and rising. */
  record Places(int[] places) implements Packed {}

  /** Finds the places that may have all of some terms, or any of them. */
  record Probe(PostingsFile postings, long[] terms, boolean all) implements FileWork<Places> {
    @Override
    public FileRef file() {
      return postings.file;
    }

    @Override
    public Places run(FileSource files) {
      FileSource source =
          terms.length > file().size() / READ_BYTES ? StoredFiles.prefetch(files, file()) : files;
      IntSet found = postings.find(source, terms[0]);
      for (int at = 1; at < terms.length && !(all && found.isEmpty()); at++) {
        IntSet next = postings.find(source, terms[at]);
        if (all) {
          found.retainAll(next);
        } else {
          found.addAll(next);
        }
      }
      return new Places(found.intStream().sorted().toArray());
    }

    @Override
    public Class<Places> answerType() {
      return Places.class;
    }
  }

  /** A term's upper bits, which choose the bucket and the fingerprint, and then its place. */
  static long posting(long term, int unit, int row) {
    return (term & ~PLACE_MASK) | (long) unit << ROW_BITS | Objects.checkIndex(row, 1 << ROW_BITS);
  }

  static int unit(int place) {
    return place >>> ROW_BITS;
  }

  static int row(int place) {
    return (char) place;
  }

  static int bucketsFor(int postings) {
    return postings / BUCKET_POSTINGS + 1;
  }

  static byte[] encode(LongArrayList postings, boolean withRows) {
    int buckets = bucketsFor(postings.size());
    int width = width(withRows);
    int[] starts = new int[buckets + 1];
    starts[0] = starts.length * Integer.BYTES;
    for (int at = 0; at < postings.size(); at++) {
      starts[bucket(postings.getLong(at), buckets) + 1] += width;
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    byte[] out = new byte[starts[buckets]];
    for (int bucket = 0; bucket <= buckets; bucket++) {
      ByteWriter.setInt(out, bucket * Integer.BYTES, starts[bucket]);
    }
    for (int at = 0; at < postings.size(); at++) {
      long posting = postings.getLong(at);
      int bucket = bucket(posting, buckets);
      for (int each = 0; each < width; each++) {
        out[starts[bucket] + each] = (byte) (posting >>> shift(each));
      }
      starts[bucket] += width;
    }
    return out;
  }

  private IntSet find(FileSource files, long term) {
    ByteReader bounds =
        new ByteReader(files.read(file, bucket(term, buckets) * Integer.BYTES, 2 * Integer.BYTES));
    int start = bounds.readInt();
    byte[] bucket = files.read(file, start, bounds.readInt() - start);
    IntSet places = new IntOpenHashSet();
    int width = width(withRows);
    for (int at = 0; at < bucket.length; at += width) {
      long posting = 0;
      for (int each = 0; each < width; each++) {
        posting |= Byte.toUnsignedLong(bucket[at + each]) << shift(each);
      }
      if ((char) ((posting ^ term) >>> PLACE_BITS) == 0) {
        places.add((int) (posting & PLACE_MASK));
      }
    }
    return places;
  }

  private static int bucket(long term, int buckets) {
    return (int) (((term >>> POSTING_BITS) * buckets) >>> (Long.SIZE - POSTING_BITS));
  }

  private static int width(boolean withRows) {
    return (withRows ? POSTING_BITS : POSTING_BITS - ROW_BITS) / Byte.SIZE;
  }

  private static int shift(int storedByte) {
    return POSTING_BITS - (storedByte + 1) * Byte.SIZE;
  }
}
