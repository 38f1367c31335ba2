package org.evenmatch.service.load;

import org.jspecify.annotations.Nullable;

/** A change did not apply, and only its client may repeat it, with a newer position. */
public final class Overtaken extends RuntimeException {
  private final long position;
  private final @Nullable String upload;

  Overtaken(long position, @Nullable String upload) {
    super("a later change was confirmed first");
    this.position = position;
    this.upload = upload;
  }

  public long position() {
    return position;
  }

  /** The staged upload to confirm. Without one, the whole request must be sent again. */
  public @Nullable String upload() {
    return upload;
  }
}
