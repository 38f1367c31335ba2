package org.evenmatch.entity.component;

/**
 * Where the tasks of one round write: to the next level, and after its partitions to the homes.
 *
 * @param fewLinks up to so many links of a task are copied to every home
 */
record Contraction(ContractionLevel next, Homes homes, long fewLinks) {
  int firstToHomes() {
    return next.partitions();
  }

  int partitions() {
    return firstToHomes() + homes.partitions();
  }
}
