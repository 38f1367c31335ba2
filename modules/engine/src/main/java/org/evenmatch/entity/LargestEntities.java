package org.evenmatch.entity;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.files.FileSource;

/**
 * The largest entities with several records, largest first. Each part of a set is an even sample of
 * its records, so a few parts name the candidates, whose members are then counted in all parts.
 *
 * @param complete whether every part was searched; if not, a larger entity may be missing
 */
public record LargestEntities(List<Sized> entities, boolean complete) {
  private static final long SAMPLED_RECORDS = 1_000_000;

  /** So many records' entities are counted on the heap at once. */
  private static final long RECORDS_AT_ONCE = 250_000;

  /** {@code size} is only a lower bound if it is above {@link EntitySet#MAX_COUNTED}. */
  public record Sized(String entityId, long size) {}

  public static LargestEntities of(FileSource files, EntitySet set, int limit) {
    return of(files, set, limit, SAMPLED_RECORDS);
  }

  static LargestEntities of(FileSource files, EntitySet set, int limit, long sampledRecords) {
    int all = set.parts().size();
    long perPart = Math.max(1, set.records() / Math.max(1, all));
    int parts = (int) Math.min(all, Math.ceilDiv(sampledRecords, perPart));
    if (parts == all) {
      return new LargestEntities(count(files, set, parts, perPart, limit), true);
    }
    Stream<Sized> counted =
        count(files, set, parts, perPart, 2 * limit).stream()
            .map(each -> new Sized(each.entityId(), set.size(files, each.entityId())));
    return new LargestEntities(first(counted, limit), false);
  }

  /** The entities with the most records in the first parts. An entity's rows share one page. */
  private static List<Sized> count(
      FileSource files, EntitySet set, int parts, long perPart, int limit) {
    int step =
        Math.clamp(set.pages() * RECORDS_AT_ONCE / Math.max(1, parts * perPart), 1, set.pages());
    Leaders leaders = new Leaders(limit);
    for (int page = 0; page < set.pages(); page += step) {
      Long2IntOpenHashMap others = new Long2IntOpenHashMap();
      for (int part = 0; part < parts; part++) {
        set.part(part)
            .read(
                files,
                page,
                Math.min(set.pages(), page + step),
                row -> {
                  if (!row.group.same(row.id)) {
                    leaders.offer(row.group, others.addTo(row.group.hash(), 1) + 2L);
                  }
                });
      }
    }
    return leaders.ranked();
  }

  private static List<Sized> first(Stream<Sized> entities, int limit) {
    return entities
        .sorted(Comparator.comparingLong(Sized::size).reversed().thenComparing(Sized::entityId))
        .limit(limit)
        .toList();
  }

  /** Keeps the highest of counts that only rise, and makes a string of few ids. */
  private static final class Leaders {
    private final Map<String, Sized> kept = new HashMap<>();
    private final int limit;
    private long floor;

    Leaders(int limit) {
      this.limit = limit;
    }

    void offer(IdView entity, long size) {
      if (size <= floor) {
        return;
      }
      String id = entity.text();
      kept.put(id, new Sized(id, size));
      if (kept.size() > 2 * limit) {
        List<Sized> best = ranked();
        kept.values().retainAll(Set.copyOf(best));
        floor = best.getLast().size();
      }
    }

    List<Sized> ranked() {
      return first(kept.values().stream(), limit);
    }
  }
}
