package org.evenmatch.job;

import java.util.List;

/** A field made from another by applying normalizers in order. */
public record DerivedField(String from, List<Step> steps) {
  /** A normalizer's name, and its count or 0 if it takes none. */
  public record Step(String name, int count) {}
}
