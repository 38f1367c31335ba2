package org.evenmatch.format.output;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Format;
import org.evenmatch.format.whole.MarcFormat;

/** A format in which records are written: a table, or a form of MARC. */
public sealed interface OutputFormat permits TableFormat, OutputFormat.Marc {
  /** Whole MARC records. */
  record Marc(MarcFormat form) implements OutputFormat {
    @Override
    public String label() {
      return form.name().toLowerCase(Locale.ROOT);
    }

    @Override
    public String contentType() {
      return form.contentType();
    }

    @Override
    public String extension() {
      return form.extension();
    }
  }

  /** Its name after {@code --format}. */
  String label();

  String contentType();

  /** The usual extension, with its dot. */
  String extension();

  static OutputFormat named(String name) {
    return all()
        .filter(format -> format.label().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                Failure.badInput(
                    "unknown format '"
                        + name
                        + "'; the formats are "
                        + all().map(OutputFormat::label).collect(Collectors.joining(", "))));
  }

  /** As {@link TableFormat#ofFile}. */
  static OutputFormat ofFile(String fileName) {
    String label = Format.find(fileName).map(Format::label).orElse("");
    return all()
        .filter(format -> format.label().equals(label))
        .findFirst()
        .orElseGet(() -> TableFormat.ofFile(fileName));
  }

  private static Stream<OutputFormat> all() {
    return Stream.concat(
        Stream.of(TableFormat.values()), Stream.of(MarcFormat.values()).map(Marc::new));
  }
}
