package org.evenmatch.result;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/** Makes manifests from the layers of others, which have the same weights and threshold. */
public final class Manifests {
  /** A part with its highest score, and with its match file if it has one. */
  public record ScoredPart(Manifest.Part part, double maxScore, Manifest.@Nullable Part matches) {}

  private final Manifest like;
  private final List<Manifest.Index> layers = new ArrayList<>();
  private final List<Manifest.Part> parts = new ArrayList<>();
  private final DoubleArrayList maxScores = new DoubleArrayList();
  private final SortedMap<Integer, Manifest.Part> matchFiles = new TreeMap<>();

  /** Starts without layers, and with the revisions, weights and threshold of another. */
  public Manifests(Manifest like) {
    this.like = like;
  }

  /** Adds all layers of a manifest. */
  public Manifests add(Manifest other) {
    return add(other, UnaryOperator.identity());
  }

  /** The same, with other indexes for the same parts. */
  public Manifests add(Manifest other, UnaryOperator<Manifest.Index> change) {
    ScoreSummary scores = other.scores();
    if (scores.weights() != like.scores().weights()
        || scores.kept().threshold() != like.scores().kept().threshold()) {
      throw new IllegalArgumentException("a layer has other weights than the rest");
    }
    int below = parts.size();
    other.layers().forEach(layer -> layers.add(change.apply(layer).renumbered(n -> below + n)));
    partsOf(other).forEach(this::add);
    return this;
  }

  public static List<ScoredPart> partsOf(Manifest manifest) {
    ScoreSummary scores = manifest.scores();
    return IntStream.range(0, manifest.parts().size())
        .mapToObj(
            part ->
                new ScoredPart(
                    manifest.parts().get(part),
                    scores.maxScores()[part],
                    scores.kept().files().get(part)))
        .toList();
  }

  /** Adds a layer whose index counts its parts from 0. */
  public Manifests add(Manifest.Index index, List<ScoredPart> own) {
    int below = parts.size();
    layers.add(index.renumbered(part -> below + part));
    own.forEach(this::add);
    return this;
  }

  /** With these unmasked pairs. */
  public Manifest build(@Nullable Gone gone, Histogram pairs) {
    return build(gone, pairs, like.scores().kept().threshold());
  }

  /** With the pairs and the mask of the manifest that it started from. */
  Manifest buildAlike(@Nullable List<FileRef> shelves) {
    ScoreSummary scores = like.scores();
    return new Manifest(
        like.revisions(),
        parts,
        layers,
        like.mask(),
        like.outcomes(),
        new ScoreSummary(
            scores.weights(),
            maxScores.toDoubleArray(),
            scores.histogram(),
            new ScoreSummary.Kept(scores.kept().threshold(), matchFiles)),
        like.gone(),
        shelves);
  }

  /** The same layers, with one or more parts in the place of each. */
  public static Manifest replaceParts(
      Manifest old, List<List<ScoredPart>> replacements, Histogram pairs, double threshold) {
    if (old.mask().records() > 0) {
      throw new IllegalArgumentException("no job builds on a result from before format 8");
    }
    Manifests all = new Manifests(old);
    int[] numbers = new int[replacements.size() + 1];
    for (int part = 0; part < replacements.size(); part++) {
      replacements.get(part).forEach(all::add);
      numbers[part + 1] = all.parts.size();
    }
    old.layers().forEach(layer -> all.layers.add(layer.renumbered(part -> numbers[part])));
    return all.build(old.gone(), pairs, threshold);
  }

  private void add(ScoredPart scored) {
    if (scored.matches != null) {
      matchFiles.put(parts.size(), scored.matches);
    }
    parts.add(scored.part);
    maxScores.add(scored.maxScore);
  }

  private Manifest build(@Nullable Gone gone, Histogram pairs, double threshold) {
    return Manifest.of(
        like.revisions(),
        parts,
        layers,
        gone,
        pairs,
        maxScores.toDoubleArray(),
        new ScoreSummary.Kept(threshold, matchFiles));
  }
}
