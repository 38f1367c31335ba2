package org.evenmatch.job;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.evenmatch.base.Failure;
import tools.jackson.databind.json.JsonMapper;

/** The job files that come with the program. */
public final class Presets {
  public static final String MARC21 = "marc21";

  private Presets() {}

  public static String jobFile(String name, String dataset) {
    if (!name.equals(MARC21)) {
      throw Failure.badInput("unknown preset '" + name + "'; the presets are: " + MARC21);
    }
    try (InputStream in =
        Objects.requireNonNull(Presets.class.getResourceAsStream(name + ".yaml"))) {
      // A JSON string is a YAML string, whatever it holds.
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .replace("DATASET", JsonMapper.shared().writeValueAsString(dataset));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
