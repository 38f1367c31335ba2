package org.evenmatch.dataset.dump;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields that most of a source's records have and almost none of its dump's, as after a
 * column was renamed or left empty, and those that about as many records lose as gain a new one. A
 * dump that reuses most stored rows and has no new field costs no read.
 */
public final class LostFields {
  /** So few records may lose a field, whatever share of their source they are. */
  private static final int FREE_RECORDS = 10;

  /** A field is lost if fewer than one in so many of the dump's records have it. */
  private static final int RARE = 20;

  private static final int FIELDS_NAMED = 10;
  private static final int LONGEST_NAME = 100;

  private final Map<String, Long> having = new HashMap<>();
  private long records;

  private LostFields() {}

  /**
   * Why a dump must be refused, or null.
   *
   * @param before the batches of its source, among which may be some without a source
   * @param live the source's live records in them
   */
  public static @Nullable String refusal(
      FileSource files, Snapshot before, long live, Batch dump, Path scratch) {
    if (dump.rows() == 0 || live <= FREE_RECORDS) {
      return null;
    }
    String lost = reusesMost(before, live, dump) ? null : lost(files, before, dump, scratch);
    return lost != null ? lost : renamed(files, before, dump, scratch);
  }

  private static @Nullable String renamed(
      FileSource files, Snapshot before, Batch dump, Path scratch) {
    // The names of MARC fields are not the sender's.
    if (dump.marcReader() != Batch.NO_MARC) {
      return null;
    }
    Set<String> old = storedFields(before, dump);
    List<String> gained = dump.fields().stream().filter(field -> !old.contains(field)).toList();
    LostFields sent = new LostFields();
    if (!gained.isEmpty()) {
      Set<String> wanted = Set.copyOf(dump.fields());
      dump.pieces().forEach(piece -> sent.add(piece.read(files, wanted::contains)));
    }
    List<String> filled = gained.stream().filter(each -> sent.having(each) > FREE_RECORDS).toList();
    if (filled.isEmpty()) {
      return null;
    }
    LostFields stored = ofLiveRecords(files, before, dump.source(), old, scratch);
    double kept = Math.min(1, (double) sent.records / Math.max(1, stored.records));
    for (String field : old) {
      double losing = kept * stored.having(field) - sent.having(field);
      for (String name : losing > FREE_RECORDS ? filled : List.<String>of()) {
        if (losing <= 2 * sent.having(name) && sent.having(name) <= 2 * losing) {
          return message(
              "the dump, which has the new field '%s',"
                  .formatted(NameRules.shorten(name, LONGEST_NAME)),
              List.of(field),
              dump,
              stored,
              sent);
        }
      }
    }
    return null;
  }

  private static @Nullable String lost(
      FileSource files, Snapshot before, Batch dump, Path scratch) {
    Set<String> suspects = storedFields(before, dump);
    LostFields sent = new LostFields();
    for (SnapshotPart.Piece piece : dump.pieces()) {
      if (!suspects.isEmpty()) {
        sent.add(piece.read(files, suspects::contains));
        suspects.removeIf(field -> RARE * sent.having(field) >= dump.rows());
      }
    }
    if (suspects.isEmpty()) {
      return null;
    }
    LostFields stored = ofLiveRecords(files, before, dump.source(), suspects, scratch);
    List<String> lost =
        suspects.stream()
            .filter(field -> stored.having(field) > Math.max(FREE_RECORDS, stored.records / 2))
            .toList();
    return lost.isEmpty() ? null : message("the dump", lost, dump, stored, sent);
  }

  /**
   * A reused row has its fields on both sides. So only the other live records, and the few that may
   * keep a lost field, can have had it.
   */
  private static boolean reusesMost(Snapshot before, long live, Batch dump) {
    Set<Segment> stored = new HashSet<>();
    long dead = -live;
    for (Batch batch : before.batches()) {
      stored.addAll(batch.segments());
      dead += batch.segments().stream().mapToLong(Segment::rows).sum();
    }
    long reused =
        dump.pieces().stream()
            .filter(piece -> stored.contains(piece.segment()))
            .mapToLong(SnapshotPart.Piece::rows)
            .sum();
    return live - (reused - dead) + dump.rows() / RARE <= live / 2;
  }

  private static Set<String> storedFields(Snapshot before, Batch dump) {
    Set<String> fields = new LinkedHashSet<>();
    // A MARC reader lists all its fields, so one that it does not list is an older reader's.
    Set<String> listed = Set.copyOf(dump.fields());
    for (Batch batch : before.batches()) {
      boolean otherReader =
          batch.marcReader() != dump.marcReader()
              && Math.min(batch.marcReader(), dump.marcReader()) != Batch.NO_MARC;
      batch.fields().stream()
          .filter(field -> !otherReader || listed.contains(field))
          .forEach(fields::add);
    }
    return fields;
  }

  private static LostFields ofLiveRecords(
      FileSource files,
      Snapshot before,
      @Nullable String source,
      Set<String> fields,
      Path scratch) {
    LostFields stored = new LostFields();
    EffectCounter all = EffectCounter.ofEmptying(files, before, source);
    try (LackedRows live = new LackedRows(all, before, (_, _) -> true, scratch)) {
      live.forEach((_, segment, rows) -> stored.add(segment.read(files, fields::contains, rows)));
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.DAMAGED) {
        throw failure;
      }
      // A dump is how a source is repaired, so the records that were read must do.
    }
    return stored;
  }

  private static String message(
      String subject, List<String> lost, Batch dump, LostFields stored, LostFields sent) {
    String first = lost.getFirst();
    return String.format(
        Locale.ROOT,
        "%s has lost the %s %s%s; nothing was changed. %,d of the %,d records of %s have '%s', but %,d of the dump's %,d."
            + " Mend the export, or if that is meant, repeat with --allow-lost-fields",
        subject,
        lost.size() == 1 ? "field" : "fields",
        lost.stream()
            .limit(FIELDS_NAMED)
            .map(field -> "'" + NameRules.shorten(field, LONGEST_NAME) + "'")
            .collect(Collectors.joining(", ")),
        lost.size() > FIELDS_NAMED ? " and more" : "",
        stored.having(first),
        stored.records,
        dump.source(),
        NameRules.shorten(first, LONGEST_NAME),
        sent.having(first),
        sent.records);
  }

  private void add(RecordChunk chunk) {
    records += chunk.rows();
    chunk
        .fields()
        .forEach(
            (field, column) ->
                having.merge(
                    field,
                    IntStream.range(0, chunk.rows()).filter(row -> column.count(row) > 0).count(),
                    Long::sum));
  }

  private long having(String field) {
    return having.getOrDefault(field, 0L);
  }
}
