package org.evenmatch.suggest;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.evenmatch.base.Failure;
import org.evenmatch.train.Training;

/**
 * Tells a training that has taken look-alikes, such as a product's variants, for duplicates. Many
 * partners alone prove nothing, as entities can be large. But then many of them are equal in the
 * columns that tell most.
 */
final class Plausibility {
  private static final double MANY_PARTNERS = 3.5;
  private static final double LEAST_EQUAL = 0.25;

  /** A column is among those that tell most if the best has at most so many bits more. */
  private static final double NEARLY_BEST = 1.5;

  /** Matches within sources matter from this share of all matches on. */
  private static final double NOTICEABLE = 0.01;

  /** Sources avoid matches within them if those have less than this part of their usual odds. */
  private static final double AVOIDED = 0.5;

  /** So many standard deviations are no accident. */
  private static final double SIGNIFICANT = 3;

  private Plausibility() {}

  static void require(Training training, List<Feature> features, int sources) {
    Feature best = features.stream().max(Comparator.comparingDouble(Feature::bits)).orElseThrow();
    double equal =
        features.stream()
            .filter(feature -> feature.bits() >= best.bits() - NEARLY_BEST)
            .mapToDouble(feature -> equalShare(training, feature))
            .max()
            .orElseThrow();
    if (training.partners() >= MANY_PARTNERS && equal < LEAST_EQUAL) {
      throw Failure.badInput(
          String.format(
              Locale.ROOT,
              "the matches are implausible: a matched record has %.0f partners, and only %.0f%% of them have its %s,"
                  + " so they are rather variants or relatives than duplicates; %s, or give labels with 'suggest --labels'",
              training.partners(),
              100 * equalShare(training, best),
              best.label(),
              sources > 1
                  ? "add --link if no file has duplicates of its own"
                  : "if the records come from lists without duplicates of their own, give each as a file and add --link"));
    }
  }

  /**
   * Refuses to guess whether sources have duplicates of their own. If matches avoid lying within a
   * source, those that do are either such duplicates, or look-alikes that would chain entities
   * together. Nothing in the records tells which.
   *
   * @param usual the share of random pairs that lie within a source
   */
  static void requireStatement(Training training, double usual) {
    long all = training.matches();
    long within = training.withinSources();
    if (within > NOTICEABLE * all
        && within * (1 - usual) < AVOIDED * usual * (all - within)
        && within < usual * all - SIGNIFICANT * Math.sqrt(all * usual * (1 - usual))) {
      throw Failure.badInput(
          String.format(
              Locale.ROOT,
              "%,d of the sample's %,d matches lie within one file, far fewer than by chance, so they may be mere look-alikes;"
                  + " add --link if no file has duplicates of its own, or else --no-link",
              within,
              all));
    }
  }

  private static double equalShare(Training training, Feature feature) {
    String field = feature.comparisons().getFirst().field().name();
    return training.levels().stream()
        .filter(level -> level.field().equals(field))
        .filter(level -> level.level().matches("(.*, )?(exact(, .*)?|within 0)"))
        .mapToDouble(Training.Level::m)
        .sum();
  }
}
