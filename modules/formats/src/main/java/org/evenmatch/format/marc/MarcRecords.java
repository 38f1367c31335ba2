package org.evenmatch.format.marc;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RejectedRecord;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.FileFaults;
import org.evenmatch.format.marc.MarcRecord.Syntax;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.LossyOriginals;
import org.evenmatch.record.Originals;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/** Decides what each record of a MARC file is, and finds its id. */
public final class MarcRecords {
  /** What a record of tiny subfields takes while it is read, for each character of its text. */
  static final long HEAP_PER_CHARACTER = 12;

  private static final Pattern ID_PLACE =
      Pattern.compile("(00[1-9])|((?!00)[0-9]{3})_?\\$?([a-z0-9])");
  private static final int TITLE = 245;
  private static final int UNIMARC_TITLE = 200;
  private static final String HOLDINGS = "uvxy";
  private static final String OTHER_TYPES = "qwz";

  /** A full record of short fields has this much beside its directory. */
  private static final int LEAST_CONTINUED_BYTES = 40_000;

  /** What even the shortest record takes on the heap. */
  private static final int PART_BYTES = 4096;

  /** A mark that no search tries, so that a flawed record is parsed and reported at each load. */
  private static final byte FLAWED = 4;

  private final ChunkBuilder records;
  private final MarcFields fields;
  private final UsedTags tags;
  private final Originals.Builder originals;
  private final int idNumber;
  private final String idTag;
  private final @Nullable Character idCode;
  private final @Nullable String suppressed;
  private final boolean prefixedIds;
  private final List<MarcRecord> blanks =
      Arrays.asList(new MarcRecord(Syntax.BINARY), new MarcRecord(Syntax.BINARY));

  /** The parts of a record whose id has not come yet. Its reject is held back meanwhile. */
  private final List<MarcRecord> unnamed = new ArrayList<>();

  private int unnamedBytes;
  private @Nullable ContinuedRecord continued;

  private @Nullable MarcRecord previous;
  private String previousId = "";
  private boolean latestIsLossy;
  private boolean latestIsFlawed;
  private long titled;
  private boolean foundOthers;
  private boolean foundHoldings;

  /** Starts a file. */
  public MarcRecords(ChunkBuilder records, ReadOptions options) {
    prefixedIds = options.prefixedIds();
    String idPlace = options.idField();
    suppressed = options.suppressed();
    this.records = records;
    fields = new MarcFields(records);
    originals = records.keepOriginals();
    List<String> used = new ArrayList<>(MarcFields.TAGS);
    Matcher place = ID_PLACE.matcher(idPlace.equals("id") ? "001" : idPlace);
    if (place.matches()) {
      idTag = Objects.requireNonNullElse(place.group(1), place.group(2));
      idCode = place.group(3) == null ? null : place.group(3).charAt(0);
      used.add(idTag);
    } else if (idPlace.equals(ReadOptions.OAI_ID) || idPlace.equals(ReadOptions.OAI_END)) {
      idTag = idPlace;
      idCode = null;
      used.add("001");
    } else {
      throw Failure.badInput(
          "for MARC, --id names a control field, a subfield in single quotes such as '999$c', oai or oai-end; not "
              + idPlace);
    }
    used.add(Integer.toString(UNIMARC_TITLE));
    Optional.ofNullable(suppressed).ifPresent(rule -> used.add(rule.substring(0, 3)));
    tags = new UsedTags(used);
    idNumber = UsedTags.number(idTag);
  }

  /** An empty record, which stays as it is filled until this is called again. */
  MarcRecord blank(Syntax syntax) {
    return blanks.get(blanks.getFirst().equals(previous) ? 1 : 0).reset(syntax);
  }

  UsedTags tags() {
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

  void add(MarcRecord record) {
    add(record, idOf(record));
  }

  /** Adds the record or its deletion, or passes over holdings. */
  void add(MarcRecord record, String id) {
    if (suppressed != null && has(record, suppressed)) {
      record.markDeleted();
    }
    try {
      judge(record, id);
    } catch (BadRecord e) {
      previous = null;
      previousId = id;
      throw e.withId(bookId(record, id));
    }
  }

  /**
   * The id of the stored record that an unreadable one would renew. Other kinds of record may be
   * numbered apart from the books, so they tell none.
   */
  private static @Nullable String bookId(MarcRecord part, String id) {
    return isBibliographic(part) && !part.isDeleted() ? id : null;
  }

  @Nullable String bookId(MarcRecord part) {
    return bookId(part, idOf(part));
  }

  String idTag() {
    return idTag;
  }

  private void judge(MarcRecord record, String id) {
    if (!record.hasLeader()) {
      throw MarcLeader.missing();
    }
    char type = record.type();
    if (isHoldings(record)) {
      foundHoldings = true;
      return;
    }
    boolean first = !foundOthers;
    foundOthers = true;
    refuseUnimarc(record::has);
    if (OTHER_TYPES.indexOf(type) >= 0) {
      throw new BadRecord(
          "the record is not bibliographic: its leader gives the type '" + type + "'");
    }
    if (joinsByControlNumber(record, id)) {
      return;
    }
    if (id.isEmpty() && !records.sink().needsIds() && !record.isDeleted()) {
      keep(record, id);
      return;
    }
    if (id.isEmpty()) {
      if (idCode != null && hasTitle(record) && !record.isDeleted()) {
        records.faults().holdNext();
        unnamed.clear();
        unnamedBytes = 0;
        setAside(record);
      }
      throw new BadRecord(
          usesOaiIds()
              ? "the record has no OAI-PMH header to take its id from"
              : "the record has no id in field %s%s; --id names another place, such as '999$c'"
                  .formatted(idTag, idCode == null ? "" : " $" + idCode));
    }
    if (record.isDeleted()) {
      delete(id);
    } else if (record.has(TITLE)) {
      keep(record, id);
      titled++;
    } else if (previous != null && id.equals(previousId)) {
      extend(previous, record);
      noteLoss(record, id);
    } else if (lacksItsStart(id, first)) {
      throw new BadRecord(
          "the record has no 245, and seems to continue one that is unreadable, deleted or in another file;"
              + " join the parts of a split file with cat, or give a record of its own a 245");
    } else {
      keep(record, id);
    }
  }

  /** Adds a continuation to its record if only one of them has the subfield with the id. */
  private boolean joinsByControlNumber(MarcRecord part, String id) {
    if (idCode == null || hasTitle(part) || part.isDeleted()) {
      return false;
    }
    FileFaults faults = records.faults();
    if (faults.isHolding()
        && unnamedBytes <= InputLimits.CONTINUED_RECORD_BYTES
        && continues(unnamed.getFirst(), part)) {
      setAside(part);
      if (!id.isEmpty()) {
        faults.withdraw();
        keep(unnamed.getFirst(), id);
        for (MarcRecord rest : unnamed.subList(1, unnamed.size())) {
          extend(unnamed.getFirst(), rest);
          noteLoss(rest, id);
        }
      }
      return true;
    }
    if (id.isEmpty()
        && previous != null
        && faults.justRejected() == null
        && continues(previous, part)) {
      extend(previous, part);
      noteLoss(part, previousId);
      return true;
    }
    return false;
  }

  /** Parts share their 001. Without one, only a record that needed more room is continued. */
  private static boolean continues(MarcRecord first, MarcRecord part) {
    String number = controlNumber(first.original());
    return number.equals(controlNumber(part.original()))
        && (!number.isEmpty() || first.original().size() > LEAST_CONTINUED_BYTES);
  }

  private static String controlNumber(MarcRecord record) {
    return IntStream.range(0, record.fields())
        .mapToObj(record::spelling)
        .filter(field -> field.startsWith("001"))
        .findFirst()
        .orElse("");
  }

  private void setAside(MarcRecord part) {
    unnamed.add(part);
    unnamedBytes += Math.max(PART_BYTES, part.original().size());
    blanks.replaceAll(blank -> blank.equals(part) ? new MarcRecord(Syntax.BINARY) : blank);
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

  static boolean isHoldings(MarcRecord record) {
    return record.hasLeader() && HOLDINGS.indexOf(record.type()) >= 0;
  }

  /** Whether it is of the kind that is stored: MARC 21, and neither holdings nor an authority. */
  static boolean isBibliographic(MarcRecord record) {
    return record.hasLeader()
        && !isHoldings(record)
        && OTHER_TYPES.indexOf(record.type()) < 0
        && !isUnimarc(record::has);
  }

  static boolean hasTitle(MarcRecord record) {
    return record.has(TITLE);
  }

  /** How many records with a title were kept. No earlier record bears on how those are read. */
  long titled() {
    return titled;
  }

  /**
   * Adds a row with only a stored id and its digest. A record with a title must follow, as nothing
   * can continue this. Returns false if the record must be parsed after all, to be rejected.
   */
  boolean addUnparsed(String storedId, byte[] digest) {
    try {
      stageId(prefixedIds ? storedId : storedId.substring(storedId.indexOf(':') + 1));
      records.endRecord();
    } catch (BadRecord _) {
      records.discard();
      return false;
    }
    records.digests().add(records.rows() - 1, digest, KnownRecords.DIGEST_BYTES + 1);
    return true;
  }

  /** Gives the latest record that was kept its digest, which this may change. */
  void addDigest(byte[] digest) {
    digest[KnownRecords.DIGEST_BYTES - 1] ^= latestIsLossy || latestIsFlawed ? FLAWED : 0;
    records.digests().add(records.rows() - 1, digest, KnownRecords.DIGEST_BYTES);
  }

  /** Keeps the latest record from being passed over in later dumps. */
  void markFlawed() {
    latestIsFlawed = true;
  }

  void delete(String id) {
    previous = null;
    previousId = id;
    stageId(id);
    records.endDeletion();
  }

  /** UNIMARC has the same container, but other meanings for nearly all tags. */
  static void refuseUnimarc(IntPredicate hasTag) {
    if (isUnimarc(hasTag)) {
      throw new BadRecord(
          "the record is UNIMARC, with its title in field 200; export or convert it as MARC 21");
    }
  }

  private static boolean isUnimarc(IntPredicate hasTag) {
    return hasTag.test(UNIMARC_TITLE) && !hasTag.test(TITLE);
  }

  /** The record's id, or "" if it has none. */
  String idOf(MarcRecord record) {
    if (usesOaiIds()) {
      return "";
    }
    if (idCode == null || record.has(MarcRecord.CONTROL + idNumber)) {
      return Text.strip(record.control(idNumber));
    }
    return firstValue(record, idNumber, idCode, _ -> true);
  }

  /** Takes a subfield and its value as TAG$C=VALUE. */
  private static boolean has(MarcRecord record, String rule) {
    int tag = Integer.parseInt(rule, 0, 3, 10);
    return !firstValue(record, tag, rule.charAt(4), rule.substring(6)::equals).isEmpty();
  }

  private static String firstValue(MarcRecord record, int tag, char code, Predicate<String> fits) {
    for (int field = 0; field < record.fields(); field++) {
      int end = record.key(field) == tag ? record.firstSubfield(field + 1) : 0;
      for (int at = record.firstSubfield(field); at < end; at++) {
        // The code as it is written, since local fields use $A and $a for different things.
        if (record.bytes()[record.start(at) - 1] == code
            && fits.test(Text.strip(record.text(at)))) {
          return Text.strip(record.text(at));
        }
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
  private void extend(MarcRecord first, MarcRecord rest) {
    // The latest row will no longer be what its own bytes give.
    records.digests().remove(records.rows() - 1);
    continued = continued != null ? continued : new ContinuedRecord(first, idTag);
    MarcRecord whole = first.original();
    int before = whole.size();
    if (!continued.add(rest)) {
      originals.amendLatest(before, whole.bytes(), whole.size());
      return;
    }
    records.sink().continued(records.rows() - 1);
    addRow(first, previousId);
    if (records.rows() > 1) {
      // The new row displaces the one before it, of whose original only the leader stays.
      originals.amendLatest(MarcLeader.LENGTH, whole.bytes(), MarcLeader.LENGTH);
    }
    originals.add(records.rows() - 1, whole.bytes(), whole.size());
  }

  private void keep(MarcRecord record, String id) {
    addRow(record, id);
    originals.add(records.rows() - 1, record.original().bytes(), record.original().size());
    previous = record;
    previousId = id;
    continued = null;
    latestIsLossy = false;
    latestIsFlawed = false;
    noteLoss(record, id);
  }

  /** Reports a record once, however many of its parts are lossy. */
  private void noteLoss(MarcRecord part, String id) {
    if (part.isLossy() && !latestIsLossy) {
      latestIsLossy = true;
      records
          .sink()
          .lost(new LossyOriginals(1, Objects.requireNonNullElse(records.storedId(id), id)));
    }
  }

  private void addRow(MarcRecord record, String id) {
    stageId(id);
    fields.add(record);
    records.endRecord();
  }

  /** Starts a row. The one before it can no longer be continued. */
  private void stageId(String id) {
    records.emitIfFull();
    records.add(records.id(), id);
  }
}
