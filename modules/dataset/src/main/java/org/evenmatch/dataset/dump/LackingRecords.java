package org.evenmatch.dataset.dump;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.DumpNote;
import org.evenmatch.dataset.FileEnds;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.rename.RenamedSource;
import org.evenmatch.dataset.write.BatchUnion;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the live records that a dump lacks are removed, and which are held. It learns
 * them by watching the dump's {@link EffectCounter}. See journal/held-records.md.
 */
public final class LackingRecords implements EffectCounter.Watcher {
  private static final String ENCLOSED =
      "quotes enclose a line that could be the row of a lacking record; if it is a row, add --format plain-tsv, and if it is a value, --format quoted-csv";
  private static final String OTHER_SETS = "it is a harvest of other sets than last time";

  /**
   * The lacking records that stay.
   *
   * @param earlier whether those stay that were held already
   * @param others whether the others do
   */
  public record Verdict(boolean earlier, boolean others, long records, String reason) {}

  private final FileSource files;
  private final Snapshot before;
  private final Batch dump;
  private final DumpSigns signs;
  private final @Nullable Batch previous;
  private final HeldRecords held;

  /** Null if the dump is known to be finished. */
  private final @Nullable CutSigns cut;

  private final LongAdder lacking = new LongAdder();

  /** The held records whose rows the dump seems to have, though unreadable. They stay held. */
  private final Set<Long> named = ConcurrentHashMap.newKeySet();

  private volatile boolean lacksAnEnclosed;

  /**
   * Prepares to judge a dump.
   *
   * @param before the batches of its source, among which may be some without a source
   * @param dump with the stored versions of its rejects that have an id
   * @param renamed if not null, what its renamings have made of those batches
   */
  public LackingRecords(
      FileSource files,
      Snapshot before,
      Batch dump,
      DumpSigns signs,
      @Nullable RenamedSource renamed) {
    this.files = files;
    this.before = renamed == null ? before : renamed.batches();
    this.dump = dump;
    this.signs = signs;
    previous = previousDump(before);
    held = renamed == null ? new HeldRecords(before) : new HeldRecords(renamed::isHeld);
    if (signs.whole() || signs.finished()) {
      cut = null;
    } else {
      LongSet ends = renamed == null ? endsOf(before, files).toSet() : renamed.ends();
      cut = new CutSigns(files, this.before, dump, ends);
    }
  }

  /** The ends of a source's previous dump, or else of its loads. */
  public static FileEnds.Builder endsOf(Snapshot before, FileSource files) {
    Batch previous = previousDump(before);
    FileEnds.Builder ends = new FileEnds.Builder();
    (previous == null ? before.batches() : List.of(previous))
        .forEach(batch -> ends.addAll(batch.fileEnds(), files));
    return ends;
  }

  private static @Nullable Batch previousDump(Snapshot before) {
    return before.batches().stream().filter(Batch::replaces).findFirst().orElse(null);
  }

  @Override
  public void lacked(int batch, int row, IdHash id) {
    lacking.increment();
    held.lacked(batch, row, id);
    // A held record was in no file of the previous dump, even if its ends are not known.
    if (cut != null && !held.has(batch, row)) {
      cut.lacked(batch, row, id.brief());
    }
    if (signs.enclosed().test(id.brief())) {
      lacksAnEnclosed = true;
      if (held.has(batch, row)) {
        named.add(place(batch, row));
      }
    }
  }

  private static long place(int batch, int row) {
    return ((long) batch << Integer.SIZE) | row;
  }

  @Override
  public void met(int batch, int row, IdHash id, boolean byRecord) {
    held.met(batch, row, id, byRecord);
    if (cut != null) {
      cut.met(batch, row, id.brief());
    }
  }

  /** What stays, once the dump has been counted, or null if it removes all that it lacks. */
  public @Nullable Verdict verdict() {
    String damage = signs.damage() == null && lacksAnEnclosed ? ENCLOSED : signs.damage();
    String unfinished = unfinished();
    boolean confirms = unfinished == null && hasOtherBytes() && held.broughtBack() == 0;
    boolean earlier = !confirms && !(signs.whole() && damage == null);
    boolean others = damage != null || unfinished != null;
    long records =
        (earlier ? held.lacking() : named.size()) + (others ? lacking.sum() - held.lacking() : 0);
    return records == 0 ? null : new Verdict(earlier, others, records, reason(damage, unfinished));
  }

  /** The dump with copies of the records that stay, which a writer to this sink stores. */
  public Batch hold(Verdict verdict, BatchWriter writer, FileSink sink, Path scratch, long now) {
    List<Batch> origins = new ArrayList<>(List.of(dump));
    LackedRows.Choice stays =
        (batch, row) ->
            held.has(batch, row)
                ? verdict.earlier() || named.contains(place(batch, row))
                : verdict.others();
    try (LackedRows rows =
        new LackedRows(new EffectCounter(files, before, dump), before, stays, scratch)) {
      rows.forEach(
          (batch, segment, some) -> {
            origins.add(batch);
            writer.accept(segment.read(files, _ -> true, some));
          });
    }
    Batch copies = writer.finish(dump.source(), false);
    DumpNote.Hold earlier = previous == null ? null : previous.hold();
    long since =
        earlier != null && (verdict.earlier() ? held.lacking() : named.size()) > 0
            ? earlier.since()
            : now;
    DumpNote.Hold hold =
        new DumpNote.Hold(copies.rows(), copies.segments().size(), since, verdict.reason());
    return BatchUnion.of(dump, copies, files, sink)
        .withMarcReader(Batch.oldestReader(origins.stream()))
        .withNotes(dump.ends(), new DumpNote(checksum(dump), sets(dump), hold));
  }

  private @Nullable String unfinished() {
    if (signs.whole()) {
      return null;
    }
    if (signs.unfinished() == null
        && sets(dump) != null
        && !Objects.equals(sets(dump), sets(previous))) {
      return OTHER_SETS;
    }
    return signs.unfinished() == null && cut != null ? cut.reason() : signs.unfinished();
  }

  private boolean hasOtherBytes() {
    Long last = checksum(previous);
    return last != null && checksum(dump) != null && !last.equals(checksum(dump));
  }

  private String reason(@Nullable String damage, @Nullable String unfinished) {
    if (damage != null) {
      return "the dump is damaged: " + damage;
    }
    if (unfinished != null) {
      return "the dump looks unfinished: " + unfinished;
    }
    return held.broughtBack() > 0
        ? "the dump brings only some of the held records back"
        : "the dump has the bytes of the previous one";
  }

  private static @Nullable Long sets(@Nullable Batch batch) {
    DumpNote note = batch == null ? null : batch.dump();
    return note == null ? null : note.sets();
  }

  private static @Nullable Long checksum(@Nullable Batch batch) {
    DumpNote note = batch == null ? null : batch.dump();
    return note == null ? null : note.checksum();
  }
}
