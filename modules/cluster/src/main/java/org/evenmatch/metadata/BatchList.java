package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Frozen;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.dataset.legacy.OlderBatches;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one data set, in the order in which they apply. It also lists those that have been
 * removed, for as long as a snapshot or an undo needs them.
 */
public final class BatchList {
  private static final long NEVER = Long.MAX_VALUE;

  /** The positions of the first and the last change that an entry stands for. */
  public record Span(long first, long last) {
    public boolean covers(Span other) {
      return first <= other.first && other.last <= last;
    }

    public Span join(Span other) {
      return new Span(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  /**
   * A source's whole holding, which may have been loaded several times in a row.
   *
   * @param content the checksum of its files and options
   * @param since when the first of those loads was added, which is how far an undo goes back
   * @param overlaid true once a batch without a source may have changed it
   */
  record Dump(int content, @Nullable String digest, long since, @Nullable Boolean overlaid) {}

  /**
   * A batch that is in the snapshots from {@code added} up to {@code removed}.
   *
   * @param upload names the batch's content; an entry that an undo brought back has it too
   * @param confirmed the number that users know it by, if that is not {@code added}
   * @param undoable whether it can be taken back while it is its source's latest; null before
   *     format 4
   * @param info null before format 4
   * @param dump set if it replaces its source, from format 5 on or once it is renewed. A merge has
   *     that of its first batch.
   * @param span null if it came with its own change, and before format 8
   */
  public record Entry(
      String upload,
      Batch batch,
      long added,
      long removed,
      @Nullable Long confirmed,
      @Nullable Boolean undoable,
      @Nullable BatchInfo info,
      @Nullable Dump dump,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Span span) {
    public Entry {
      batch = upload.startsWith(Compaction.KIND) ? OlderBatches.merged(batch) : batch;
    }

    /**
     * What an undo has brought back, or an earlier release merged, stands for all changes so far.
     */
    public Span changes() {
      if (span != null) {
        return span;
      }
      return new Span(merged() ? 0 : added, added);
    }

    /** When the entries were removed that an undo of this replacing one brings back. */
    long replacedAt() {
      return dump == null ? added : dump.since();
    }

    long number() {
      return confirmed == null ? added : confirmed;
    }

    boolean inSnapshot(long sequence) {
      return added <= sequence && sequence < removed;
    }

    public boolean inAnySnapshot(NavigableSet<Long> sequences) {
      Long first = sequences.ceiling(added);
      return first != null && first < removed;
    }

    public boolean current() {
      return removed == NEVER;
    }

    /** A merge would mix the records that a dump holds with others. */
    public boolean holdsRecords() {
      return current() && batch.hold() != null;
    }

    /** Whether a compaction wrote it, and not an upload. */
    public boolean merged() {
      return upload.startsWith(Compaction.KIND);
    }

    public Stream<String> fileNames() {
      return batch.parts().stream().map(part -> part.file().name());
    }

    /** Earlier releases kept nothing of what a batch replaced. */
    boolean mayUndo() {
      return undoable == null ? !batch.replaces() : undoable;
    }

    Entry with(String name, Batch content, long from, long until, @Nullable Boolean mayUndo) {
      BatchInfo kept = info == null || name.equals(upload) ? info : info.merged();
      return new Entry(
          name,
          content,
          from,
          until,
          from == number() ? null : number(),
          mayUndo,
          kept,
          dump,
          from == added ? span : new Span(0, from));
    }

    /** Notes at once if a later batch reaches this dump, as a compaction widens ranges of ids. */
    Entry beneath(Entry later) {
      String source = batch.source();
      if (dump == null || source == null || !LiveCounts.reaches(later, source)) {
        return this;
      }
      Dump overlaid = new Dump(dump.content(), dump.digest(), dump.since(), true);
      return new Entry(upload, batch, added, removed, confirmed, undoable, info, overlaid, span);
    }

    public Entry storedAs(Batch copy) {
      return with(upload, copy, added, removed, undoable);
    }

    /** The same as the merge of some changes, with the note of the first one's dump. */
    public Entry merging(Entry first, Span changes) {
      return new Entry(
          upload, batch, added, removed, confirmed, undoable, info, first.dump, changes);
    }

    public Entry removedAt(long sequence) {
      return current() ? with(upload, batch, added, sequence, undoable) : this;
    }

    /**
     * An entry that takes this one's place from now on, and whose undo does what this one's did.
     */
    public Entry renewed(Batch content, long sequence) {
      // Releases before 0.5.0 kept no checksum, so no later dump is taken for a repeat of this one.
      Dump replacing = dump == null && batch.replaces() ? new Dump(0, null, added, true) : dump;
      return new Entry(
          upload,
          content,
          sequence,
          NEVER,
          number(),
          undoable,
          info,
          replacing,
          new Span(0, sequence));
    }

    /** An entry that takes this one's place from now on, and cannot be taken back. */
    public Entry successor(String name, Batch content, long sequence) {
      return with(name, content, sequence, NEVER, false);
    }
  }

  private List<Entry> entries;

  /** Made when it is needed. */
  private @Nullable BatchIndex index;

  BatchList() {
    this(List.of());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  BatchList(List<Entry> entries) {
    this.entries = new ArrayList<>(entries);
  }

  @JsonValue
  Frozen snapshot() {
    return Frozen.later(entries);
  }

  public List<Entry> all() {
    return entries;
  }

  public Stream<Entry> current() {
    return entries.stream().filter(Entry::current);
  }

  /** The current entries that may hold a source's ids, or for null all, in their order. */
  public List<Entry> currentOf(@Nullable String source) {
    if (source == null) {
      return current().toList();
    }
    return !index().current(null).isEmpty()
        ? current()
            .filter(
                entry -> source.equals(entry.batch().source()) || LiveCounts.reaches(entry, source))
            .toList()
        : ownOf(source);
  }

  /** The entries that have just this source, removed ones included. */
  public List<Entry> allOf(String source) {
    return at(index().all(source).stream());
  }

  /** The current entries that have just this source. */
  public List<Entry> ownOf(@Nullable String source) {
    return at(index().current(source).stream());
  }

  boolean anyCurrent() {
    return index().anyCurrent();
  }

  boolean anyRemoved() {
    return !index().removed().isEmpty();
  }

  /** The entries that just one of two snapshots has, in order. */
  public List<Entry> differing(long earlier, long later) {
    return at(index().changed(earlier, later)).stream()
        .filter(entry -> entry.inSnapshot(earlier) != entry.inSnapshot(later))
        .toList();
  }

  /** A snapshot's entries that have just one of these sources, in order. */
  public List<Entry> inSnapshot(long sequence, Set<? extends @Nullable String> sources) {
    return at(
        sources.stream()
            .flatMap(source -> index().all(source).stream())
            .filter(place -> entries.get(place).inSnapshot(sequence))
            .sorted());
  }

  public boolean hasSourceless(long sequence) {
    return index().all(null).stream().anyMatch(place -> entries.get(place).inSnapshot(sequence));
  }

  private List<Entry> at(Stream<Integer> places) {
    return places.map(entries::get).toList();
  }

  /**
   * Appends a batch, and removes those that it replaces.
   *
   * @param info null for a log entry of an earlier format, which must free what it freed then
   * @param content the checksum of its files and options, if it is known
   * @return whether some entry may no longer be needed
   */
  boolean add(
      String upload,
      Batch batch,
      long sequence,
      long number,
      @Nullable BatchInfo info,
      @Nullable Integer content,
      @Nullable String digest) {
    Dump dump = batch.replaces() && content != null ? dump(batch, content, digest, sequence) : null;
    if (batch.replaces()) {
      index()
          .removeAll(batch.source(), sequence)
          .forEach(place -> entries.set(place, entries.get(place).removedAt(sequence)));
    }
    Entry entry =
        new Entry(
            upload, batch, sequence, NEVER, number, info == null ? null : true, info, dump, null);
    if (batch.source() == null) {
      entries.replaceAll(older -> older.beneath(entry));
    }
    index().add(entry, entries.size());
    entries.add(entry);
    return anyRemoved();
  }

  /** That of a source's latest dump, whatever has been loaded since. */
  public Optional<String> dumpDigest(String source) {
    return ownOf(source).stream()
        .map(Entry::dump)
        .filter(Objects::nonNull)
        .findFirst()
        .map(Dump::digest);
  }

  /** Loading the same dump again must not use up the undo of the first load. */
  private Dump dump(Batch batch, int content, @Nullable String digest, long sequence) {
    List<Entry> holding = ownOf(batch.source());
    if (holding.size() == 1) {
      Entry last = holding.getFirst();
      Dump dump = last.dump();
      if (dump != null
          && dump.content() == content
          && Objects.equals(dump.digest(), digest)
          && last.mayUndo()
          && dump.overlaid() == null
          && last.batch().rows() == batch.rows()) {
        return dump;
      }
    }
    return new Dump(content, digest, sequence, null);
  }

  void remove(Predicate<Entry> which, long sequence) {
    replace(
        entries.stream()
            .map(entry -> which.test(entry) ? entry.removedAt(sequence) : entry)
            .toList());
  }

  /** Lets more records count as having ended a source's files, or for null any. */
  void addEnds(String source, @Nullable List<Long> ends) {
    int place = index().current(source).getFirst();
    Batch first = entries.get(place).batch();
    entries.set(
        place,
        entries.get(place).storedAs(first.withNotes(first.fileEnds().plus(ends), first.dump())));
  }

  /** Replaces each entry by some entries. */
  public void rewrite(Function<Entry, List<Entry>> change) {
    replace(entries.stream().map(change).flatMap(List::stream).toList());
  }

  /** Makes a source's latest dump final, if its undo would bring back one of these files. */
  void giveUpUndo(String source, Predicate<String> lost) {
    if (keptForUndo(source).stream().flatMap(Entry::fileNames).anyMatch(lost)) {
      int place = index().current(source).getLast();
      Entry last = entries.get(place);
      entries.set(place, last.with(last.upload(), last.batch(), last.added(), NEVER, false));
    }
  }

  /** The entry that an undo would take back. Throws BAD_INPUT if there is none. */
  Entry toUndo(String source) {
    Entry latest = latestOf(source);
    if (latest == null) {
      throw Failure.badInput("the data set has no source named " + source);
    }
    if (!latest.mayUndo()) {
      throw Failure.badInput(
          latest.undoable() == null
              ? "the latest batch of %s replaced its records before release 0.4.0, which did not keep them"
                  .formatted(source)
              : "the latest batch of %s is already taken back%s"
                  .formatted(
                      source, latest.batch().replaces() ? ", or what it replaced was lost" : ""));
    }
    return latest;
  }

  /** Removes a source's latest batch, and brings back what it replaced. */
  void undo(Entry undone, long sequence, long number, boolean keepsFields) {
    List<Entry> next = new ArrayList<>(entries.size() + 1);
    int previous = -1;
    for (Entry entry : entries) {
      boolean own = Objects.equals(entry.batch().source(), undone.batch().source());
      boolean isUndone = entry.added() == undone.added();
      next.add(isUndone ? entry.removedAt(sequence) : entry);
      if (own && undone.batch().replaces() && entry.removed() == undone.replacedAt()) {
        next.add(entry.successor(entry.upload(), entry.batch(), sequence));
      }
      previous = own && next.getLast().current() ? next.size() - 1 : previous;
    }
    if (previous >= 0) {
      Entry last = next.get(previous);
      next.set(previous, last.with(last.upload(), last.batch(), last.added(), NEVER, false));
    } else {
      // A data set without other fields keeps these, so that its jobs still run.
      boolean others =
          next.stream()
              .filter(Entry::current)
              .anyMatch(entry -> !keepsFields || !entry.batch().fields().isEmpty());
      Batch empty = undone.batch().emptied(!others);
      next.add(
          new Entry(
              undone.upload() + "/undone",
              empty,
              sequence,
              NEVER,
              number,
              false,
              null,
              null,
              null));
    }
    replace(next);
  }

  /** The entries that an undo of a source would bring back. */
  public List<Entry> keptForUndo(String source) {
    List<Entry> own = ownOf(source);
    if (own.isEmpty() || !own.getLast().mayUndo() || !own.getLast().batch().replaces()) {
      return List.of();
    }
    long replacedAt = own.getLast().replacedAt();
    return allOf(source).stream().filter(entry -> entry.removed() == replacedAt).toList();
  }

  /** Whether an undo could remove an entry or bring it back. */
  boolean isSubjectToUndo(Entry entry) {
    Entry latest = latestOf(entry.batch().source());
    if (latest == null || !latest.mayUndo()) {
      return false;
    }
    return entry.current()
        ? entry.added() == latest.added()
        : latest.batch().replaces() && entry.removed() == latest.replacedAt();
  }

  /** Forgets and returns the removed entries that neither these snapshots nor an undo needs. */
  List<Entry> takeUnneeded(NavigableSet<Long> pinned) {
    BitSet unneeded = new BitSet();
    for (int place : index().removed()) {
      Entry entry = entries.get(place);
      unneeded.set(place, !entry.inAnySnapshot(pinned) && !isSubjectToUndo(entry));
    }
    List<Entry> taken = at(unneeded.stream().boxed());
    if (!taken.isEmpty()) {
      replace(at(IntStream.range(0, entries.size()).filter(place -> !unneeded.get(place)).boxed()));
    }
    return taken;
  }

  private void replace(List<Entry> next) {
    entries = new ArrayList<>(next);
    index = null;
  }

  private BatchIndex index() {
    if (index == null) {
      index = new BatchIndex(entries);
    }
    return index;
  }

  private @Nullable Entry latestOf(@Nullable String source) {
    List<Integer> own = source == null ? List.of() : index().current(source);
    return own.isEmpty() ? null : entries.get(own.getLast());
  }
}
