package org.evenmatch.catalogue.search;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.catalogue.index.WordTerms;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.WordQuery;
import org.evenmatch.record.FieldNames;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.jspecify.annotations.Nullable;

/**
 * Finds the published entities that meet a Boolean query. An entity meets a term if one of its
 * members does. A search that would be costly is refused, so every count is exact.
 */
public final class EntitySearch {
  private static final int MOST_TERMS = 64;

  /** The stored rows that all terms together may read, and the records that one term may find. */
  private static final long MOST_ROWS = 8_000_000;

  private static final int MOST_HITS = 100_000;

  /** Of so few entities, a further term reads only the members. */
  private static final int FEW_MEMBERS = 20_000;

  /** Ends a search that is past its limits. */
  public static final class TooBroad extends Failure {
    TooBroad() {
      super(Failure.Kind.BAD_INPUT, "the search finds too many records; add a rarer word");
    }
  }

  private sealed interface Query {
    /** About the rows that finding all its entities reads. */
    long cost();
  }

  private record Known(Set<LastingId> entities) implements Query {
    @Override
    public long cost() {
      return 0;
    }
  }

  /** A term, with the segments that may have it. */
  private record Words(WordSearch.Term term, List<Segment> segments) implements Query {
    @Override
    public long cost() {
      return segments.stream().mapToLong(Segment::rows).sum();
    }
  }

  private record Joined(String operator, Query left, Query right, long cost) implements Query {}

  private final PublishedRecords published;
  private final FileSource files;
  private final Function<String, Optional<LastingId>> byId;
  private final List<Segment> segments;
  private long rowsRead;

  /** The function gives the live entity to which a lasting id leads. */
  public EntitySearch(
      PublishedRecords published, FileSource files, Function<String, Optional<LastingId>> byId) {
    this.published = published;
    this.files = files;
    this.byId = byId;
    segments = published.segments();
  }

  /**
   * The entities, in an order that is the same in every publication.
   *
   * @param postfix terms as FIELD=TEXT or entity_id=ID, and after each two operands their operator:
   *     and, or, or not for the first without the second
   */
  public List<LastingId> find(List<String> postfix) {
    if (postfix.size() >= 2 * MOST_TERMS) {
      throw Failure.badInput("a search has at most " + MOST_TERMS + " terms");
    }
    Deque<Query> stack = new ArrayDeque<>();
    for (String word : postfix) {
      if (Set.of("and", "or", "not").contains(word) && stack.size() >= 2) {
        Query right = stack.pop();
        Query left = stack.pop();
        long cost =
            switch (word) {
              case "and" -> Math.min(left.cost(), right.cost());
              case "or" -> left.cost() + right.cost();
              default -> left.cost();
            };
        stack.push(new Joined(word, left, right, cost));
      } else {
        stack.push(term(word));
      }
    }
    if (stack.size() != 1) {
      throw Failure.badInput("a search is terms, each two of which are followed by and, or or not");
    }
    return evaluate(stack.pop(), null).stream()
        .map(id -> new KeyedRow(id.key(), ByteSlice.EMPTY))
        .sorted()
        .map(row -> LastingId.ofKey(row.key()))
        .toList();
  }

  private Query term(String word) {
    int equals = word.indexOf('=');
    if (equals < 1) {
      throw Failure.badInput("'" + word + "' is neither FIELD=TEXT nor follows two operands");
    }
    String field = word.substring(0, equals);
    String text = word.substring(equals + 1);
    if (field.equals("entity_id")) {
      return new Known(byId.apply(text).map(Set::of).orElse(Set.of()));
    }
    if (FieldNames.isReserved(field)) {
      throw Failure.badInput("'" + field + "' is no field to search");
    }
    WordQuery query = WordQuery.of(field, text);
    Predicate<Segment> promising =
        published
            .rules()
            .index(published.holders().cache())
            .segmentsWithAll(WordTerms.clausesOf(field, query), published.holders());
    return new Words(
        new WordSearch.Term(field, query), segments.stream().filter(promising).toList());
  }

  /** The entities that meet a query: of these, or for null of all. */
  private Set<LastingId> evaluate(Query query, @Nullable Set<LastingId> within) {
    if (within != null && within.isEmpty()) {
      return Set.of();
    }
    Set<LastingId> found = new HashSet<>();
    switch (query) {
      case Known(Set<LastingId> entities) -> found.addAll(entities);
      case Words words -> scan(words, within == null ? null : rowsOf(within), found);
      case Joined(String operator, Query left, Query right, long _) -> {
        if (operator.equals("and")) {
          boolean inOrder = left.cost() <= right.cost();
          return both(inOrder ? left : right, inOrder ? right : left, within);
        }
        found.addAll(evaluate(left, within));
        if (operator.equals("or")) {
          found.addAll(evaluate(right, within));
        } else {
          found.removeAll(evaluate(right, found));
        }
      }
    }
    if (within != null) {
      found.retainAll(within);
    }
    return found;
  }

  /** The index tells no common word from one that each segment has once, so both may go first. */
  private Set<LastingId> both(Query cheaper, Query other, @Nullable Set<LastingId> within) {
    Set<LastingId> first;
    try {
      first = evaluate(cheaper, within);
    } catch (TooBroad broad) {
      if (rowsRead > MOST_ROWS) {
        throw broad;
      }
      return evaluate(cheaper, evaluate(other, within));
    }
    return evaluate(other, first);
  }

  /** The rows of some entities' members, by segment. Null if they are many. */
  private @Nullable Map<String, IntSet> rowsOf(Set<LastingId> entities) {
    if (entities.size() > FEW_MEMBERS) {
      return null;
    }
    List<String> members = new ArrayList<>();
    EntityEntries.forEachMember(
        files,
        published.entities().entities(),
        entities,
        (_, member) -> {
          if (members.size() <= FEW_MEMBERS) {
            members.add(member.toString());
          }
        });
    return members.size() > FEW_MEMBERS
        ? null
        : RecordLookup.liveRows(published.holders(), published.snapshot(), members);
  }

  private void scan(Words words, @Nullable Map<String, IntSet> only, Set<LastingId> found) {
    List<SegmentSearch> searches =
        words.segments.stream()
            .filter(segment -> only == null || only.containsKey(RowReader.nameOf(segment)))
            .<SegmentSearch>map(
                segment -> new SegmentSearch.WithWords(segment, List.of(), List.of(words.term), 0))
            .toList();
    rowsRead += searches.stream().mapToLong(search -> search.segment().rows()).sum();
    if (rowsRead > MOST_ROWS) {
      throw new TooBroad();
    }
    List<Hit> hits = new ArrayList<>();
    published.visit(
        searches,
        (segment, rows) -> {
          IntSet wanted = only == null ? null : only.get(RowReader.nameOf(segment));
          for (int at = 0; at < rows.rows().length; at++) {
            if (wanted == null || wanted.contains(rows.rows()[at])) {
              hits.add(new Hit(segment, rows.rows()[at], rows.ids().text(at)));
            }
          }
          return hits.size() <= MOST_HITS;
        });
    if (hits.size() > MOST_HITS) {
      throw new TooBroad();
    }
    if (only == null) {
      BiPredicate<Segment, Integer> live = published.liveAmong(hits.stream().map(Hit::id).toList());
      hits.removeIf(hit -> !live.test(hit.segment, hit.row));
    }
    Set<ByteSlice> ids = hits.stream().map(hit -> ByteSlice.of(hit.id)).collect(Collectors.toSet());
    published
        .entities()
        .records()
        .probe(files, ids.stream().mapToLong(ByteSlice::hash).sorted().toArray())
        .stream()
        .filter(row -> ids.contains(row.key()))
        .forEach(row -> found.add(RecordEntry.of(row).entity()));
  }

  private record Hit(Segment segment, int row, String id) {}
}
