package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/**
 * The checksums of an upload, which tell a repeat from a reused key.
 *
 * @param version 1 in formats 3 and 4, whose fingerprints cover only the content; 2 since format 5
 * @param content of the options for reading, and of the bytes
 * @param rest of the files' names and the limit on shrinking; 0 in version 1
 */
public record BatchFingerprint(int version, int content, int rest) {
  /** Format 5 stored only 30 bits of the rest, and its fingerprints must still compare equal. */
  public static BatchFingerprint of(int content, int rest) {
    return new BatchFingerprint(2, content, (rest & ~2) | 1);
  }

  /** Reads the single number of formats 3 to 5. Version 1 is in the range of an int. */
  public static BatchFingerprint ofNumber(long number) {
    return number == (int) number
        ? new BatchFingerprint(1, (int) number, 0)
        : new BatchFingerprint(2, (int) number, (int) (number >> Integer.SIZE));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static BatchFingerprint read(Object stored) {
    return stored instanceof List<?> fields
        ? new BatchFingerprint((int) fields.get(0), (int) fields.get(1), (int) fields.get(2))
        : ofNumber(((Number) stored).longValue());
  }

  @JsonValue
  List<Integer> stored() {
    return List.of(version, content, rest);
  }

  /** That single number, which is part of a refusal's key. */
  long number() {
    return coversRest() ? (long) rest << Integer.SIZE | Integer.toUnsignedLong(content) : content;
  }

  /** If so, its batch is also under the other rules that came with format 5. */
  public boolean coversRest() {
    return version >= 2;
  }

  /** Whether a later upload is the same request, as far as this version can tell. */
  boolean matches(BatchFingerprint later) {
    return content == later.content && (!coversRest() || rest == later.rest);
  }
}
