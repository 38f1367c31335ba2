package org.evenmatch.catalogue.merge;

import java.util.List;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeField.Subfield;
import org.evenmatch.format.whole.WholeRecord;
import org.jspecify.annotations.Nullable;

/**
 * A member of an entity, with its original.
 *
 * @param id the record's id in the data set, which starts with its source and a colon
 * @param oclc the record's stored field {@code oclc}, which tells whether its 001 is such a number
 */
public record MarcMember(
    String id, @Nullable String source, WholeRecord original, List<String> oclc) {

  /**
   * Ranks members as the base of a merged record, the highest first: by having a title and an 008,
   * then by the fields that describe the work, then by their bytes. Fields on a copy do not count.
   */
  public long fullness() {
    long essentials = 0;
    long fields = 0;
    long bytes = 0;
    for (WholeField field : original.fields()) {
      essentials |= field.number() == 245 ? 2 : field.number() == 8 ? 1 : 0;
      FieldRole role = FieldRole.of(field);
      if (role != FieldRole.HOLDING && role != FieldRole.ON_A_COPY) {
        fields++;
        bytes += field.length();
      }
    }
    return (essentials << 60) | (fields << 32) | bytes;
  }

  /** What stands for the original of a record from a table. Its leader calls it abbreviated. */
  public static WholeRecord brief(String title) {
    Subfield text = new Subfield('a', title.isBlank() ? "[No title]" : WholeField.quote(title));
    return new WholeRecord(
        "00000nam a22000003u 4500", List.of(WholeField.of("245", "00", List.of(text))));
  }

  /** The member with only what other libraries may read. */
  public MarcMember asPublic() {
    return with(PublicFields.of(original).fields());
  }

  MarcMember with(List<WholeField> fields) {
    return new MarcMember(id, source, new WholeRecord(original.leader(), fields), oclc);
  }

  /** The id that the library gave the record. */
  String localId() {
    return source == null ? id : id.substring(source.length() + 1);
  }

  /** What marks a field as this member's. */
  String holder() {
    return WholeField.quote(source == null ? id : source);
  }
}
