package org.evenmatch.generate;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.ReferenceScorer;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of chosen records by brute force, to check a job against. It folds text and compares
 * keys in its own way, and scores with the reference scorer.
 */
public final class Oracle {
  private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{Nd}]+");

  /** The left id comes first in byte order. */
  public record Pair(String left, String right, double score) {}

  private record Folded(String id, Set<String> keys, Column[] compared) {}

  private final Night night;
  private final ScoreModel model = JobFile.parse(Night.jobFile("night")).model();
  private final ReferenceScorer scorer = new ReferenceScorer(model);
  private final Outcomes outcomes = new Outcomes(model);

  public Oracle(Night night) {
    this.night = night;
  }

  /**
   * Picks different records: one from each side of the ISBN giant and from each of the first
   * blocks, some from blocks of ever smaller size, and the rest at random.
   */
  public List<String> sample(int count) {
    if (count < 1 || count > Math.min(night.records(), 1_000_000)) {
      throw Failure.badInput(
          "the sample must be from 1 to " + Math.min(night.records(), 1_000_000) + " records");
    }
    SplitMix64 random = new SplitMix64(night.seed(), SplitMix64.Topic.SAMPLE, 0);
    Ranges blocks = night.layout().blocks();
    Set<Long> chosen =
        new LinkedHashSet<>(List.of(0L, blocks.end(0) - 1, blocks.total() % night.records()));
    for (int block = 1; block < blocks.count(); block += block < Layout.GIANTS ? 1 : block) {
      chosen.add(blocks.start(block) + random.below(blocks.size(block)));
    }
    while (chosen.size() < count) {
      chosen.add(random.below(night.records()));
    }
    return chosen.stream().limit(count).map(night::id).toList();
  }

  /** Gives every pair that has any of these records, each once. */
  public void pairsOf(Collection<String> ids, Consumer<Pair> pairs) {
    long[] numbers =
        ids.stream()
            .mapToLong(id -> night.roleAt(night.sources().position(id)).number())
            .distinct()
            .toArray();
    Set<Long> done = new HashSet<>();
    for (long number : numbers) {
      done.add(number);
      Folded record = fold(number);
      Arrays.stream(night.layout().neighbours(number).toArray())
          .parallel()
          .filter(other -> !done.contains(other))
          .mapToObj(this::fold)
          .filter(other -> !Collections.disjoint(record.keys(), other.keys()))
          .map(
              other ->
                  record.id().compareTo(other.id()) < 0 ? pair(record, other) : pair(other, record))
          .toList()
          .forEach(pairs);
    }
  }

  private Pair pair(Folded left, Folded right) {
    return new Pair(
        left.id(),
        right.id(),
        outcomes.score(scorer.outcome(left.compared(), 0, right.compared(), 0)));
  }

  private Folded fold(long number) {
    Book book = night.describe(night.layout().role(number));
    String title = fold(book.title());
    String author = fold(book.author());
    Set<String> keys = new HashSet<>();
    if (title != null && author != null) {
      keys.add(
          title.substring(0, RandomWords.TITLE_KEY)
              + "|"
              + author.substring(0, RandomWords.AUTHOR_KEY));
    }
    book.isbns().forEach(isbn -> keys.add("isbn " + isbn));
    if (book.oclc() != null) {
      keys.add("oclc " + book.oclc());
    }
    Column[] compared = {
      column(title),
      column(author),
      column(fold(book.publisher())),
      column(book.year()),
      column(book.pages())
    };
    return new Folded(night.id(number), keys, compared);
  }

  /** Equal to the {@code fold} normalizer on the characters that a night uses. */
  private static @Nullable String fold(@Nullable String text) {
    if (text == null) {
      return null;
    }
    String plain = ACCENTS.matcher(Normalizer.normalize(text, Normalizer.Form.NFD)).replaceAll("");
    return SEPARATORS.matcher(plain.toLowerCase(Locale.ROOT)).replaceAll(" ").strip();
  }

  private static Column column(@Nullable Object value) {
    return Column.of(List.of(value == null ? List.of() : List.of(value.toString())));
  }
}
