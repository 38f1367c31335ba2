package org.evenmatch.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A name that keeps files and a snapshot of a data set, whatever becomes of the runs and loads that
 * wrote them. Several references may keep the same files.
 *
 * @param value what the name stands for, such as a manifest's address; the store does not read it
 * @param files the names of the files to keep
 * @param snapshotOf the id under which the snapshot to keep is pinned, or null for none: a job's
 *     id, or another reference's {@link #pin}
 */
public record Reference(
    String name, byte[] value, List<String> files, @Nullable String snapshotOf) {
  /** No owner's id starts so. */
  private static final String PREFIX = "@";

  /** The id under which a reference keeps its files, and that {@code PinnedSnapshot} takes. */
  public static String pin(String name) {
    return PREFIX + name;
  }

  static boolean isPin(String id) {
    return id.startsWith(PREFIX);
  }
}
