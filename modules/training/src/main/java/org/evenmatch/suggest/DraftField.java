package org.evenmatch.suggest;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A derived field that the job file may get.
 *
 * @param columns the loaded fields that it comes from; several if sources name one differently
 * @param parent the field that it is made from, or null if it reads the columns
 * @param steps its normalizers, as the job file has them
 * @param reach how many of a value's first characters it depends on
 */
record DraftField(
    String name, List<String> columns, @Nullable DraftField parent, List<String> steps, int reach) {
  DraftField(String name, List<String> columns, @Nullable DraftField parent, List<String> steps) {
    this(name, columns, parent, steps, Integer.MAX_VALUE);
  }

  /** The first characters of this one. */
  DraftField start(int length) {
    DraftField start = then("start" + length, "{prefix: " + length + "}");
    return new DraftField(start.name, columns, this, start.steps, length);
  }

  /** A field made from this one. It is named after the first of its lineage. */
  DraftField then(String suffix, String... more) {
    return new DraftField(
        lineage().findFirst().orElseThrow().name + "." + suffix, columns, this, List.of(more));
  }

  /** The fields that it is made from, in order, and itself. */
  Stream<DraftField> lineage() {
    return parent == null ? Stream.of(this) : Stream.concat(parent.lineage(), Stream.of(this));
  }

  /** Its line under {@code fields}. A parent without steps is left out of the file. */
  String definition() {
    List<String> from = new ArrayList<>(columns);
    if (parent != null && !parent.steps.isEmpty()) {
      from = List.of(parent.name);
    }
    return "%s: {from: %s, normalize: [%s]}"
        .formatted(
            YamlText.scalar(name),
            from.size() == 1 ? YamlText.scalar(from.getFirst()) : YamlText.list(from),
            String.join(", ", steps));
  }
}
