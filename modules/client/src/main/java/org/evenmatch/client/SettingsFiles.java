package org.evenmatch.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.LoadSettingsBuilder;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.FailsafeSchema;

/** Reads the small YAML files that hold a client's or a node's settings. */
public final class SettingsFiles {
  private static final int MOST_BYTES = 1 << 20;

  private SettingsFiles() {}

  /** The file's maps, lists and values. What is not YAML is bad input. */
  public static @Nullable Object read(Path file) throws IOException {
    return read(file, LoadSettings.builder());
  }

  /** The same with each value as the text that is written, so that 001 is not 1. */
  public static @Nullable Object readTexts(Path file) throws IOException {
    return read(
        file,
        LoadSettings.builder()
            .setSchema(new FailsafeSchema())
            .setTagConstructors(Map.of(Tag.NULL, _ -> "")));
  }

  private static @Nullable Object read(Path file, LoadSettingsBuilder how) throws IOException {
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = in.readNBytes(MOST_BYTES + 1);
    }
    if (bytes.length > MOST_BYTES) {
      throw Failure.badInput(file + " is too long for a file of settings");
    }
    // The parser fails on a character whose two halves lie in different buffers.
    LoadSettings settings = how.setBufferSize(bytes.length + 1).build();
    try {
      return new Load(settings).loadFromInputStream(new ByteArrayInputStream(bytes));
    } catch (YamlEngineException | IllegalArgumentException e) {
      throw new Failure(Failure.Kind.BAD_INPUT, file + " is not valid YAML: " + e.getMessage(), e);
    }
  }
}
