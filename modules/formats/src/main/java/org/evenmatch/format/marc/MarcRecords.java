package org.evenmatch.format.marc;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RejectedRecord;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;
import org.marc4j.marc.ControlField;
import org.marc4j.marc.DataField;
import org.marc4j.marc.Record;
import org.marc4j.marc.Subfield;

/** Decides what each record of a MARC file is, and finds its id. */
public final class MarcRecords {

  private static final Pattern ID_PLACE =
      Pattern.compile("(00[1-9])|((?!00)[0-9]{3})_?\\$?([a-z0-9])");
  private static final String TITLE = "245";
  private static final String UNIMARC_TITLE = "200";
  private static final String HOLDINGS = "uvxy";
  private static final String OTHER_TYPES = "qwz";

  private static final int MOST_CONTINUED_FIELDS = 10_000;

  private final ChunkBuilder records;
  private final MarcFields fields;
  private final Set<String> tags = new HashSet<>(MarcFields.TAGS);
  private final String idTag;
  private final @Nullable Character idCode;
  private @Nullable Record previous;
  private String previousId = "";
  private boolean foundOthers;
  private boolean foundHoldings;

  /**
   * Starts a file.
   *
   * @param idPlace as {@code --id} names it, in lower case
   */
  public MarcRecords(ChunkBuilder records, String idPlace) {
    this.records = records;
    fields = new MarcFields(records);
    Matcher place = ID_PLACE.matcher(idPlace.equals("id") ? "001" : idPlace);
    if (place.matches()) {
      idTag = Objects.requireNonNullElse(place.group(1), place.group(2));
      idCode = place.group(3) == null ? null : place.group(3).charAt(0);
      tags.add(idTag);
    } else if (idPlace.equals(ReadOptions.OAI_ID) || idPlace.equals(ReadOptions.OAI_END)) {
      idTag = idPlace;
      idCode = null;
      tags.add("001");
    } else {
      throw Failure.badInput(
          "for MARC, --id names a control field, a subfield in single quotes such as '999$c', oai or oai-end; not "
              + idPlace);
    }
    tags.add(UNIMARC_TITLE);
  }

  /** The tags that matter. Readers may drop the others unread. */
  Set<String> tags() {
    return tags;
  }

  /** Takes what precedes a field's first subfield. Some systems write a third indicator there. */
  static void requireIndicators(String tag, String text, boolean hasSubfields) {
    if (text.strip().length() > (hasSubfields ? 3 : 2)) {
      throw BadRecord.noSubfield(tag);
    }
  }

  boolean usesOaiIds() {
    return idTag.startsWith(ReadOptions.OAI_ID);
  }

  void add(Record record) {
    add(record, idOf(record));
  }

  /** Adds the record or its deletion, or passes over holdings. */
  void add(Record record, String id) {
    try {
      judge(record, id);
    } catch (BadRecord e) {
      previous = null;
      previousId = id;
      throw e.withId(bookId(record, id)).in(id + content(record));
    }
  }

  /**
   * The id of the stored record that an unreadable one would renew. Other kinds of record may be
   * numbered apart from the books, so they tell none.
   */
  private static @Nullable String bookId(Record part, String id) {
    return isBibliographic(part) && part.getLeader().getRecordStatus() != 'd' ? id : null;
  }

  @Nullable String bookId(Record part) {
    return bookId(part, idOf(part));
  }

  /** All that was read of a record. */
  static String content(Record record) {
    return record.getLeader() + " " + record.getControlFields() + record.getDataFields();
  }

  String idTag() {
    return idTag;
  }

  private void judge(Record record, String id) {
    if (record.getLeader() == null) {
      throw MarcLeader.missing();
    }
    char type = record.getLeader().getTypeOfRecord();
    if (isHoldings(record)) {
      foundHoldings = true;
      return;
    }
    boolean first = !foundOthers;
    foundOthers = true;
    refuseUnimarc(tag -> has(record, tag));
    if (OTHER_TYPES.indexOf(type) >= 0) {
      throw new BadRecord(
          "the record is not bibliographic: its leader gives the type '" + type + "'");
    }
    if (id.isEmpty()) {
      throw new BadRecord(
          usesOaiIds()
              ? "the record has no OAI-PMH header to take its id from"
              : "the record has no id in field %s%s; --id names another place, such as '999$c'"
                  .formatted(idTag, idCode == null ? "" : " $" + idCode));
    }
    if (record.getLeader().getRecordStatus() == 'd') {
      delete(id);
    } else if (has(record, TITLE)) {
      keep(record, id);
    } else if (previous != null && id.equals(previousId)) {
      extend(previous, record);
    } else if (lacksItsStart(id, first)) {
      throw new BadRecord(
          "the record has no 245, and seems to continue one that is unreadable, deleted or in another file;"
              + " join the parts of a split file with cat, or give a record of its own a 245");
    } else {
      keep(record, id);
    }
  }

  /** Whether a record without a title is a continuation, which alone would empty a stored one. */
  private boolean lacksItsStart(String id, boolean first) {
    String stored = records.storedId(id);
    RejectedRecord before = records.faults().justRejected();
    if (id.equals(previousId) || (before != null && stored != null && stored.equals(before.id()))) {
      return true;
    }
    boolean followsUnknown = first || (before != null && before.id() == null);
    return followsUnknown && stored != null && records.sink().wouldReplaceItsStart(stored);
  }

  static boolean isHoldings(Record record) {
    return record.getLeader() != null
        && HOLDINGS.indexOf(record.getLeader().getTypeOfRecord()) >= 0;
  }

  /** Whether it is of the kind that is stored: MARC 21, and neither holdings nor an authority. */
  static boolean isBibliographic(Record record) {
    return record.getLeader() != null
        && !isHoldings(record)
        && OTHER_TYPES.indexOf(record.getLeader().getTypeOfRecord()) < 0
        && !isUnimarc(tag -> has(record, tag));
  }

  static boolean hasTitle(Record record) {
    return has(record, TITLE);
  }

  void delete(String id) {
    previous = null;
    previousId = id;
    records.add(records.id(), id);
    records.endDeletion();
  }

  /** UNIMARC has the same container, but other meanings for nearly all tags. */
  static void refuseUnimarc(Predicate<String> hasTag) {
    if (isUnimarc(hasTag)) {
      throw new BadRecord(
          "the record is UNIMARC, with its title in field 200; export or convert it as MARC 21");
    }
  }

  private static boolean isUnimarc(Predicate<String> hasTag) {
    return hasTag.test(UNIMARC_TITLE) && !hasTag.test(TITLE);
  }

  /** The record's id, or "" if it has none. */
  String idOf(Record record) {
    for (ControlField field : record.getControlFields()) {
      if (field.getTag().equals(idTag)) {
        return Text.strip(field.getData());
      }
    }
    for (DataField field : idCode == null ? List.<DataField>of() : record.getDataFields()) {
      Subfield id =
          idCode != null && field.getTag().equals(idTag) ? field.getSubfield(idCode) : null;
      if (id != null) {
        return Text.strip(id.getData());
      }
    }
    return "";
  }

  /** Whether a file's only record was a deletion or had a title, and so continued no other. */
  boolean startedAfresh() {
    return foundOthers && !endsWithoutTitle();
  }

  /** Whether the latest record that was kept has no title. */
  boolean endsWithoutTitle() {
    return previous != null && !hasTitle(previous);
  }

  public void finish() {
    if (foundHoldings && !foundOthers) {
      throw records.unreadable(
          "record 1", "the file has only holdings, which are not bibliographic records");
    }
    Optional.ofNullable(records.storedId(previousId)).ifPresent(records.sink()::endedMarc);
  }

  /** Exports continue a record of over 99,999 bytes in further ones, mostly of item fields. */
  private void extend(Record first, Record rest) {
    List<DataField> more =
        rest.getDataFields().stream()
            .filter(field -> !field.getTag().equals(idTag) && tags.contains(field.getTag()))
            .toList();
    if (!more.isEmpty()) {
      if (first.getDataFields().size() + more.size() > MOST_CONTINUED_FIELDS) {
        throw new BadRecord(
            "a continued record is over the limit of " + MOST_CONTINUED_FIELDS + " fields");
      }
      first.getDataFields().addAll(more);
      keep(first, previousId);
    }
  }

  private void keep(Record record, String id) {
    records.add(records.id(), id);
    fields.add(record);
    records.endRecord();
    previous = record;
    previousId = id;
  }

  private static boolean has(Record record, String tag) {
    for (DataField field : record.getDataFields()) {
      if (field.getTag().equals(tag)) {
        return true;
      }
    }
    return false;
  }
}
