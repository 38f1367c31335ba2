package org.evenmatch.result;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes the manifest of a result that builds on another. */
public final class Manifests {
  /** A part with its highest score, and with its match file if it has one. */
  public record ScoredPart(Manifest.Part part, double maxScore, Manifest.@Nullable Part matches) {}

  private final List<Manifest.Part> parts = new ArrayList<>();
  private final DoubleArrayList maxScores = new DoubleArrayList();
  private final SortedMap<Integer, Manifest.Part> matchFiles = new TreeMap<>();

  private Manifests() {}

  /**
   * Lays a layer over a result of the same weights and threshold.
   *
   * @param mask replaces the parent's, and applies to the parent's layers alone
   * @param pairs all unmasked pairs of the new result
   */
  public static Manifest stack(
      Manifest parent, Mask mask, @Nullable Manifest layer, Histogram pairs) {
    Manifests all = new Manifests();
    List<Manifest.Index> layers = new ArrayList<>(parent.layers());
    int below = parent.parts().size();
    double threshold = parent.scores().kept().threshold();
    all.addAll(parent);
    if (layer != null && !layer.parts().isEmpty()) {
      if (layer.scores().weights() != parent.scores().weights()
          || layer.scores().kept().threshold() != threshold
          || layer.index().keyHash() != parent.index().keyHash()) {
        throw new IllegalArgumentException("a layer has other weights or keys than those below");
      }
      all.addAll(layer);
      layers.add(layer.index().renumbered(part -> below + part).after(parent.layers()));
    }
    return all.build(parent, layers, mask.over(parent.layers(), below), pairs, threshold);
  }

  /** The same layers, with one or more parts in the place of each. */
  public static Manifest replaceParts(
      Manifest old, List<List<ScoredPart>> replacements, Histogram pairs, double threshold) {
    Manifests all = new Manifests();
    int[] numbers = new int[replacements.size() + 1];
    for (int part = 0; part < replacements.size(); part++) {
      replacements.get(part).forEach(all::add);
      numbers[part + 1] = all.parts.size();
    }
    List<Manifest.Index> layers =
        old.layers().stream().map(layer -> layer.renumbered(part -> numbers[part])).toList();
    return all.build(old, layers, old.mask().over(layers, all.parts.size()), pairs, threshold);
  }

  private void addAll(Manifest manifest) {
    ScoreSummary scores = manifest.scores();
    for (int part = 0; part < manifest.parts().size(); part++) {
      add(
          new ScoredPart(
              manifest.parts().get(part),
              scores.maxScores()[part],
              scores.kept().files().get(part)));
    }
  }

  private void add(ScoredPart scored) {
    if (scored.matches != null) {
      matchFiles.put(parts.size(), scored.matches);
    }
    parts.add(scored.part);
    maxScores.add(scored.maxScore);
  }

  private Manifest build(
      Manifest old, List<Manifest.Index> layers, Mask mask, Histogram pairs, double threshold) {
    return Manifest.of(
        old.revisions(),
        parts,
        layers,
        mask,
        pairs,
        maxScores.toDoubleArray(),
        new ScoreSummary.Kept(threshold, matchFiles));
  }
}
