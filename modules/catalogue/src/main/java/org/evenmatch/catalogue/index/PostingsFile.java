package org.evenmatch.catalogue.index;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * A stored hash table from terms to the units that may have them, of up to {@link #MOST_UNITS}.
 * Only some bits of a term's hash are kept, so a unit may be given needlessly. None is missed.
 *
 * <pre>
 * file    := start* posting*            an int for each bucket, and one for the end
 * posting := fingerprint unit           two bytes and one
 * </pre>
 */
@JsonIgnoreProperties("withRows") // Formats 6 and 7 also had files of keys.
record PostingsFile(FileRef file, int buckets) {
  static final int MOST_UNITS = 1 << Byte.SIZE;

  /** With so many in a bucket, one term in a thousand gives a needless unit. */
  private static final int BUCKET_POSTINGS = 64;

  /** A read of fewer bytes costs as much. */
  private static final int READ_BYTES = 32 << 10;

  private static final int POSTING_BYTES = 3;

  // A term's upper bits choose the bucket, and the next 16 are its fingerprint.
  private static final int BUCKET_SHIFT = 40;
  private static final int FINGERPRINT_SHIFT = 24;

  /** Distinct and rising. */
  record Units(int[] units) implements Packed {
    static Units of(IntSet found) {
      return new Units(found.intStream().sorted().toArray());
    }
  }

  /** Finds the units that may have, for each clause, all terms of one of its spellings. */
  record AllClauses(PostingsFile postings, List<long[][]> clauses) implements FileWork<Units> {
    @Override
    public FileRef file() {
      return postings.file;
    }

    @Override
    public Class<Units> answerType() {
      return Units.class;
    }

    @Override
    public Units run(FileSource files) {
      long count = clauses.stream().flatMap(Arrays::stream).flatMapToLong(Arrays::stream).count();
      FileSource source = postings.sourceFor(count, files);
      return Units.of(intersection(clauses.size(), at -> meeting(clauses.get(at), source)));
    }

    private IntSet meeting(long[][] clause, FileSource files) {
      IntSet found = new IntOpenHashSet();
      for (long[] terms : clause) {
        found.addAll(intersection(terms.length, at -> postings.find(files, terms[at])));
      }
      return found;
    }

    private static IntSet intersection(int count, IntFunction<IntSet> sets) {
      IntSet common = sets.apply(0);
      for (int at = 1; at < count && !common.isEmpty(); at++) {
        common.retainAll(sets.apply(at));
      }
      return common;
    }
  }

  /** A term's upper bits, and then its unit. */
  static long posting(long term, int unit) {
    return (term & -MOST_UNITS) | Objects.checkIndex(unit, MOST_UNITS);
  }

  static int bucketsFor(int postings) {
    return postings / BUCKET_POSTINGS + 1;
  }

  static byte[] encode(LongArrayList postings) {
    int buckets = bucketsFor(postings.size());
    int[] starts = new int[buckets + 1];
    starts[0] = starts.length * Integer.BYTES;
    for (int at = 0; at < postings.size(); at++) {
      starts[bucket(postings.getLong(at), buckets) + 1] += POSTING_BYTES;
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
      out[starts[bucket]++] = (byte) (fingerprint(posting) >>> Byte.SIZE);
      out[starts[bucket]++] = (byte) fingerprint(posting);
      out[starts[bucket]++] = (byte) posting;
    }
    return out;
  }

  private FileSource sourceFor(long terms, FileSource files) {
    return terms > file.size() / READ_BYTES ? StoredFiles.prefetch(files, file) : files;
  }

  private IntSet find(FileSource files, long term) {
    ByteReader bounds =
        new ByteReader(files.read(file, bucket(term, buckets) * Integer.BYTES, 2 * Integer.BYTES));
    int start = bounds.readInt();
    byte[] bucket = files.read(file, start, bounds.readInt() - start);
    IntSet units = new IntOpenHashSet();
    for (ByteBuffer postings = ByteBuffer.wrap(bucket); postings.hasRemaining(); ) {
      char fingerprint = postings.getChar();
      int unit = Byte.toUnsignedInt(postings.get());
      if (fingerprint == fingerprint(term)) {
        units.add(unit);
      }
    }
    return units;
  }

  private static int bucket(long term, int buckets) {
    return (int) (((term >>> BUCKET_SHIFT) * buckets) >>> (Long.SIZE - BUCKET_SHIFT));
  }

  private static char fingerprint(long term) {
    return (char) (term >>> FINGERPRINT_SHIFT);
  }
}
