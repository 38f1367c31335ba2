package org.evenmatch.dataset.write;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.HexSpelling;
import org.jspecify.annotations.Nullable;

/**
 * Binary ids are stored as hexadecimal text. So at each length, a source's hexadecimal ids must all
 * stand for bytes or all for text, or else two ids could become one.
 */
public final class BinaryIds {
  /** Ends each refusal. */
  public static final String ADVICE =
      "; nothing was changed. If the text spells binary ids, as in an export, add --prefixed-ids; if not, give these records a --source of their own";

  private BinaryIds() {}

  /** The {@link Batch#binaryIds} of those batches that have this source. */
  public static List<Integer> lengths(Stream<Batch> batches, @Nullable String source) {
    return batches
        .filter(batch -> batch.binaryIds() != null && Objects.equals(batch.source(), source))
        .flatMap(batch -> Objects.requireNonNull(batch.binaryIds()).stream())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * The refusal of a batch that would bring the other kind of id into its source, or null.
   *
   * @param stored the source's {@link #lengths}
   * @param before its batches, which are read only for the first binary ids of a length
   */
  public static @Nullable String refusal(
      FileSource files, Batch batch, List<Integer> stored, Supplier<Snapshot> before) {
    List<Integer> own = Objects.requireNonNullElse(batch.binaryIds(), List.of());
    if (batch.replaces() || own.equals(stored)) {
      return null;
    }
    List<Integer> fresh = without(own, stored);
    String text = find(files, batch, without(stored, own));
    if (text == null && !fresh.isEmpty()) {
      text =
          before.get().batches().stream()
              // An earlier release noted neither ends nor binary ids.
              .filter(old -> old.fileEnds().few() != null)
              .filter(old -> Objects.equals(old.source(), batch.source()))
              .map(old -> find(files, old, fresh))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
    }
    return text == null
        ? null
        : "the id %s is text, and other ids are bytes that are stored as such text, so two ids could become one%s"
            .formatted(text, ADVICE);
  }

  private static List<Integer> without(List<Integer> all, List<Integer> some) {
    return all.stream().filter(length -> !some.contains(length)).toList();
  }

  /** A hexadecimal id of one of the lengths. */
  private static @Nullable String find(FileSource files, Batch batch, List<Integer> lengths) {
    int prefix = batch.source() == null ? 0 : batch.source().length() + 1;
    return batch.segments().stream()
        .limit(lengths.isEmpty() ? 0 : Long.MAX_VALUE)
        .map(segment -> segment.read(files, _ -> false).ids())
        .flatMap(
            ids ->
                IntStream.range(0, ids.rows())
                    .filter(row -> lengths.contains(ids.length(row) - prefix))
                    .mapToObj(ids::text))
        .filter(id -> HexSpelling.fits(id.substring(prefix)))
        .findFirst()
        .orElse(null);
  }
}
