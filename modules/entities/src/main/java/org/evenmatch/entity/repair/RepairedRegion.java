package org.evenmatch.entity.repair;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.entity.repair.Regions.Entity;
import org.evenmatch.entity.stored.EntityRowSender;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.jspecify.annotations.Nullable;

/** The entities that a region has come to, beside the stored ones. */
final class RepairedRegion {
  private static final int MEMBER_BYTES = 100;
  private static final int LINK_BYTES = 200;

  /** A live record, with its stored entity. */
  record Member(ByteSlice id, Entity entity) {}

  private final List<Entity> entities;
  private final List<Member> members;
  private final int[] firsts;
  private final Set<KeyedRow> links = new HashSet<>();

  /** Takes the members in id order, and for each the lowest of its new entity. */
  RepairedRegion(List<Entity> entities, List<Member> members, int[] firsts) {
    this.entities = entities;
    this.members = members;
    this.firsts = firsts;
  }

  List<Entity> entities() {
    return entities;
  }

  long heapBytes() {
    return (long) MEMBER_BYTES * members.size() + (long) LINK_BYTES * links.size();
  }

  /** Links two entities, given their first members. */
  void link(EntityRows.Link link, int one, int other) {
    if (one != other) {
      links.add(link.row(members.get(one).id, members.get(other).id));
      links.add(link.row(members.get(other).id, members.get(one).id));
    }
  }

  /** Sends the rows that differ from the stored ones. */
  void send(Regions regions, EntityRowSender out) {
    Map<ByteSlice, ByteSlice> now = new LinkedHashMap<>();
    Map<ByteSlice, NavigableSet<KeyedRow>> rows = new TreeMap<>();
    Consumer<KeyedRow> add = row -> rows.computeIfAbsent(row.key(), _ -> new TreeSet<>()).add(row);
    for (int member = 0; member < firsts.length; member++) {
      ByteSlice id = members.get(member).id;
      ByteSlice first = members.get(firsts[member]).id;
      now.put(id, first);
      if (firsts[member] != member) {
        add.accept(EntityRows.Link.MEMBER.row(first, id));
      }
    }
    links.forEach(add);
    for (Entity entity : entities) {
      if (!entity.isDirty()) {
        // It keeps its neighbours beyond the region.
        entity.rows.stream().filter(row -> !regions.isDirty(EntityRows.named(row))).forEach(add);
      }
      ByteSlice before = entity.stored ? entity.id : null;
      entity.members().forEach(id -> sendRecord(id, before, now.get(id), entity.isDirty(), out));
      sendEntity(entity.id, entity.rows, rows.remove(entity.id), out);
    }
    rows.forEach((id, own) -> sendEntity(id, List.of(), own, out));
  }

  private static void sendRecord(
      ByteSlice id,
      @Nullable ByteSlice before,
      @Nullable ByteSlice after,
      boolean dirty,
      EntityRowSender out) {
    if (!Objects.equals(before, after)) {
      if (!dirty) {
        throw new Failure(
            Failure.Kind.INTERNAL, "nothing has changed near " + id + ", but its entity has");
      }
      out.toRecords(EntityRows.replacingRecord(id, before));
      if (after != null) {
        out.toRecords(EntityRows.record(id, after));
      }
    }
  }

  private static void sendEntity(
      ByteSlice id,
      List<KeyedRow> before,
      @Nullable NavigableSet<KeyedRow> rows,
      EntityRowSender out) {
    List<KeyedRow> after = rows == null ? List.of() : List.copyOf(rows);
    if (!before.equals(after)) {
      out.toEntities(EntityRows.replacingEntity(id, !before.isEmpty()));
      after.forEach(out::toEntities);
    }
  }
}
