package org.evenmatch.suggest;

import java.util.List;

/** A blocking rule that the job file may get, with the pairs that it would give in the data set. */
record Rule(List<DraftField> keys, double pairs) {
  List<String> names() {
    return keys.stream().map(DraftField::name).toList();
  }
}
