package org.evenmatch.files;

import org.evenmatch.base.Failure;

/** A stored file of which no intact copy is left. */
public final class DamagedFile extends Failure {
  private final String name;

  public DamagedFile(String name, String message) {
    super(Kind.DAMAGED, message);
    this.name = name;
  }

  public String name() {
    return name;
  }
}
