package org.evenmatch.catalogue.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongConsumer;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.SearchWords;
import org.evenmatch.job.WordQuery;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.measure.Dictionary;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a field's {@link SearchWords} into terms of the index. A run of a script without spaces
 * gives each character, and each pair of neighbours. A null field stands for the records' ids.
 */
public final class WordTerms implements SearchWords.Listener {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final long ofField;
  private final LongSet terms;

  private WordTerms(@Nullable String field, LongSet terms) {
    ofField = field == null ? 0 : HASHER.hashCharsToLong(SearchedFields.indexedAs(field));
    this.terms = terms;
  }

  /** Gives the terms of a segment, each once for each field that has it. */
  static void forEach(FileSource files, Segment segment, LongConsumer consumer) {
    RecordChunk chunk = segment.read(files, name -> !FieldNames.isReserved(name));
    LongSet terms = new LongOpenHashSet(chunk.rows(), Hash.FAST_LOAD_FACTOR);
    give(null, chunk.ids(), terms, consumer);
    chunk.fields().forEach((field, column) -> give(field, column, terms, consumer));
  }

  private static void give(
      @Nullable String field, Column column, LongSet terms, LongConsumer consumer) {
    terms.clear();
    SearchWords words = SearchWords.ofAll(field);
    WordTerms listener = new WordTerms(field, terms);
    // Most fields repeat their values within a segment.
    Dictionary seen = new Dictionary(column.values());
    for (int value = 0; value < column.values(); value++) {
      int known = seen.size();
      if (seen.add(column.bytes(), column.start(value), column.start(value + 1)) == known) {
        words.read(column, value, value + 1, listener);
      }
    }
    terms.forEach(consumer);
  }

  /** The clauses of a query, with terms in place of words. */
  public static List<long[][]> clausesOf(@Nullable String field, WordQuery query) {
    return query.clauses().stream()
        .map(clause -> clause.stream().map(words -> termsOf(field, words)).toArray(long[][]::new))
        .toList();
  }

  private static long[] termsOf(@Nullable String field, List<String> words) {
    WordTerms spelling = new WordTerms(field, new LongOpenHashSet());
    for (String word : words) {
      if (WordQuery.isPartOfRun(word)) {
        spelling.run(word);
      } else {
        spelling.word(word);
      }
    }
    return spelling.terms.toLongArray();
  }

  @Override
  public void word(byte[] utf8, int offset, int length) {
    terms.add(ofField ^ HASHER.hashBytesToLong(utf8, offset, length));
  }

  private void word(String word) {
    byte[] utf8 = word.getBytes(StandardCharsets.UTF_8);
    word(utf8, 0, utf8.length);
  }

  @Override
  public void run(String text) {
    for (int before = 0, at = 0; at < text.length(); ) {
      int end = text.offsetByCodePoints(at, 1);
      word(text.substring(at, end));
      word(text.substring(before, end));
      before = at;
      at = end;
    }
  }
}
