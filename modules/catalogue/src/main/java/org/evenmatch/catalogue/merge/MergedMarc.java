package org.evenmatch.catalogue.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.evenmatch.format.whole.WholeRecord;
import org.evenmatch.job.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * Builds an entity's MARC record: the description of one member, the base, with the numbers, links
 * and holdings of all. {@link FieldRole} says which field is what. Only what is copied of the other
 * members stays in memory.
 */
public final class MergedMarc {
  private static final String DELETION_LEADER = "00000dam a2200000uu 4500";

  private final String leader;
  private final List<WholeField> description = new ArrayList<>();
  private final List<WholeField> holdings = new ArrayList<>();
  private final SystemNumbers numbers = new SystemNumbers();
  private final LinkNumbers links = new LinkNumbers();
  private final Set<String> identifiers = new HashSet<>();
  private String lastChange = "";
  private long copiedBytes;

  public MergedMarc(MarcMember base) {
    leader = base.original().leader();
    take(base, MainEntries.once(base.original().fields()), true);
  }

  /** Adds a member other than the base. Holdings are written in the order of these calls. */
  public void add(MarcMember member) {
    take(member, member.original().fields(), false);
  }

  /** About the number of the record's fields so far. */
  public long fields() {
    return (long) description.size() + holdings.size() + numbers.count();
  }

  /** About the bytes of their content. */
  public long bytes() {
    return copiedBytes + numbers.length();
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

  private static int place(WholeField field) {
    return field.number() < 0 ? 100 : Math.min(100, field.number());
  }

  private static List<WholeField> control(String catalogue, String entityId) {
    return new ArrayList<>(
        List.of(WholeField.of("001", WholeField.quote(entityId)), WholeField.of("003", catalogue)));
  }

  private void take(MarcMember member, List<WholeField> fields, boolean base) {
    numbers.addOwn(member);
    String changed = member.original().control("005");
    if (changed.compareTo(lastChange) > 0) {
      lastChange = changed;
    }
    List<WholeField> kept = select(fields, base);
    links.renumber(kept);
    Subfield holder = new Subfield('5', member.holder());
    for (WholeField field : kept) {
      copiedBytes += field.length();
      if (role(field) == FieldRole.HOLDING) {
        holdings.add(field.plus(holder));
      } else {
        description.add(base ? field : field.detached());
      }
    }
  }

  /** The fields to copy. An 880 shares the fate of the field that it repeats. */
  private List<WholeField> select(List<WholeField> fields, boolean base) {
    List<WholeField> kept = new ArrayList<>(fields.size());
    Set<String> droppedLinks = new HashSet<>();
    for (WholeField field : fields) {
      if (keeps(field, base)) {
        kept.add(field);
      } else if (role(field) == FieldRole.IDENTIFIER) {
        ScriptLink link = ScriptLink.of(field);
        if (link != null) {
          droppedLinks.add(field.tag() + link.occurrence());
        }
      }
    }
    if (!droppedLinks.isEmpty()) {
      kept.removeIf(
          field -> {
            ScriptLink link = repeated(field);
            return link != null && droppedLinks.contains(link.tag() + link.occurrence());
          });
    }
    return kept;
  }

  private boolean keeps(WholeField field, boolean base) {
    ScriptLink repeats = repeated(field);
    return switch (role(field)) {
      case CONTROL -> false;
      case SYSTEM_NUMBER -> {
        if (repeats == null) {
          numbers.add(field);
        }
        yield false;
      }
      case IDENTIFIER ->
          (repeats != null && repeats.occurrence() > 0) || identifiers.add(identity(field));
      case HOLDING -> true;
      case DESCRIPTION -> base;
    };
  }

  /** The link of an 880 to the field that it repeats. */
  private static @Nullable ScriptLink repeated(WholeField field) {
    return field.number() == 880 ? ScriptLink.of(field) : null;
  }

  private static FieldRole role(WholeField field) {
    ScriptLink link = repeated(field);
    return link == null ? FieldRole.of(field) : FieldRole.of(link.tag());
  }

  /** Equal for fields that state the same numbers, whatever their qualifiers and prices. */
  private static String identity(WholeField field) {
    StringBuilder identity = new StringBuilder();
    for (Subfield subfield : field.subfields()) {
      if ("68cq".indexOf(subfield.code()) < 0) {
        String text = subfield.text().strip();
        String isbns = field.tag().equals("020") ? String.join("", Identifiers.isbns(text)) : "";
        identity.append('\u001F').append(subfield.code()).append(isbns.isEmpty() ? text : isbns);
      }
    }
    return field.tag() + (identity.isEmpty() ? field.text() : identity);
  }
}
