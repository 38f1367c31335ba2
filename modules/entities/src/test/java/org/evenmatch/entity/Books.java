package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.entity.explain.EntityExplainer;
import org.evenmatch.entity.explain.EntityExplanation;
import org.evenmatch.entity.split.ComponentMembers;
import org.evenmatch.entity.split.ComponentSplitter;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.LargestEntitiesTest;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/** Made-up records with a job, whose entities come from the flows and from a plain reference. */
public record Books(List<Book> books, EntityRules rules, double minScore, List<Decision> overrides)
    implements EntityExplainer.Pairs {
  static final Comparator<String> BYTE_ORDER =
      Comparator.comparing(id -> id.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

  private static final List<String> FIELDS = List.of("k1", "k2", "title", "year", "edition");
  private static final int MISSING = -1;

  /** {@code values} follow {@link #FIELDS}, and are missing where negative. */
  public record Book(String id, @Nullable String source, int[] values) {
    public static Book of(@Nullable String source, String name, int... values) {
      return new Book(source == null ? name : source + ":" + name, source, values);
    }
  }

  private record Match(int left, int right, double score) {}

  public Books(List<Book> books, EntityRules rules, double minScore) {
    this(books, rules, minScore, List.of());
  }

  /** The decisions that name one of some records, without the joins that rest. */
  List<Decision> overridesOf(Set<String> ids) {
    Set<String> live = books.stream().map(Book::id).collect(Collectors.toSet());
    return overrides.stream()
        .filter(each -> each.ids().anyMatch(ids::contains))
        .filter(each -> !each.joins() || each.ids().allMatch(live::contains))
        .toList();
  }

  public static List<Book> chain(int count, IntUnaryOperator edition) {
    return IntStream.range(0, count)
        .mapToObj(i -> Book.of(null, "r" + i, i / 2, (i + 1) / 2, 1, 1, edition.applyAsInt(i)))
        .toList();
  }

  public String job() {
    return """
        dataset: d
        blocking: [[k1], [k2]]
        prior: 1
        compare:
          - {field: title, levels: [{exact: true, weight: 3}], else: -3}
          - {field: year, levels: [{exact: true, weight: 3}, {within: 1, weight: 0}], else: -6}
          - {field: edition, levels: [{exact: true, weight: 0}], else: -100}
        entities: {%s one_per_source: %s}
        """
        .formatted(
            rules.limitsScores() ? "apart_below: " + rules.apartBelow() + "," : "",
            rules.onePerSource());
  }

  private static double score(Book a, Book b) {
    int title = distance(a, b, 2);
    int year = distance(a, b, 3);
    return 1
        + (title == MISSING ? 0 : title == 0 ? 3 : -3)
        + (year == MISSING || year == 1 ? 0 : year == 0 ? 3 : -6)
        + (distance(a, b, 4) > 0 ? -100 : 0);
  }

  private static int distance(Book a, Book b, int field) {
    int one = a.values()[field];
    int other = b.values()[field];
    return one < 0 || other < 0 ? MISSING : Math.abs(one - other);
  }

  private static boolean shareKey(Book a, Book b) {
    return distance(a, b, 0) == 0 || distance(a, b, 1) == 0;
  }

  boolean hasSource(String id) {
    return book(id).source() != null;
  }

  Book book(String id) {
    return books.stream().filter(book -> book.id().equals(id)).findAny().orElseThrow();
  }

  boolean isMatch(String one, String other, double score) {
    return shareKey(book(one), book(other))
        && score(book(one), book(other)) == score
        && score >= minScore;
  }

  @Override
  public void of(List<String> ids, double lowest, EntityExplainer.PairVisitor visitor) {
    Set<String> done = new HashSet<>();
    for (String id : ids) {
      Book one = book(id);
      if (done.add(id)) {
        for (Book other : books) {
          if (shareKey(one, other) && score(one, other) >= lowest && !done.contains(other.id())) {
            boolean first = BYTE_ORDER.compare(id, other.id()) < 0;
            visitor.accept(first ? id : other.id(), first ? other.id() : id, score(one, other));
          }
        }
      }
    }
  }

  @Override
  public Optional<EntityExplanation.Match> firstBelow(
      List<String> left, List<String> right, double limit) {
    List<Book> others = right.stream().map(this::book).toList();
    return left.stream()
        .map(this::book)
        .flatMap(
            one ->
                others.stream()
                    .map(
                        other ->
                            new EntityExplanation.Match(one.id(), other.id(), score(one, other))))
        .filter(pair -> pair.score() < limit)
        .findFirst();
  }

  ToDoubleBiFunction<String, String> scorer(List<String> ids) {
    Map<String, Book> some = ids.stream().collect(Collectors.toMap(id -> id, this::book));
    return (one, other) -> score(some.get(one), some.get(other));
  }

  /** Each record's entity, by the definition. */
  public Map<String, String> expected() {
    return expected(this);
  }

  /** The same, if records that share no key are scored by the values that they have today. */
  Map<String, String> expected(Books today) {
    Map<String, Book> now = today.books.stream().collect(Collectors.toMap(Book::id, book -> book));
    List<Book> sorted = books.stream().sorted(Comparator.comparing(Book::id, BYTE_ORDER)).toList();
    List<Match> matches = new ArrayList<>();
    for (int a = 0; a < sorted.size(); a++) {
      for (int b = a + 1; b < sorted.size(); b++) {
        double score = score(sorted.get(a), sorted.get(b));
        if (shareKey(sorted.get(a), sorted.get(b)) && score >= minScore) {
          matches.add(new Match(a, b, score));
        }
      }
    }
    matches.sort(Comparator.comparingDouble(match -> -match.score()));
    List<String> ids = sorted.stream().map(Book::id).toList();
    BitSet parted = new BitSet();
    List<Match> joins = new ArrayList<>();
    for (Decision decision : overrides) {
      for (int a : decision.left().stream().mapToInt(ids::indexOf).filter(i -> i >= 0).toArray()) {
        for (int b :
            decision.right().stream().mapToInt(ids::indexOf).filter(i -> i >= 0).toArray()) {
          switch (decision.note().kind()) {
            case TOGETHER -> joins.add(new Match(a, b, Double.POSITIVE_INFINITY));
            case MOVE -> matches.addFirst(new Match(a, b, Double.POSITIVE_INFINITY));
            case APART, SPLIT -> {
              parted.set(a * ids.size() + b);
              parted.set(b * ids.size() + a);
            }
          }
        }
      }
    }
    BiPredicate<Integer, Integer> isParted = (a, b) -> parted.get(a * ids.size() + b);
    BitSet[] entities;
    List<Match> moves = List.of();
    do {
      moves.forEach(matches::addFirst);
      joins.removeAll(moves);
      entities =
          join(
              sorted.size(),
              matches,
              isParted.or((a, b) -> forbidden(sorted.get(a), sorted.get(b), now)));
      moves = joinWhole(entities, joins, isParted);
    } while (!moves.isEmpty());
    Map<String, String> expected = new HashMap<>();
    for (int i = 0; i < sorted.size(); i++) {
      expected.put(sorted.get(i).id(), sorted.get(entities[i].nextSetBit(0)).id());
    }
    return expected;
  }

  private boolean forbidden(Book a, Book b, Map<String, Book> now) {
    return (rules.onePerSource() && a.source() != null && a.source().equals(b.source()))
        || (shareKey(a, b) ? score(a, b) : score(now.get(a.id()), now.get(b.id())))
            < rules.apartBelow();
  }

  /** Returns the joins that were forbidden. */
  private static List<Match> joinWhole(
      BitSet[] entities, List<Match> joins, BiPredicate<Integer, Integer> parted) {
    List<Match> forbidden = new ArrayList<>();
    for (Match join : joins) {
      BitSet one = entities[join.left()];
      BitSet other = entities[join.right()];
      if (one.stream().anyMatch(a -> other.stream().anyMatch(b -> parted.test(a, b)))) {
        forbidden.add(join);
      } else {
        one.or(other);
        other.stream().forEach(member -> entities[member] = one);
      }
    }
    return forbidden;
  }

  private static BitSet[] join(
      int count, List<Match> matches, BiPredicate<Integer, Integer> forbidden) {
    BitSet[] sets = new BitSet[count];
    BitSet[] banned = new BitSet[count];
    for (int i = 0; i < count; i++) {
      sets[i] = new BitSet();
      sets[i].set(i);
      banned[i] = new BitSet();
      for (int other = 0; other < count; other++) {
        banned[i].set(other, other != i && forbidden.test(i, other));
      }
    }
    for (Match match : matches) {
      int left = match.left();
      BitSet other = sets[match.right()];
      if (!other.get(left)
          && (Double.isInfinite(match.score()) || !banned[left].intersects(other))) {
        sets[left].or(other);
        banned[left].or(banned[match.right()]);
        for (int member : other.stream().toArray()) {
          sets[member] = sets[left];
          banned[member] = banned[left];
        }
      }
    }
    return sets;
  }

  /** Runs the job and then its entities. */
  public EntitySet run(MemoryFiles files, Path scratch, int workers, long memory) {
    return run(files, flow(files, scratch, workers), workers, memory);
  }

  /** The same, and requires these entities, also if all large components are searched. */
  public EntitySet runAndCompare(
      MemoryFiles files, Path scratch, int workers, long memory, Map<String, String> expected) {
    EntityFlow flow = flow(files, scratch, workers);
    EntitySet set = run(files, flow, workers, memory);
    assertThat(rows(files, set).equals(expected)).as("the entities are as defined").isTrue();
    LargestEntitiesTest.requireExact(files, set);
    if (ComponentMembers.isLarge(books.size())) {
      EntitySet searched = run(files, searching(flow), workers, memory);
      assertThat(rows(files, searched).equals(expected)).as("so are those of a search").isTrue();
      StoredEntities.requireEqual(files, searched, set);
    }
    return set;
  }

  public static EntitySet run(MemoryFiles files, Flow flow, int workers, long memory) {
    return EntitySet.read(
        files, (FileRef) new LocalFlows(workers, memory, files).run(flow).commit().result());
  }

  /** A context that shows each stage when it is submitted. */
  public static FlowContext watched(FlowContext context, Consumer<Stage<?>> stages) {
    return (FlowContext)
        Proxy.newProxyInstance(
            Books.class.getClassLoader(),
            new Class<?>[] {FlowContext.class},
            (_, method, arguments) -> {
              Object answer = method.invoke(context, arguments);
              if (answer instanceof Stage<?> stage) {
                stages.accept(stage);
              }
              return answer;
            });
  }

  /** The flow with owners that can finish nothing, so that all large components are searched. */
  private static Flow searching(Flow flow) {
    return context -> {
      context.decide(ComponentSplitter.OWNER_MEMORY, Long.class, () -> 0L);
      return flow.run(context);
    };
  }

  /** Runs the job, and returns the flow of its entities. */
  public EntityFlow flow(MemoryFiles files, Path scratch, int workers) {
    return flow(files, scratch, workers, job());
  }

  /** The same with another job file that gives the same scores. */
  public EntityFlow flow(MemoryFiles files, Path scratch, int workers, String job) {
    Snapshot snapshot = snapshot(files, scratch);
    MatchResult result =
        (MatchResult)
            new LocalFlows(workers, files).run(new MatchFlow(job, snapshot)).commit().result();
    return new EntityFlow(
        snapshot,
        Manifest.read(files, result.manifest(), JobFile.parse(job)),
        job,
        minScore,
        overrides);
  }

  Snapshot snapshot(MemoryFiles files, Path scratch) {
    Map<Optional<String>, List<Book>> bySource =
        books.stream()
            .collect(
                Collectors.groupingBy(
                    book -> Optional.ofNullable(book.source()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    List<Batch> batches = new ArrayList<>();
    bySource.forEach(
        (source, some) -> batches.add(batch(files, scratch, source.orElse(null), some)));
    return new Snapshot(batches);
  }

  /** The first chunk is repeated at the end, so that the batch has dead rows. */
  private static Batch batch(
      MemoryFiles files, Path scratch, @Nullable String source, List<Book> books) {
    try (BatchWriter writer = new BatchWriter(files, scratch, 3)) {
      for (int first = 0; first < books.size(); first += 700) {
        writer.accept(chunk(books.subList(first, Math.min(books.size(), first + 700))));
      }
      writer.accept(chunk(books.subList(0, 1)));
      return writer.finish(source, false);
    }
  }

  private static RecordChunk chunk(List<Book> books) {
    Map<String, Column> fields = new HashMap<>();
    for (String name : FIELDS) {
      fields.put(
          name,
          Column.of(
              books.stream()
                  .map(book -> book.values()[FIELDS.indexOf(name)])
                  .map(value -> value < 0 ? List.<String>of() : List.of(value.toString()))
                  .toList()));
    }
    return new RecordChunk(
        Column.of(books.stream().map(book -> List.of(book.id())).toList()), fields, new BitSet());
  }

  public static Map<String, String> rows(MemoryFiles files, EntitySet set) {
    Map<String, String> found = new HashMap<>();
    for (int part = 0; part < set.parts(); part++) {
      set.readPart(
          files,
          part,
          (id, entity) ->
              IntStream.range(0, id.rows())
                  .forEach(row -> assertThat(found.put(id.text(row), entity.text(row))).isNull()));
    }
    return found;
  }
}
