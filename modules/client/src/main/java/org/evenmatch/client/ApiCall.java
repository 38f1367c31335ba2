package org.evenmatch.client;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * One request to the API. Every attempt sends the same idempotency key.
 *
 * @param path with its segments already escaped
 * @param query escaped {@code name=value} pairs
 * @param takesForm whether its route also takes the parameters as a form
 * @param ownKey whether the key was made up for this call, so that no other command repeats it
 */
public record ApiCall(
    String method,
    String path,
    List<String> query,
    @Nullable Body body,
    String key,
    boolean takesForm,
    boolean ownKey) {
  private static final int MOST_TARGET_BYTES = 8 << 10;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]*");
  private static final Pattern KEY = Pattern.compile("[A-Za-z0-9_.-]{1,128}");

  /** Bytes that can be sent again. A fault on this side is unchecked; the network's is checked. */
  public interface Body {
    String contentType();

    void writeTo(OutputStream out) throws IOException;
  }

  private record Bytes(String contentType, byte[] bytes) implements Body {
    @Override
    public void writeTo(OutputStream out) throws IOException {
      out.write(bytes);
    }
  }

  public ApiCall(String method, String path, List<String> query, @Nullable Body body, String key) {
    this(method, path, query, body, key, false, false);
  }

  public static ApiCall get(String... segments) {
    return of("GET", segments);
  }

  public static ApiCall post(String... segments) {
    return of("POST", segments);
  }

  public static ApiCall delete(String... segments) {
    return of("DELETE", segments);
  }

  /** A GET of a path and query that are already escaped. */
  public static ApiCall forward(String path, @Nullable String query) {
    return new ApiCall("GET", path, query == null ? List.of() : List.of(query), null, "");
  }

  private static ApiCall of(String method, String... segments) {
    StringJoiner path = new StringJoiner("/", "/v1/", "");
    for (String segment : segments) {
      // Web servers refuse some characters in a path even when they are escaped.
      if (!NAME.matcher(segment).matches()) {
        throw Failure.badInput(
            "'"
                + segment
                + "' is not a name: use ASCII letters, digits, '_', '.' and '-', starting with a letter or digit");
      }
      path.add(segment);
    }
    String key = method.equals("GET") ? "" : UUID.randomUUID().toString();
    return new ApiCall(method, path.toString(), List.of(), null, key, false, true);
  }

  /** Adds a parameter, unless its value is null. */
  public ApiCall with(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    return with(name, List.of(value.toString()));
  }

  /** Adds a parameter once for each value. */
  public ApiCall with(String name, List<String> values) {
    List<String> longer = new ArrayList<>(query);
    for (String value : values) {
      longer.add(name + "=" + escape(value));
    }
    return new ApiCall(method, path, longer, body, key, takesForm, ownKey);
  }

  public ApiCall sending(Body content) {
    return new ApiCall(method, path, query, content, key, takesForm, ownKey);
  }

  public ApiCall sending(String contentType, byte[] bytes) {
    return sending(new Bytes(contentType, bytes));
  }

  /** The same request under a key of the user's, or as it is for null. */
  public ApiCall withKey(@Nullable String chosen) {
    if (chosen != null && !KEY.matcher(chosen).matches()) {
      throw Failure.badInput("--idempotency-key is 1 to 128 letters, digits, '_', '.' and '-'");
    }
    return chosen == null ? this : new ApiCall(method, path, query, body, chosen, takesForm, false);
  }

  /** Says that a download may send its parameters as a form, if they are too long for a URL. */
  public ApiCall orAsForm() {
    return new ApiCall(method, path, query, body, key, true, ownKey);
  }

  /** The change as of a position. */
  ApiCall at(long position) {
    return with("position", position);
  }

  /** Whether it is a load or a deletion, of which a day may have any number, under its own key. */
  boolean mayBeDated() {
    return ownKey && path.matches(".*/(batches|deletions)") && !query.contains("replace=true");
  }

  /** The same under a key that states a position, and so takes no room for good. */
  ApiCall dated(long position) {
    return withKey("position-" + position + "-" + key);
  }

  boolean hasPosition() {
    return query.stream().anyMatch(parameter -> parameter.startsWith("position="));
  }

  /** A bare POST to a path that has these two segments in place of this one's last. */
  ApiCall beside(String collection, String name) {
    String parent = path.substring(0, path.lastIndexOf('/') + 1);
    return new ApiCall("POST", parent + collection + "/" + escape(name), List.of(), null, key);
  }

  /** Moves the parameters into the body, which holds far more of them than a URL. */
  public ApiCall asForm() {
    byte[] form = String.join("&", query).getBytes(StandardCharsets.US_ASCII);
    return new ApiCall("POST", path, List.of(), null, key)
        .sending("application/x-www-form-urlencoded", form);
  }

  String target() {
    return query.isEmpty() ? path : path + "?" + String.join("&", query);
  }

  /** A node would close the connection on a far longer one, which looks like an outage. */
  String checkedTarget() {
    String target = target();
    if (target.length() > MOST_TARGET_BYTES) {
      throw Failure.badInput(
          "the request's URL has %,d bytes, and may have %,d"
              .formatted(target.length(), MOST_TARGET_BYTES));
    }
    return target;
  }

  static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
