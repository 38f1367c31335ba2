package org.evenmatch.format.input;

import org.evenmatch.format.InputLimits;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** The parser of users' JSON, with the limits of input. */
public final class JsonInput {
  public static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(InputLimits.NESTING)
                  .maxNumberLength(InputLimits.NUMBER_DIGITS)
                  .maxStringLength(InputLimits.RECORD_BYTES)
                  .build())
          .build();

  private JsonInput() {}
}
