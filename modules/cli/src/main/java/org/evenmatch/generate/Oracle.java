package org.evenmatch.generate;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.ReferenceScorer;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of chosen records by brute force, to check a job against. It makes their possible
 * partners, decides without the engine's keys which are partners, and uses the reference scorer.
 */
public final class Oracle {
  private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{Nd}]+");
  private static final int BATCH = 512;

  /** The left id comes first in byte order. */
  public record Pair(String left, String right, double score) {}

  /** A record as the scorer sees it, in a row of the columns. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Scorable(String id, Column[] compared, int row) {}

  private final Night night;
  private final JobSpec job;
  private final ReferenceScorer scorer;
  private final Outcomes outcomes;

  public Oracle(Night night) {
    this(night, night.ownJobFile("night"));
  }

  /** Scores MARC records by another job file, whose blocking rules give the preset's pairs. */
  public Oracle(Night night, String jobFile) {
    this.night = night;
    job = JobFile.parse(jobFile);
    scorer = new ReferenceScorer(job.model());
    outcomes = new Outcomes(job.model());
  }

  /**
   * Picks different records: one from each side of the ISBN giant and from each of the first
   * blocks, some from blocks of ever smaller size, some that the latest night added or changed, and
   * the rest at random.
   */
  public List<String> sample(int count) {
    if (count < 1 || count > Math.min(night.records(), 1_000_000)) {
      throw Failure.badInput(
          "the sample must be from 1 to " + Math.min(night.records(), 1_000_000) + " records");
    }
    SplitMix64 random = new SplitMix64(night.seed(), SplitMix64.Topic.SAMPLE, 0);
    Ranges blocks = night.layout().blocks();
    long records = night.layout().records();
    LongStream.Builder first = LongStream.builder();
    first.add(0).add(blocks.end(0) - 1).add(blocks.total() % records);
    for (int block = 1; block < blocks.count(); block += block < Layout.GIANTS ? 1 : block) {
      first.add(blocks.start(block) + random.below(blocks.size(block)));
    }
    int nights = night.history().nights();
    if (nights > 0) {
      night.history().touched(nights).limit(count / 3).map(night::number).forEach(first);
    }
    long numbers = nights == 0 ? records : 2 * records;
    return LongStream.concat(first.build(), LongStream.generate(() -> random.below(numbers)))
        .filter(number -> role(number) != null)
        .distinct()
        .limit(count)
        .mapToObj(night::id)
        .toList();
  }

  /** Gives every pair that has any of these records, each once. */
  public void pairsOf(Collection<String> ids, Consumer<Pair> pairs) {
    Set<Long> done = new HashSet<>();
    for (Layout.Role role : ids.stream().distinct().map(this::role).toList()) {
      done.add(role.number());
      Scorable record = prepare(List.of(role)).getFirst();
      night
          .layout()
          .neighbours(role)
          .filter(other -> !done.contains(other))
          .mapToObj(this::role)
          .filter(Objects::nonNull)
          .gather(Gatherers.windowFixed(BATCH))
          .toList()
          .parallelStream()
          .flatMap(others -> prepare(partners(role, others)).stream())
          .map(
              other ->
                  record.id().compareTo(other.id()) < 0 ? pair(record, other) : pair(other, record))
          .toList()
          .forEach(pairs);
    }
  }

  private Layout.@Nullable Role role(long number) {
    return night.roleAt(night.slot(number));
  }

  private Layout.Role role(String id) {
    OptionalLong slot = night.sources().slot(id);
    Layout.Role role = slot.isPresent() ? night.roleAt(slot.getAsLong()) : null;
    if (role == null) {
      throw Failure.badInput(
          "this night has no record '" + id + "'; its ids look like " + night.sources().id(0));
    }
    return role;
  }

  private Pair pair(Scorable left, Scorable right) {
    return new Pair(
        left.id(),
        right.id(),
        outcomes.score(scorer.outcome(left.compared(), left.row(), right.compared(), right.row())));
  }

  /** The plan says which MARC records are partners. Five fields are compared by their text. */
  private List<Layout.Role> partners(Layout.Role role, List<Layout.Role> others) {
    if (night.profile() == Profile.MARC) {
      return others.stream().filter(role::sharesKeyWith).toList();
    }
    Set<String> keys = keys(night.describe(role));
    return others.stream()
        .filter(other -> !Collections.disjoint(keys, keys(night.describe(other))))
        .toList();
  }

  private List<Scorable> prepare(List<Layout.Role> roles) {
    return night.profile() == Profile.MARC && !roles.isEmpty()
        ? readMarc(roles)
        : roles.stream().map(this::fold).toList();
  }

  /** Uses the reader and the normalizers of a job, as the preset's have no second version. */
  private List<Scorable> readMarc(List<Layout.Role> roles) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    List<String> ids = roles.stream().map(role -> night.id(role.number())).toList();
    for (int i = 0; i < ids.size(); i++) {
      String[] id = ids.get(i).split(":", 2);
      file.writeBytes(night.describeInMarc(roles.get(i), id[0], id[1]));
    }
    List<Scorable> records = new ArrayList<>();
    try {
      RecordFiles.read(
          "sample.mrc",
          new ByteArrayInputStream(file.toByteArray()),
          ReadOptions.fromParameters(Map.of("source", "sample")::get),
          Path.of(System.getProperty("java.io.tmpdir")),
          chunk -> {
            Column[] compared = new Preparer(job).prepare(chunk).compared();
            for (int row = 0; row < chunk.rows(); row++) {
              records.add(new Scorable(ids.get(records.size()), compared, row));
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return records;
  }

  private static Set<String> keys(Book book) {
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
    return keys;
  }

  private Scorable fold(Layout.Role role) {
    Book book = night.describe(role);
    Column[] compared = {
      column(fold(book.title())),
      column(fold(book.author())),
      column(fold(book.publisher())),
      column(book.year()),
      column(book.pages())
    };
    return new Scorable(night.id(role.number()), compared, 0);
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
