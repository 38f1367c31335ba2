package org.evenmatch.format.marc;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;

/** Adds the fields of its continuations to a record, and to its original. */
final class ContinuedRecord {
  private static final int MOST_FIELDS = 100_000;

  /** Each continuation derives the row anew, from all fields so far. This bounds their sum. */
  private static final long MOST_DERIVED_FIELDS = 50_000_000;

  private final MarcRecord first;

  /** The original, which grows apart from the used fields. */
  private final MarcRecord whole = new MarcRecord(MarcRecord.Syntax.MARKUP);

  /** The 001 and the id fields, which any part may repeat. */
  private final Set<String> repeated = new HashSet<>();

  /** The other control fields with which the first part starts. */
  private final List<String> opening;

  private long derivedFields;

  ContinuedRecord(MarcRecord first, String idTag) {
    this.first = first;
    MarcRecord read = first.original();
    whole.setLeader(read.leader());
    for (int field = 0; field < read.fields(); field++) {
      whole.addField(read, field, MarcRecord.UNUSED);
      String spelling = read.spelling(field);
      if (spelling.startsWith("001") || spelling.startsWith(idTag)) {
        repeated.add(spelling);
      }
    }
    opening = openingOf(read);
    first.setOriginal(whole);
  }

  /** Returns whether the part brings fields from which values are derived. */
  boolean add(MarcRecord rest) {
    MarcRecord part = rest.original();
    if (whole.size() + part.size() > InputLimits.CONTINUED_RECORD_BYTES) {
      throw new BadRecord(
          "a continued record is over the limit of "
              + (InputLimits.CONTINUED_RECORD_BYTES >> 20)
              + " MiB");
    }
    // Holdings have control fields too, so only the whole opening counts as said again.
    List<String> again = openingOf(part).equals(opening) ? opening : List.of();
    newFields(part, again).forEach(field -> whole.addField(part, field, MarcRecord.UNUSED));
    int[] used =
        newFields(rest, again).filter(field -> rest.key(field) != MarcRecord.UNUSED).toArray();
    if (used.length == 0) {
      return false;
    }
    long fields = usedFields(first) + used.length;
    derivedFields += fields;
    if (derivedFields > MOST_DERIVED_FIELDS) {
      throw new BadRecord("a record is continued too often for its " + fields + " fields");
    }
    if (fields > MOST_FIELDS) {
      throw new BadRecord("a continued record is over the limit of " + MOST_FIELDS + " fields");
    }
    for (int field : used) {
      first.addField(rest, field, rest.key(field));
    }
    return true;
  }

  /** The control fields before the first data field, but for the {@link #repeated} ones. */
  private List<String> openingOf(MarcRecord part) {
    return IntStream.range(0, part.fields())
        .mapToObj(part::spelling)
        .takeWhile(field -> field.startsWith("00"))
        .filter(field -> !repeated.contains(field))
        .toList();
  }

  /** A continuation's fields, without its ids and the first of each that it says again. */
  private IntStream newFields(MarcRecord part, List<String> again) {
    Map<String, Integer> left = new HashMap<>();
    again.forEach(field -> left.merge(field, 1, Integer::sum));
    IntStream.Builder kept = IntStream.builder();
    for (int field = 0; field < part.fields(); field++) {
      String spelling = part.spelling(field);
      if (left.getOrDefault(spelling, 0) > 0) {
        left.merge(spelling, -1, Integer::sum);
      } else if (!repeated.contains(spelling)) {
        kept.add(field);
      }
    }
    return kept.build();
  }

  private static long usedFields(MarcRecord record) {
    return IntStream.range(0, record.fields())
        .filter(field -> record.key(field) != MarcRecord.UNUSED)
        .count();
  }
}
