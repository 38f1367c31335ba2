package org.evenmatch.storage;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;

/** {@code s3://BUCKET/KEY}. The key is taken as it is written, with no percent-decoding. */
public record BucketUrl(String bucket, String key) {
  static final String SCHEME = "s3://";

  private static final Pattern URL = Pattern.compile("(?s)" + SCHEME + "([\\w.-]+)(?:/(.*))?");

  public static boolean isOne(String text) {
    return text.startsWith(SCHEME);
  }

  public static BucketUrl parse(String text) {
    Matcher parts = URL.matcher(text);
    if (!parts.matches()) {
      throw Failure.badInput("'" + text + "' does not have the form s3://BUCKET/KEY");
    }
    return new BucketUrl(parts.group(1), Objects.requireNonNullElse(parts.group(2), ""));
  }

  public boolean isFolder() {
    return key.isEmpty() || key.endsWith("/");
  }

  /** The start of the keys inside it, so that {@code dump} does not take in {@code dump-old/}. */
  String asFolder() {
    return isFolder() ? key : key + "/";
  }

  public BucketUrl root() {
    return new BucketUrl(bucket, "");
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + key;
  }
}
