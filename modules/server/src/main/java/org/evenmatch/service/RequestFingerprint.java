package org.evenmatch.service;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.evenmatch.dataset.index.StrongHash;

/**
 * What tells a repeat from another request under the same idempotency key. The route and the data
 * set are not in it, as each has keys of its own.
 *
 * @param options the other variables of the path and the parameters, each in one spelling, but for
 *     those at their defaults
 */
public record RequestFingerprint(SortedMap<String, List<String>> options) {
  /** Of a request without options. */
  public static final RequestFingerprint PLAIN = new RequestFingerprint(new TreeMap<>());

  /** The number to store for a request with this body. Without options it is the body's digest. */
  public long with(byte[] body) {
    byte[] head = textWithout(Set.of()).getBytes(StandardCharsets.UTF_8);
    byte[] all = ByteBuffer.allocate(head.length + body.length).put(head).put(body).array();
    return StrongHash.of(all, 0, all.length).getAsLong();
  }

  /** The number to store for a request that has no body. */
  public long withoutBody() {
    return with(new byte[0]);
  }

  /** The other options as a text, which is empty if there are none. It is stored in checksums. */
  public String textWithout(Set<String> names) {
    return options.entrySet().stream()
        .filter(option -> !names.contains(option.getKey()))
        .flatMap(
            option ->
                option.getValue().stream()
                    .map(value -> "\0" + option.getKey() + " " + value.length() + " " + value))
        .collect(Collectors.joining());
  }
}
