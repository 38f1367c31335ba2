package org.evenmatch.catalogue.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.RenamedIds;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Takes one shard of the ids that were changed since an earlier edition, and retires those that are
 * not live in it.
 */
record RetireIds(int shard, HashSpan span, Catalogue.Kept latest, Catalogue.Kept earlier)
    implements Work<RetireIds.Saved> {
  /** The value of a further row for each id that the revert changes. */
  static final ByteSlice DIFFERS = ByteSlice.ofNumber(1);

  private static final int PROBES_AT_ONCE = 4_096;

  /**
   * A span of three tables.
   *
   * @param changed the ids that the revert changes
   * @param timed the ids that the latest publication changed, with its time
   */
  record Saved(SortedTable changed, SortedTable withdrawals, SortedTable timed) implements Packed {}

  /** A last member, under the record's id in the publication of an issue. */
  private record Member(LastingId entity, ByteSlice id, long issue) {}

  @Override
  public Saved run(TaskContext context) {
    FileSource files = context.files();
    PublishedEntities now = PublishedEntities.open(files, latest);
    PublishedEntities then = PublishedEntities.open(files, earlier);
    long known =
        Objects.requireNonNullElse(then.renamedIds().issues(files).floor(Long.MAX_VALUE), 0L);
    NavigableSet<Long> renamings = now.renamedIds().issues(files).tailSet(known, false);
    SortedTableWriter changed = new SortedTableWriter(context, TableLayout.PLAIN.forLayer());
    SortedTableWriter withdrawals =
        new SortedTableWriter(context, then.entities().format().forLayer());
    try (RowSorter ids = new RowSorter(context);
        RowSorter rows = new RowSorter(context)) {
      List<Member> renamed = new ArrayList<>();
      ids.addInput(0, shard).sorted().distinct().stream()
          .gather(Gatherers.windowFixed(PROBES_AT_ONCE))
          .forEach(
              some -> {
                Set<ByteSlice> gone = new HashSet<>();
                for (KeyedRow id : some) {
                  if (id.value().equals(DIFFERS)) {
                    changed.add(id.with(ByteSlice.EMPTY));
                  } else {
                    gone.add(id.key());
                  }
                }
                probe(then, gone, files)
                    .filter(row -> EntityEntries.isMember(row.value()))
                    .forEach(row -> gone.remove(row.key()));
                probe(now, gone, files)
                    .filter(row -> gone.contains(row.key()))
                    .forEach(row -> retire(row, renamings.isEmpty() ? null : renamed, rows));
              });
      unrename(renamed, renamings, now.renamedIds(), files)
          .forEach(member -> rows.add(EntityEntries.withdrawn(member.entity, member.id)));
      rows.sorted().distinct().forEach(withdrawals::add);
    }
    ChangeTimes times = Objects.requireNonNull(latest.times()).open(files);
    SortedTableWriter timed = new SortedTableWriter(context, times.table().format().forLayer());
    ChangeTimes.changedRows(files, times.changed(), times.changedAt(), span).forEach(timed::add);
    return new Saved(changed.table(), withdrawals.table(), timed.table());
  }

  private static Stream<KeyedRow> probe(
      PublishedEntities edition, Set<ByteSlice> ids, FileSource files) {
    long[] hashes = ids.stream().mapToLong(ByteSlice::hash).sorted().distinct().toArray();
    return edition.entities().probe(files, hashes).stream();
  }

  /** With renamings in between, the members go to {@code renamed} first. */
  private static void retire(KeyedRow row, @Nullable List<Member> renamed, RowSorter rows) {
    LastingId id = LastingId.ofKey(row.key());
    if (EntityEntries.isMember(row.value())) {
      if (renamed == null) {
        rows.add(EntityEntries.withdrawn(id, row.value()));
      } else {
        renamed.add(new Member(id, ByteSlice.of(row.value().toArray()), Long.MAX_VALUE));
      }
    } else if (renamed != null && EntityEntries.isFormer(row.value())) {
      EntityEntries.Former former = EntityEntries.Former.of(id, row.value());
      renamed.add(new Member(id, ByteSlice.of(former.record().toArray()), former.issue()));
    } else {
      rows.add(row);
    }
  }

  /** The members under the ids that they had before some renamings. */
  private static List<Member> unrename(
      List<Member> members, NavigableSet<Long> issues, RenamedIds table, FileSource files) {
    List<Member> current = members;
    for (long issue : issues.descendingSet()) {
      Map<ByteSlice, ByteSlice> before =
          table.before(files, issue, current.stream().map(Member::id).collect(Collectors.toSet()));
      List<Member> earlier = new ArrayList<>();
      for (Member member : current) {
        ByteSlice id = member.issue < issue ? member.id : before.get(member.id);
        if (id != null) {
          earlier.add(new Member(member.entity, id, member.issue));
        }
      }
      current = earlier;
    }
    return current;
  }
}
