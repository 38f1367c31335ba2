package org.evenmatch.catalogue.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.evenmatch.analysis.change.KeyHashes;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.IsbnQuery;
import org.evenmatch.job.WordQuery;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * What is indexed as a whole: a segment's words, or its blocking keys. Stored files never change,
 * so units with one {@link #name} have the same terms in every publication.
 *
 * @param keys the segment's {@link KeyHashes}, or null for its words
 */
public record IndexUnit(Segment segment, @Nullable FileRange keys) {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** The field whose ISBNs are indexed in one spelling too. */
  public static final String ISBN = "isbn";

  // These stand in for the keys of a row that has no hashes. No key's hash is so large.
  private static final long TOO_MANY_KEYS = 1L << Integer.SIZE;
  private static final long UNKNOWN_KEYS = TOO_MANY_KEYS + 1;

  /** Takes a term. Words have no row. */
  interface TermConsumer {
    void accept(long term, int row);
  }

  /** The terms that a segment has if a field, or for null the id, has all words of a text. */
  public static LongStream termsOfWords(@Nullable String field, String text) {
    LongSet terms = new LongOpenHashSet();
    addWords(field, Column.of(List.of(List.of(text))), terms);
    return terms.longStream();
  }

  /** The same for an ISBN in any spelling. */
  public static LongStream termsOfIsbn(String typed) {
    return termsOfWords(ISBN, new IsbnQuery(typed).normalized());
  }

  /**
   * The terms of which a row has one if it may have a key with one of these hashes.
   *
   * @param complete whether rows with unknown keys are known to be dead
   */
  public static long[] termsOfKeys(int[] hashes, boolean complete) {
    return LongStream.concat(
            Arrays.stream(hashes).asLongStream(),
            complete ? LongStream.of(TOO_MANY_KEYS) : LongStream.of(TOO_MANY_KEYS, UNKNOWN_KEYS))
        .map(HashCommon::murmurHash3)
        .toArray();
  }

  String name() {
    return keys == null
        ? "words " + WordQuery.revision() + " " + RowReader.nameOf(segment)
        : "keys " + keys.file().name() + "@" + keys.offset();
  }

  /** The file from which its terms are read. */
  FileRef file() {
    return keys == null ? segment.file() : keys.file();
  }

  void forEachTerm(FileSource files, TermConsumer terms) {
    if (keys == null) {
      RecordChunk chunk = segment.read(files, name -> !FieldNames.isReserved(name));
      LongSet words = new LongOpenHashSet(chunk.rows());
      giveWords(null, chunk.ids(), words, terms);
      chunk.fields().forEach((field, column) -> giveWords(field, column, words, terms));
      return;
    }
    KeyHashes hashes = KeyHashes.decode(keys.read(files), segment.rows());
    hashes.forEach(
        TOO_MANY_KEYS,
        UNKNOWN_KEYS,
        (hash, row) -> terms.accept(HashCommon.murmurHash3(hash), row));
  }

  private static void giveWords(
      @Nullable String field, Column column, LongSet words, TermConsumer terms) {
    words.clear();
    addWords(field, column, words);
    if (ISBN.equals(field)) {
      addWords(field, IsbnQuery.normalize(column), words);
    }
    words.forEach((long word) -> terms.accept(word, 0));
  }

  private static void addWords(@Nullable String field, Column column, LongSet terms) {
    long ofField = field == null ? 0 : HASHER.hashCharsToLong(field);
    WordQuery.forEachWord(
        column,
        (utf8, offset, length) ->
            terms.add(ofField ^ HASHER.hashBytesToLong(utf8, offset, length)));
  }
}
