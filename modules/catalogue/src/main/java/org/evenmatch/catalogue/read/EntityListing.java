package org.evenmatch.catalogue.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.SourceMove;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.jspecify.annotations.Nullable;

/**
 * Lists a publication's live and retired entities with their times, for harvesters.
 *
 * <p>An item's <i>position</i> is the hash of its key, and so the same in every publication. A list
 * that goes on from a position in a later publication misses only items that have changed since.
 */
public final class EntityListing {
  /** One call reads about so many rows at most, whether it finds any item or not. */
  private static final int MOST_ROWS = 2 << 20;

  /**
   * The items to list.
   *
   * @param from the earliest time, in milliseconds
   * @param before the first time that is too late
   * @param source if not null, only the entities that have its records, or had them
   */
  public record Selection(long from, long before, @Nullable String source) {}

  /**
   * An entity, or its deletion.
   *
   * @param members none for a deletion
   * @param sources what comes before the colon in its members' ids
   */
  public record Item(
      LastingId id, long position, long time, long members, SortedSet<String> sources) {}

  /** Items in order, and the position from which to go on, unless these are the last. */
  public record Page(List<Item> items, @Nullable Long next) {}

  /** What may be an item, depending on its members. A move counts if the source has none. */
  private record Candidate(LastingId id, long position, long time, boolean isMove) {}

  private static final class Members {
    final SortedSet<String> sources = new TreeSet<>();
    long count;
  }

  private final FileSource files;
  private final LayeredTable entities;
  private final ChangeTimes times;

  public EntityListing(FileSource files, PublishedEntities published, ChangeTimes times) {
    this.files = files;
    this.times = times;
    entities = published.entities();
  }

  /** No item has an earlier time. */
  public long earliest() {
    return times.floor();
  }

  /** The sources that have come or gone since then. */
  public Set<String> changedSources() {
    return times.sourcesFrom().keySet();
  }

  /** Up to so many items from a position on. There may be none, although more follow. */
  public Page list(Selection wanted, long start, int limit) {
    HashSpan span = new HashSpan(start, Long.MAX_VALUE);
    // The entities that have never changed are only in their own table.
    boolean all = wanted.from <= times.floor() && times.floor() < wanted.before;
    RowCursor timed = times.since(files, span, all ? 0 : wanted.from);
    RowCursor rows = all ? entities.read(files, span) : RowCursor.of(List.of());
    ByteSlice source = wanted.source == null ? null : ByteSlice.of(wanted.source);
    List<Candidate> found = new ArrayList<>();
    long read = 0;
    for (KeyedRow key; (key = RowCursor.first(timed, rows)) != null; read++) {
      if (read >= MOST_ROWS) {
        return new Page(items(found, wanted.source), key.hash());
      }
      KeyedRow stamp = timed.takeAt(key);
      long time = stamp == null ? times.floor() : stamp.value().number();
      boolean mayBeHeld = !all || source == null;
      for (KeyedRow row; (row = rows.takeAt(key)) != null; read++) {
        mayBeHeld = mayBeHeld || sourceOf(row.value()).equals(source);
      }
      Candidate candidate = null;
      if (wanted.from <= time && time < wanted.before) {
        if (!EntityEntries.Departure.isKey(key.key())) {
          candidate =
              mayBeHeld ? new Candidate(LastingId.ofKey(key.key()), key.hash(), time, false) : null;
        } else if (stamp != null) {
          SourceMove move = Objects.requireNonNull(SourceMove.ofKey(key.key()));
          candidate =
              move.source().equals(source)
                  ? new Candidate(move.entity(), key.hash(), time, true)
                  : null;
        }
      }
      if (candidate != null) {
        if (found.size() == limit) {
          return new Page(items(found, wanted.source), key.hash());
        }
        found.add(candidate);
      }
    }
    return new Page(items(found, wanted.source), null);
  }

  /** The item of an id that is published, or ever was. */
  public Optional<Item> find(String text) {
    return Stream.concat(LastingId.issued(text).stream(), Stream.of(LastingId.imported(text)))
        .filter(
            id ->
                entities.find(files, id.key()).findAny().isPresent()
                    || times.of(files, id.key()) > times.floor())
        .findFirst()
        .map(id -> describe(List.of(id)).getFirst());
  }

  /** The items of a few known ids, in their order. */
  public List<Item> describe(List<LastingId> ids) {
    return items(
        ids.stream()
            .map(id -> new Candidate(id, id.key().hash(), times.of(files, id.key()), false))
            .toList(),
        null);
  }

  private List<Item> items(List<Candidate> candidates, @Nullable String source) {
    Map<LastingId, Members> live = new HashMap<>();
    EntityEntries.forEachMember(
        files,
        entities,
        candidates.stream().map(Candidate::id).toList(),
        (id, member) -> {
          Members members = live.computeIfAbsent(id, _ -> new Members());
          members.count++;
          members.sources.add(member.before(':').toString());
        });
    List<Item> items = new ArrayList<>();
    Members none = new Members();
    for (Candidate each : candidates) {
      Members members = live.getOrDefault(each.id, none);
      if (source == null || members.sources.contains(source) != each.isMove) {
        Members shown = each.isMove ? none : members;
        items.add(new Item(each.id, each.position, each.time, shown.count, shown.sources));
      }
    }
    return items;
  }

  private static ByteSlice sourceOf(ByteSlice value) {
    return EntityEntries.isMember(value) ? value.before(':') : ByteSlice.EMPTY;
  }
}
