package org.evenmatch.format;

/**
 * A record that could not be read.
 *
 * @param position where the record starts, such as "line 12" or "record 3 at byte 4096"
 */
public record Reject(String file, String position, String cause) {
  public String message() {
    return file + ", " + position + ": " + cause;
  }
}
