package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.evenmatch.client.ApiCall;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to go on with a list, on any server. As text it is a resumption token.
 *
 * @param cursor how many items came before
 * @param start the position of the next
 */
record ListPosition(Harvest harvest, long cursor, long start) {
  private static final long YEAR_10000 = 253_402_300_800_000L;

  /**
   * A list.
   *
   * @param set as the protocol spells it
   * @param from in milliseconds, like the other times
   * @param began the date of its first response
   * @param nonce tells the lists of two harvesters apart
   */
  record Harvest(
      String format, @Nullable String set, long from, long before, long began, int nonce) {
    ApiCall call(String dataset, long start, int limit, boolean records) {
      return ApiCall.get("datasets", dataset, "harvest")
          .with("from", from)
          .with("before", before)
          .with("source", set == null ? null : OaiNames.source(set))
          .with("start", start)
          .with("limit", limit)
          .with("records", records);
    }
  }

  String token(String dataset) {
    String numbers =
        LongStream.of(harvest.from, harvest.before, harvest.began, harvest.nonce, cursor, start)
            .mapToObj(number -> Long.toUnsignedString(number, Character.MAX_RADIX))
            .collect(Collectors.joining(" "));
    String text = String.join(" ", harvest.format, Objects.toString(harvest.set, ""), numbers);
    CRC32C check = new CRC32C();
    check.update((dataset + " " + text).getBytes(UTF_8));
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString((text + " " + Long.toHexString(check.getValue())).getBytes(UTF_8));
  }

  /** Empty unless the token is one of this data set, and whole. */
  static Optional<ListPosition> parse(String token, String dataset) {
    try {
      String[] parts = new String(Base64.getUrlDecoder().decode(token), UTF_8).split(" ", -1);
      if (parts.length != 9) {
        return Optional.empty();
      }
      long[] numbers =
          Arrays.stream(parts, 2, 8)
              .mapToLong(part -> Long.parseUnsignedLong(part, Character.MAX_RADIX))
              .toArray();
      Harvest harvest =
          new Harvest(
              parts[0],
              parts[1].isEmpty() ? null : parts[1],
              numbers[0],
              numbers[1],
              numbers[2],
              (int) numbers[3]);
      return Optional.of(new ListPosition(harvest, numbers[4], numbers[5]))
          .filter(
              parsed ->
                  parsed.cursor >= 0
                      && harvest.began >= 0
                      && harvest.began < YEAR_10000
                      && parsed.token(dataset).equals(token));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
