package org.evenmatch.format.chunk;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.evenmatch.record.FieldNames;
import org.jspecify.annotations.Nullable;

/** The fields of one file, by their canonical names and by the spellings that the file uses. */
final class FileFields {
  private final Field idField;
  private final Map<String, Field> fields = new LinkedHashMap<>();
  private final Map<String, Field> spellings = new LinkedHashMap<>();
  private final ValueEncoder encoder;

  private boolean idIsField;

  FileFields(Field idField, ValueEncoder encoder) {
    this.idField = idField;
    this.encoder = encoder;
  }

  /**
   * The field of a name, which is added if it is new.
   *
   * @param supplied how many fields the records get from outside the file
   */
  Field register(String name, int supplied) {
    if (name.codePointCount(0, name.length()) > InputLimits.FIELD_NAME_LENGTH) {
      throw new BadRecord(
          "a field name is over the limit of " + InputLimits.FIELD_NAME_LENGTH + " characters");
    }
    if (spellings.size() + supplied >= InputLimits.FIELDS) {
      throw new BadRecord("the file is over the limit of " + InputLimits.FIELDS + " fields");
    }
    if (!encoder.canEncode(name)) {
      throw BadRecord.badText("a field name");
    }
    String canonical = FieldNames.canonical(name);
    Field field = canonical.equals(idField.name()) ? idField : fields.get(canonical);
    if (field == null) {
      field = new Field(canonical);
    }
    if (!canonical.equals("id") || field != idField) {
      fields.put(canonical, field);
      idIsField |= field == idField;
    }
    return field;
  }

  @Nullable Field bySpelling(String name) {
    return spellings.get(name);
  }

  void addSpelling(String name, Field field) {
    spellings.put(name, field);
  }

  List<String> spellings() {
    return List.copyOf(spellings.keySet());
  }

  /** The fields that become columns, in the order in which they came. */
  Collection<Field> all() {
    return fields.values();
  }

  int size() {
    return fields.size();
  }

  /** An id column with a name of its own, such as isbn, stays usable as a field. */
  boolean idIsField() {
    return idIsField;
  }
}
