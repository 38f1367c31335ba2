package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.evenmatch.format.whole.FittedFields;
import org.evenmatch.format.whole.MarcFormat;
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

  /** An 005, or the start of one. */
  private static final Pattern TIME =
      Pattern.compile("(19|20)[0-9]{2}((0[1-9]|1[0-2])([0-3][0-9]{1,7}(\\.[0-9]{0,6})?)?)?");

  /** A field's objects, its entry in a set, and its places in the lists that order it. */
  private static final int HEAP_BYTES_PER_FIELD = 160;

  /** A larger record overflows. That orders its fields, so it cannot depend on a node's memory. */
  private static final int MOST_HEAP_BYTES = 8 << 20;

  private final MarcFormat form;
  private final Supplier<Overflow> overflows;
  private final String leader;
  private final List<WholeField> description = new ArrayList<>();
  private final List<WholeField> holdings = new ArrayList<>();
  private final SystemNumbers numbers = new SystemNumbers();
  private final LinkNumbers links = new LinkNumbers();
  private final WorkNumbers identifiers = new WorkNumbers();
  private @Nullable Overflow overflow;
  private String lastChange = "";
  private long copiedBytes;

  public MergedMarc(MarcMember base, MarcFormat form, Supplier<Overflow> overflows) {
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
    long fields =
        (long) description.size() + holdings.size() + numbers.count() + identifiers.count();
    return 2 * (copiedBytes + numbers.length() + identifiers.length())
        + HEAP_BYTES_PER_FIELD * fields;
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
   * @param catalogue the name of the data set, which issued the id
   */
  public WholeRecord record(String catalogue, String entityId) {
    List<WholeField> fields = control(catalogue, entityId);
    if (!lastChange.isEmpty()) {
      fields.add(WholeField.of("005", lastChange));
    }
    fields.addAll(numbers.fields());
    fields.addAll(identifiers.fields());
    fields.addAll(description);
    // Cataloguers order notes and subjects by importance, not by tag, and the sort is stable.
    fields.sort((one, other) -> place(one) - place(other));
    fields.addAll(holdings);
    return new WholeRecord(leader, fields);
  }

  /** The record that withdraws a retired id. Its 787 names the successor, if there is one. */
  public static WholeRecord deletion(
      String catalogue, String entityId, @Nullable String successor) {
    List<WholeField> fields = control(catalogue, entityId);
    if (successor != null) {
      Subfield target = new Subfield('w', "(" + catalogue + ")" + successor);
      fields.add(WholeField.of("787", "08", List.of(new Subfield('i', "Replaced by:"), target)));
    }
    return new WholeRecord(DELETION_LEADER, fields);
  }

  /** Without the base's lengths, and with a status that MARC 21 has for a live record. */
  private static String leader(String base) {
    char status = "acnp".indexOf(base.charAt(5)) < 0 ? 'n' : base.charAt(5);
    return "00000" + status + base.substring(6, 12) + "00000" + base.substring(17);
  }

  private static int place(WholeField field) {
    return field.number() < 0 ? 100 : Math.min(100, field.number());
  }

  private static List<WholeField> control(String catalogue, String entityId) {
    return new ArrayList<>(
        List.of(WholeField.of("001", WholeField.quote(entityId)), WholeField.of("003", catalogue)));
  }

  private void take(MarcMember member, List<WholeField> fields, boolean base) {
    numbers.addOwn(member);
    String changed = member.original().control("005").strip();
    if (changed.compareTo(lastChange) > 0 && TIME.matcher(changed).matches()) {
      lastChange = changed;
    }
    int earlier = identifiers.fields().size();
    List<WholeField> kept = select(fields, base);
    List<WholeField> ownIdentifiers =
        identifiers.fields().subList(earlier, identifiers.fields().size());
    int others = kept.size();
    kept.addAll(ownIdentifiers);
    links.renumber(kept);
    Collections.copy(ownIdentifiers, kept.subList(others, kept.size()));
    ownIdentifiers.forEach(field -> copiedBytes += field.length());
    Subfield holder = new Subfield('5', member.holder());
    for (WholeField field : kept.subList(0, others)) {
      boolean holding = role(field) == FieldRole.HOLDING;
      WholeField copy = holding ? field.plus(holder) : base ? field : field.detached();
      makeRoom(0);
      if (overflow != null && (holding || !base)) {
        fit(copy, holding).forEach(overflow::add);
      } else {
        copiedBytes += copy.length();
        (holding ? holdings : description).addAll(fit(copy, holding));
      }
    }
  }

  /** A holding may be too long only because of its $5, and can always be repeated. */
  private List<WholeField> fit(WholeField field, boolean holding) {
    return holding && form == MarcFormat.MARC ? FittedFields.of(field) : List.of(field);
  }

  /** The fields to copy, but for numbers. An 880 shares the fate of the field that it repeats. */
  private List<WholeField> select(List<WholeField> fields, boolean base) {
    List<WholeField> kept = new ArrayList<>(fields.size());
    Set<String> droppedLinks = new HashSet<>();
    for (WholeField field : fields) {
      ScriptLink repeats = ScriptLink.repeated(field);
      FieldRole role = role(field);
      if (role == FieldRole.SYSTEM_NUMBER || role == FieldRole.IDENTIFIER) {
        // Every third byte may start a number.
        makeRoom((long) HEAP_BYTES_PER_FIELD * field.length() / 3);
      }
      if (role == FieldRole.SYSTEM_NUMBER) {
        numbers.add(repeats == null ? field : WholeField.of(repeats.tag(), field.text()));
      } else if (role != FieldRole.IDENTIFIER) {
        if (role == FieldRole.HOLDING || (role == FieldRole.DESCRIPTION && base)) {
          kept.add(field);
        }
      } else if ((repeats != null && repeats.occurrence() > 0)
          || (overflow != null && (field.has('6') || field.has('8')))) {
        kept.add(field);
      } else if (overflow != null) {
        identifiers.pass(field, overflow);
      } else if (!identifiers.add(field)) {
        ScriptLink link = ScriptLink.of(field);
        if (link != null) {
          droppedLinks.add(field.tag() + link.occurrence());
        }
      }
    }
    if (!droppedLinks.isEmpty()) {
      kept.removeIf(
          field -> {
            ScriptLink link = ScriptLink.repeated(field);
            return link != null && droppedLinks.contains(link.tag() + link.occurrence());
          });
    }
    return kept;
  }

  private static FieldRole role(WholeField field) {
    ScriptLink link = ScriptLink.repeated(field);
    return link == null ? FieldRole.of(field) : FieldRole.of(link.tag());
  }
}
