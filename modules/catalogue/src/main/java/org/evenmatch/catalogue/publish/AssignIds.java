package org.evenmatch.catalogue.publish;

import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Gives one shard's new entities their ids, and sends the rows of all tables that differ by that.
 * Its first input holds the members, and the others hold the overlaps of {@link GreedyPairing}.
 *
 * @param pairings the number of those other inputs; zero without old entities
 * @param imports whether the old entities are {@link OldIds}. Every record is then new, and the
 *     shards of the changes get each {@link ImportStages#share}.
 * @param lastSerial new ids get higher ones
 * @param renames whether this publication or an earlier one has {@link RenamedIds}
 */
record AssignIds(
    long issue,
    int shard,
    ShardRange members,
    int pairings,
    boolean imports,
    long lastSerial,
    boolean renames,
    Targets targets)
    implements Work<Long> {

  /** Where the rows of each table go. */
  record Targets(
      ShardRange records, ShardRange entities, ShardRange changes, ShardRange withdrawals) {}

  private boolean followsAnother() {
    return pairings > 0 && !imports;
  }

  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, targets.withdrawals().end());
    SourceTally tally = new SourceTally(context);
    try (RowSorter memberRows = new RowSorter(context);
        RowSorter overlapRows = new RowSorter(context)) {
      for (int input = 1; input <= pairings; input++) {
        RowSender.receive(
            context,
            input,
            shard,
            row -> {
              EntityOverlap overlap = EntityOverlap.of(row);
              if (overlap.is(EntityOverlap.PAIRED | EntityOverlap.BEST_OF_OLD)) {
                overlapRows.add(row.with(Claim.of(overlap).value()));
              }
            });
      }
      new Assigner(
              this,
              memberRows.addInput(0, members.first() + shard).sorted(),
              overlapRows.sorted(),
              out,
              tally)
          .run();
    }
    tally.send(out);
    return out.sent();
  }

  /** An old id that a new entity takes, which sorts first, or whose successor it may be. */
  private record Claim(boolean paired, LastingId old, ByteSlice founder) {
    static Claim of(EntityOverlap overlap) {
      return new Claim(overlap.is(EntityOverlap.PAIRED), overlap.old(), overlap.founder());
    }

    static Claim of(KeyedRow row) {
      ByteReader in = row.value().reader();
      return new Claim(
          in.readByte() == 0, Objects.requireNonNull(LastingId.read(in)), ByteSlice.read(in));
    }

    ByteSlice value() {
      ByteWriter value = new ByteWriter(24);
      value.writeByte(paired ? 0 : 1);
      LastingId.write(old, value);
      founder.write(value);
      return ByteSlice.of(value);
    }
  }

  private static final class Assigner {
    private final AssignIds task;
    private final Targets targets;
    private final RowCursor members;
    private final RowCursor claims;
    private final RowSender out;
    private final SourceTally tally;
    private final SharedRecords shared = new SharedRecords(this::noteShare);
    private long issued;

    /** The old entity that had most of the current entity's members. */
    private @Nullable RecordEntry origin;

    private long originShare;

    /** That of the current entity. */
    private @Nullable LastingId current;

    Assigner(
        AssignIds task, RowCursor members, RowCursor claims, RowSender out, SourceTally tally) {
      this.task = task;
      this.targets = task.targets;
      this.members = members;
      this.claims = claims;
      this.out = out;
      this.tally = tally;
    }

    void run() {
      for (KeyedRow entity; (entity = members.peek()) != null; ) {
        assign(entity, TouchedMember.of(entity).removed() ? null : entryOf(entity));
      }
    }

    private RecordEntry entryOf(KeyedRow entity) {
      Claim claim = claims.isAt(entity) ? Claim.of(Objects.requireNonNull(claims.peek())) : null;
      if (claim != null && claim.paired()) {
        return new RecordEntry(claim.old(), entity.key(), claim.founder());
      }
      LastingId id =
          new LastingId(
              task.issue, task.lastSerial + issued++ * task.members.count() + task.shard + 1);
      return new RecordEntry(id, entity.key(), entity.key());
    }

    /** Sends the rows of one entity, or for null of one removed record. */
    private void assign(KeyedRow entity, @Nullable RecordEntry entry) {
      LastingId id = entry == null ? null : entry.entity();
      for (KeyedRow row; (row = claims.takeAt(entity)) != null; ) {
        LastingId old = Claim.of(row).old();
        if (!old.equals(id)) {
          // If another entity has taken the old id, that entity's members override this row.
          out.send(targets.entities(), EntityEntries.retired(old, id));
        }
      }
      KeyedRow listed = id == null ? null : new KeyedRow(id.key(), ByteSlice.EMPTY);
      origin = null;
      current = id;
      for (KeyedRow row; (row = members.takeAt(entity)) != null; ) {
        TouchedMember member = TouchedMember.of(row);
        shared.add(member);
        sendRecord(member, entry);
        sendChange(member, id);
        sendFormer(member, id);
        if (listed != null) {
          out.send(targets.entities(), listed.with(member.id()));
        }
      }
      shared.finish();
      if (id != null && id.issue() == task.issue && origin != null && task.followsAnother()) {
        out.send(targets.withdrawals(), EntityEntries.retired(id, origin.entity()));
      }
    }

    private void noteShare(RecordEntry old, long count) {
      if (task.imports) {
        out.send(targets.changes(), ImportStages.share(old.entity(), current));
      }
      if (origin == null
          || count > originShare
          || (count == originShare && old.first().compareTo(origin.first()) < 0)) {
        origin = old;
        originShare = count;
      }
    }

    /** The old id may be retired now, and a new one is if the publication is reverted. */
    private void sendFormer(TouchedMember member, @Nullable LastingId id) {
      RecordEntry published = member.published();
      if (published != null && !published.entity().equals(id)) {
        out.send(
            targets.entities(),
            EntityEntries.former(published.entity(), member.id(), task.renames ? task.issue : 0));
      }
      if (published != null && id == null && task.followsAnother()) {
        out.send(
            targets.entities(),
            new EntityEntries.Departure(member.id(), published.entity(), task.issue).row());
      }
      if (id != null && id.issue() == task.issue && task.followsAnother()) {
        out.send(
            targets.withdrawals(),
            EntityEntries.withdrawn(
                id, Objects.requireNonNullElse(member.formerId(), member.id())));
      }
    }

    private @Nullable RecordEntry published(TouchedMember member) {
      return task.imports ? null : member.published();
    }

    private void sendRecord(TouchedMember member, @Nullable RecordEntry entry) {
      if (member.formerId() != null || !Objects.equals(entry, published(member))) {
        out.send(
            targets.records(),
            entry == null ? new KeyedRow(member.id(), ByteSlice.EMPTY) : entry.row(member.id()));
      }
    }

    private void sendChange(TouchedMember member, @Nullable LastingId id) {
      RecordEntry published = published(member);
      LastingId old = published == null ? null : published.entity();
      if (!Objects.equals(old, id)) {
        tally.count(
            member.id(),
            old == null ? SourceTally.ADDED : id == null ? SourceTally.REMOVED : SourceTally.MOVED);
        if (task.followsAnother()) {
          out.send(targets.changes(), new RecordChange(member.id(), old, id, null).row());
        }
      }
    }
  }
}
