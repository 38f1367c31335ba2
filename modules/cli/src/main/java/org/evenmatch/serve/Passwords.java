package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** The users who may read, by HTTP's Basic authentication. */
public final class Passwords {
  private static final String SCHEME = "Basic ";

  /** Digests are compared, so the time that it takes tells nothing of a password. */
  private final Set<String> digests;

  private Passwords(Set<String> digests) {
    this.digests = digests;
  }

  /** Reads lines of USER:PASSWORD. Blank lines, and those that start with #, are skipped. */
  public static Passwords read(Path file) throws IOException {
    Set<String> digests = new HashSet<>();
    List<String> lines =
        new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "").lines().toList();
    for (int at = 0; at < lines.size(); at++) {
      String line = lines.get(at);
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      if (!line.matches("[^:]+:.+") || line.indexOf(0) >= 0 || line.contains("\uFFFD")) {
        throw Failure.badInput("%s: line %d is not USER:PASSWORD in UTF-8".formatted(file, at + 1));
      }
      digests.add(digest(line.getBytes(UTF_8)));
    }
    if (digests.isEmpty()) {
      throw Failure.badInput(file + " names no user");
    }
    return new Passwords(digests);
  }

  boolean admit(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return false;
    }
    try {
      return digests.contains(
          digest(Base64.getDecoder().decode(authorization.substring(SCHEME.length()).strip())));
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static String digest(byte[] secret) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(secret));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
