package org.evenmatch.service;

import java.util.List;

/** A blocking key in words. Rules count from 1. */
public record KeyValues(int rule, List<String> fields, List<String> values) {
  /**
   * A key of an earlier release's normalizers that today's do not make. Only its hash is stored.
   */
  static final KeyValues UNKNOWN = new KeyValues(0, List.of(), List.of());

  /** With about so many characters in all. A value that is cut ends in an ellipsis. */
  KeyValues cutTo(int characters) {
    if (values.stream().mapToLong(String::length).sum() <= characters) {
      return this;
    }
    int each = characters / values.size();
    return new KeyValues(
        rule,
        fields,
        values.stream()
            .map(
                value ->
                    value.codePointCount(0, value.length()) <= each
                        ? value
                        : value.substring(0, value.offsetByCodePoints(0, each)) + "…")
            .toList());
  }
}
