package org.evenmatch.catalogue.merge;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.evenmatch.format.whole.FittedFields;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.format.whole.SchemaFields;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.evenmatch.format.whole.WholeRecord;
import org.jspecify.annotations.Nullable;

/**
 * Builds an entity's MARC record: the description of one member, the base, with the numbers, links
 * and holdings of all. {@link FieldRole} says which field is what. Only what is copied of the other
 * members stays in memory, and beyond a bound it goes to an {@link Overflow}.
 */
public final class MergedMarc {
  private static final String DELETION_LEADER = "00000dam a2200000uu 4500";

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss.S", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** A field's objects, its entry in a set, and its places in the lists that order it. */
  private static final int HEAP_BYTES_PER_FIELD = 160;

  /** A larger record overflows. That orders its fields, so it cannot depend on a node's memory. */
  private static final int MOST_HEAP_BYTES = 8 << 20;

  private final String catalogue;
  private final MarcFormat form;
  private final Supplier<Overflow> overflows;
  private final String leader;
  private final List<WholeField> description = new ArrayList<>();

  /** What the other members add to the description. */
  private final List<WholeField> additions = new ArrayList<>();

  private final List<WholeField> holdings = new ArrayList<>();
  private final SystemNumbers numbers = new SystemNumbers();
  private final LinkNumbers links = new LinkNumbers();
  private final WorkNumbers identifiers = new WorkNumbers();
  private final SharedFields shared = new SharedFields();
  private @Nullable Overflow overflow;
  private long copiedBytes;

  /** The catalogue is named after the data set, and issues the ids. */
  public MergedMarc(
      String catalogue, MarcMember base, MarcFormat form, Supplier<Overflow> overflows) {
    this.catalogue = catalogue;
    this.overflows = overflows;
    this.form = form;
    leader = leader(base.original().leader());
    take(base, MainEntries.once(base.original().fields()), true);
  }

  /** Adds a member other than the base. Holdings are written in the order of these calls. */
  public void add(MarcMember member) {
    take(member, member.original().fields(), false);
  }

  /** About the heap that the record takes, up to the end of its writing. */
  public long heapBytes() {
    long fields = (long) description.size() + additions.size() + holdings.size();
    long entries = (long) numbers.count() + identifiers.count() + shared.count();
    return 2 * (copiedBytes + numbers.length() + identifiers.length() + shared.length())
        + HEAP_BYTES_PER_FIELD * (fields + entries);
  }

  /** The fields that follow those of {@link #record}, if it has overflowed. */
  public @Nullable Overflow overflow() {
    return overflow;
  }

  /** Begins to overflow unless so much more fits in memory. */
  private void makeRoom(long bytes) {
    if (overflow == null && heapBytes() + bytes > MOST_HEAP_BYTES) {
      overflow = overflows.get();
      numbers.overflowInto(overflow);
    }
  }

  /**
   * The merged record.
   *
   * @param changed when a publication last changed the entity, or null if it is not published
   */
  public WholeRecord record(String entityId, @Nullable Instant changed) {
    List<WholeField> fields = control(catalogue, entityId, changed);
    fields.addAll(numbers.fields());
    fields.addAll(identifiers.fields());
    describe(fields);
    // Cataloguers order notes and subjects by importance, not by tag, and the sort is stable.
    fields.sort((one, other) -> place(one) - place(other));
    fields.addAll(holdings);
    return new WholeRecord(leader, fields);
  }

  /** Adds the base's description, and each addition before the first field with a later tag. */
  private void describe(List<WholeField> fields) {
    additions.sort(Comparator.comparingInt(WholeField::number));
    int next = 0;
    for (WholeField field : description) {
      while (next < additions.size() && additions.get(next).number() < field.number()) {
        fields.add(additions.get(next++));
      }
      fields.add(field);
    }
    fields.addAll(additions.subList(next, additions.size()));
  }

  /** The record that withdraws a retired id. Its 787 names the successor, if there is one. */
  public static WholeRecord deletion(
      String catalogue, String entityId, @Nullable Instant changed, @Nullable String successor) {
    List<WholeField> fields = control(catalogue, entityId, changed);
    if (successor != null) {
      Subfield target = new Subfield('w', "(" + catalogue + ")" + successor);
      fields.add(WholeField.of("787", "08", List.of(new Subfield('i', "Replaced by:"), target)));
    }
    return new WholeRecord(DELETION_LEADER, fields);
  }

  /** Without the base's lengths, and with a status that MARC 21 has for a live record. */
  private static String leader(String base) {
    char status = "acnp".indexOf(base.charAt(5)) < 0 ? 'n' : base.charAt(5);
    return SchemaFields.leader(
        "00000" + status + base.substring(6, 12) + "00000" + base.substring(17));
  }

  private static int place(WholeField field) {
    return field.number() < 0 ? 100 : Math.min(100, field.number());
  }

  private static List<WholeField> control(
      String catalogue, String entityId, @Nullable Instant changed) {
    List<WholeField> fields = new ArrayList<>();
    fields.add(WholeField.of("001", WholeField.quote(entityId)));
    fields.add(WholeField.of("003", catalogue));
    if (changed != null) {
      fields.add(WholeField.of("005", TIME.format(changed)));
    }
    return fields;
  }

  private void take(MarcMember member, List<WholeField> fields, boolean base) {
    numbers.addOwn(member, catalogue);
    int earlier = identifiers.fields().size();
    List<WholeField> selected = select(member, fields, base);
    List<WholeField> kept = base ? selected : MainEntries.added(selected);
    List<WholeField> ownIdentifiers =
        identifiers.fields().subList(earlier, identifiers.fields().size());
    int others = kept.size();
    kept.addAll(ownIdentifiers);
    links.renumber(kept);
    Collections.copy(ownIdentifiers, kept.subList(others, kept.size()));
    ownIdentifiers.forEach(field -> copiedBytes += field.length());
    keep(Holders.field(member, catalogue), holdings);
    for (WholeField field : kept.subList(0, others)) {
      if (FieldRole.of(field) == FieldRole.HOLDING) {
        keep(Holders.marked(field, member), holdings);
      } else if (base) {
        copiedBytes += field.length();
        description.add(field);
      } else {
        keep(field.detached(), additions);
      }
    }
  }

  /** A holding may be too long only because of its $5, and all of these can be repeated. */
  private void keep(WholeField field, List<WholeField> place) {
    makeRoom(0);
    if (overflow != null) {
      fit(field).forEach(overflow::add);
    } else {
      copiedBytes += field.length();
      place.addAll(fit(field));
    }
  }

  private List<WholeField> fit(WholeField field) {
    return form == MarcFormat.MARC ? FittedFields.of(field) : List.of(field);
  }

  /** The fields to copy, but for numbers. An 880 and the field that it repeats stay together. */
  private List<WholeField> select(MarcMember member, List<WholeField> fields, boolean base) {
    List<WholeField> candidates = new ArrayList<>(fields.size());
    Set<WholeField> unwanted = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<String> keptPairs = new HashSet<>();
    Set<String> gonePairs = new HashSet<>();
    for (WholeField own : fields) {
      WholeField field = RecordLinks.respelled(own, member);
      String pair = ScriptLink.pairOf(field);
      Fate fate = fate(field, base);
      if (fate == Fate.COPIED || (fate == Fate.AS_ITS_PARTNER && !pair.isEmpty())) {
        candidates.add(field);
      }
      if (fate == Fate.AS_ITS_PARTNER) {
        unwanted.add(field);
      } else if (!pair.isEmpty()) {
        (fate == Fate.GONE ? gonePairs : keptPairs).add(pair);
      }
    }
    candidates.removeIf(
        field ->
            unwanted.contains(field)
                ? !keptPairs.contains(ScriptLink.pairOf(field))
                : field.number() == 880 && gonePairs.contains(ScriptLink.pairOf(field)));
    return candidates;
  }

  private Fate fate(WholeField field, boolean base) {
    return switch (FieldRole.of(field)) {
      case CONTROL -> Fate.GONE;
      case HOLDING -> Fate.COPIED;
      case DESCRIPTION -> base ? Fate.COPIED : Fate.AS_ITS_PARTNER;
      case ON_A_COPY, REFERENCE -> share(field, base);
      case IDENTIFIER -> identify(field);
      case SYSTEM_NUMBER -> {
        makeRoomForNumbers(field);
        ScriptLink repeats = ScriptLink.repeated(field);
        numbers.add(repeats == null ? field : WholeField.of(repeats.tag(), field.text()));
        yield Fate.GONE;
      }
    };
  }

  private Fate share(WholeField field, boolean base) {
    makeRoomForNumbers(field);
    if (!base && !shared.isNew(field)) {
      return Fate.AS_ITS_PARTNER;
    }
    if (overflow == null) {
      shared.note(field);
    } else if (!base && !field.has('6') && !field.has('8')) {
      for (WholeField added : MainEntries.added(List.of(field))) {
        for (WholeField piece : fit(added)) {
          overflow.addOnce("$" + piece, false, piece);
        }
      }
      return Fate.GONE;
    }
    return Fate.COPIED;
  }

  private Fate identify(WholeField field) {
    makeRoomForNumbers(field);
    ScriptLink repeats = ScriptLink.repeated(field);
    if (repeats != null && repeats.occurrence() > 0) {
      return Fate.COPIED;
    }
    if (overflow == null) {
      return identifiers.add(field) ? Fate.AMONG_NUMBERS : Fate.GONE;
    }
    if (field.has('6') || field.has('8')) {
      return Fate.COPIED;
    }
    identifiers.pass(field, overflow);
    return Fate.GONE;
  }

  /** Every third byte may start a number. */
  private void makeRoomForNumbers(WholeField field) {
    makeRoom((long) HEAP_BYTES_PER_FIELD * field.length() / 3);
  }

  private enum Fate {
    COPIED,
    /** It stays a field of its own among the identifiers. */
    AMONG_NUMBERS,
    /** It is copied if the same field in another script stays. */
    AS_ITS_PARTNER,
    GONE
  }
}
