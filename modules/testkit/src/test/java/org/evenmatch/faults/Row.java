package org.evenmatch.faults;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A record as a client sends it: values may be blank or repeated. */
record Row(String id, Map<String, List<String>> fields) {
  /** The field's distinct values that are not blank; none if it is missing. */
  List<String> values(String field) {
    return present(fields.getOrDefault(field, List.of()).stream());
  }

  static List<String> present(Stream<String> values) {
    return values
        .filter(value -> !value.codePoints().allMatch(c -> c == '\t' || Character.isSpaceChar(c)))
        .distinct()
        .toList();
  }
}
