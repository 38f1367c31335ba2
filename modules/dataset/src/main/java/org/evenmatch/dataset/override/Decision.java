package org.evenmatch.dataset.override;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * An override: a person's decision on some records, which holds whatever they score. It names only
 * ids, so it outlasts every change to the records and to their entities.
 *
 * @param left ids in the order of {@link String#compareTo}; only a split has several
 * @param right the same for the other side
 */
public record Decision(List<String> left, List<String> right, Note note) {
  /** The most records that one split may name. */
  public static final int MAX_RECORDS = 100_000;

  private static final int MAX_BY = 200;
  private static final int MAX_REASON = 2_000;
  private static final int MAX_SHOWN = 3;

  /** What a decision says of each left record and each right one. */
  public enum Kind {
    /** Their whole entities are one. If another decision forbids that, it acts as a move. */
    @JsonProperty("JOIN")
    TOGETHER,
    /** The two are joined before any match. Up to format 7 it was the only kind that joins. */
    @JsonProperty("TOGETHER")
    MOVE,
    APART,
    SPLIT;

    /** The name that users see. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * All of a decision but its records.
   *
   * @param time milliseconds since 1970
   * @param by empty if not given, as is {@code reason}
   */
  public record Note(Kind kind, long time, String by, String reason) {
    /** Refuses texts that are over their limits. */
    public static Note of(Kind kind, long time, @Nullable String by, @Nullable String reason) {
      return new Note(
          kind, time, within("--by", by, MAX_BY), within("--reason", reason, MAX_REASON));
    }

    private static String within(String option, @Nullable String text, int most) {
      if (text != null && text.codePointCount(0, text.length()) > most) {
        throw Failure.badInput("%s has at most %,d characters".formatted(option, most));
      }
      return Objects.requireNonNullElse(text, "");
    }
  }

  /** A decision on two records. */
  public static Decision of(String one, String other, Note note) {
    if (one.equals(other)) {
      throw Failure.badInput("an override needs two different records");
    }
    return new Decision(List.of(one), List.of(other), note);
  }

  /** The decision that parts some members of an entity from all its others. */
  public static Decision split(Collection<String> parted, Collection<String> members, Note note) {
    SortedSet<String> left = new TreeSet<>(parted);
    SortedSet<String> right = new TreeSet<>(members);
    if (right.size() > MAX_RECORDS) {
      throw Failure.badInput(
          "--split takes an entity of at most %,d records".formatted(MAX_RECORDS));
    }
    for (String id : left) {
      if (!right.remove(id)) {
        throw Failure.badInput(
            "%s is not in the entity of %s".formatted(id, parted.iterator().next()));
      }
    }
    if (left.isEmpty() || right.isEmpty()) {
      throw Failure.badInput("--split needs some members of an entity, but not all");
    }
    return new Decision(List.copyOf(left), List.copyOf(right), note);
  }

  /** The same decision, made at another time. */
  public Decision at(long time) {
    return new Decision(left, right, new Note(note.kind(), time, note.by(), note.reason()));
  }

  /** The same decision on the same records, some of which have new ids. */
  Decision renamed(Map<String, List<String>> ids) {
    UnaryOperator<List<String>> side =
        old ->
            old.stream()
                .flatMap(id -> ids.getOrDefault(id, List.of(id)).stream())
                .sorted()
                .distinct()
                .toList();
    Decision copy = new Decision(side.apply(left), side.apply(right), note);
    if (copy.left.stream().anyMatch(id -> has(copy.right, id))) {
      throw Failure.badInput(
          "%s would have one record on both sides. Nothing was changed; take it back with --forget first."
              .formatted(describe()));
    }
    return copy;
  }

  /** Whether its two records share an entity. */
  public boolean joins() {
    return note.kind() == Kind.TOGETHER || note.kind() == Kind.MOVE;
  }

  /** A decision takes the place of one that has the same. */
  Set<List<String>> sides() {
    return Set.of(left, right);
  }

  public Stream<String> ids() {
    return Stream.concat(left.stream(), right.stream());
  }

  /** Whether it has the two records on different sides. */
  public boolean concerns(String one, String other) {
    return (has(left, one) && has(right, other)) || (has(left, other) && has(right, one));
  }

  /** Whether it has some of these records on each side. */
  public boolean isAmong(Set<String> ids) {
    return pair(left, ids, right, ids).isPresent();
  }

  /** The first pair that it has on different sides with a record from each set, in their order. */
  public Optional<List<String>> pairAmong(Set<String> some, Set<String> others) {
    return pair(left, some, right, others).or(() -> pair(right, some, left, others));
  }

  private static Optional<List<String>> pair(
      List<String> side, Set<String> some, List<String> otherSide, Set<String> others) {
    return side.stream()
        .filter(some::contains)
        .findFirst()
        .flatMap(
            one ->
                otherSide.stream()
                    .filter(others::contains)
                    .findFirst()
                    .map(other -> List.of(one, other)));
  }

  /** One line for a message. */
  public String describe() {
    return "--%s %s%s%s (%s%s)"
        .formatted(
            note.kind().label(),
            show(left),
            note.kind() == Kind.SPLIT ? " from " : " ",
            show(right),
            note.by().isEmpty() ? "" : note.by() + ", ",
            Instant.ofEpochMilli(note.time()));
  }

  private static String show(List<String> ids) {
    return ids.size() <= MAX_SHOWN
        ? String.join(" ", ids)
        : "%s and %,d more".formatted(show(ids.subList(0, MAX_SHOWN)), ids.size() - MAX_SHOWN);
  }

  private static boolean has(List<String> side, String id) {
    return Collections.binarySearch(side, id) >= 0;
  }
}
