package org.evenmatch.histories;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * What stays the same throughout a history.
 *
 * @param giant the first size of the block that is split
 * @param wide whether some records have dozens of keys
 * @param large whether the compared fields are so long that keys travel first
 * @param sourceless whether some records have no source
 * @param calm whether each round has only a change or two, so that the chain of jobs grows long
 */
record Shape(
    int rounds,
    int giant,
    boolean wide,
    boolean large,
    boolean link,
    boolean rarerThan,
    boolean sourceless,
    boolean calm) {
  /** The seeds up to this one have every feature among them. */
  static final int FIXED = 4;

  static Shape of(int seed, Random random) {
    return switch (seed) {
      case 0 ->
          new Shape(
              Integer.getInteger("histories.chain", 24),
              90,
              false,
              false,
              false,
              false,
              false,
              true);
      case 1 -> new Shape(9, 130, true, true, false, false, true, false);
      case 2 -> new Shape(9, 130, false, false, true, false, false, false);
      case 3 -> new Shape(9, 90, true, false, false, true, false, false);
      default -> {
        boolean calm = random.nextInt(4) == 0;
        yield new Shape(
            calm ? 40 : 14,
            new int[] {0, 70, 130, 300}[random.nextInt(4)],
            random.nextBoolean(),
            random.nextInt(3) == 0,
            random.nextInt(3) == 0,
            random.nextInt(3) == 0,
            random.nextInt(3) == 0,
            calm);
      }
    };
  }

  /**
   * Neighbouring places match, so matches form chains with many ties, and editions break them.
   *
   * @param bonus the weight that a history changes
   */
  String jobFile(double bonus, boolean apartBelow, boolean onePerSource) {
    List<String> rules = new ArrayList<>();
    if (apartBelow) {
      rules.add("apart_below: -20");
    }
    if (onePerSource) {
      rules.add("one_per_source: true");
    }
    return """
        fields: {work: {from: work, normalize: [fold]}}
        blocking: [[work], [tags]]
        prior: -2
        threshold: 3
        compare:
          - {field: work, levels: [{exact: true, weight: 2}]}
          - {field: tags, levels: [{exact: true, weight: 2}]}
          - {field: place, levels: [{within: 0, weight: 4}, {within: 1, weight: 3}], else: -3}
          - {field: edition, levels: [{exact: true, weight: 0.5}], else: -30}
          - {field: note, levels: [{exact: true, weight: 0.25}]}
          - {field: name, levels: [%s{exact: true, weight: %s}]}
        """
            .formatted(rarerThan ? "{exact: true, rarer_than: 4, weight: 7}, " : "", bonus)
        + (link ? "link: across_sources\n" : "")
        + (rules.isEmpty() ? "" : "entities: {" + String.join(", ", rules) + "}\n");
  }
}
