package org.evenmatch.service;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** The rules for the names that users give to data sets and sources. */
final class DatasetNames {
  private static final Pattern DATASET = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final int SOURCE_BYTES = 100;

  private DatasetNames() {}

  static void check(String dataset, @Nullable String source) {
    if (!DATASET.matcher(dataset).matches()) {
      throw Failure.badInput(
          "a data set's name is 1 to 64 ASCII letters, digits, '_', '.' and '-', and starts with a letter or digit");
    }
    if (source != null
        && (source.getBytes(StandardCharsets.UTF_8).length > SOURCE_BYTES
            || source.chars().anyMatch(Character::isISOControl))) {
      throw Failure.badInput(
          "a source's name has at most " + SOURCE_BYTES + " bytes and no control characters");
    }
  }
}
