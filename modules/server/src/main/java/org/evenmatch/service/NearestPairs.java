package org.evenmatch.service;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.DoublePredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.Column;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;

/**
 * The pairs that score nearest to a job's threshold on one side of it, nearest first.
 *
 * @param complete whether all result files were searched, and not only a fixed random choice
 */
public record NearestPairs(double threshold, List<Near> pairs, boolean complete) {
  public static final int MOST_PAIRS = 200;

  /** A longer list ends once its ids have so many characters. */
  private static final int MOST_CHARACTERS = 600_000;

  private static final int MOST_FILES = 256;
  private static final int FILES_AT_ONCE = 16;

  /** The left id comes first in UTF-8 byte order. */
  public record Near(String idL, String idR, double score) {}

  record Picked(List<Near> pairs) implements Packed {}

  /** Picks one file's nearest pairs. It decodes no page that cannot improve on those it has. */
  record Pick(String yaml, MaskedFile source, double threshold, boolean matches, int most)
      implements FileWork<Picked> {
    private record Place(int section, int left, int right, double score) {}

    @Override
    public FileRef file() {
      return source.file();
    }

    @Override
    public Class<Picked> answerType() {
      return Picked.class;
    }

    @Override
    public Picked run(FileSource files) {
      List<ResultFile.Section> sections = ResultFile.read(files, source).sections();
      PriorityQueue<Place> kept =
          new PriorityQueue<>(Comparator.comparingDouble(place -> -distance(place.score())));
      for (int section = 0; section < sections.size(); section++) {
        for (ResultFile.Page page : sections.get(section).pages()) {
          scan(section, page, kept);
        }
      }
      List<Near> pairs = new ArrayList<>();
      kept.stream()
          .collect(Collectors.groupingBy(Place::section))
          .forEach(
              (section, places) -> {
                Column ids = sections.get(section).ids();
                places.sort(Comparator.comparingDouble(place -> distance(place.score())));
                pairs.addAll(fitting(places.stream().map(place -> name(place, ids))));
                pairs.sort(Comparator.comparingDouble(pair -> distance(pair.score())));
                pairs.subList(fitting(pairs.stream()).size(), pairs.size()).clear();
              });
      return new Picked(pairs);
    }

    private void scan(int section, ResultFile.Page page, PriorityQueue<Place> kept) {
      Outcomes outcomes = ScanWork.outcomes(yaml);
      DoublePredicate wanted =
          score ->
              (score >= threshold) == matches
                  && (kept.size() < most || distance(score) < distance(kept.element().score()));
      double[] scores =
          Arrays.stream(page.codes().outcomes())
              .mapToDouble(
                  outcome -> outcome == Scorer.SKIPPED ? Double.NaN : outcomes.score(outcome))
              .toArray();
      page.scan(
          outcome -> wanted.test(outcomes.score(outcome)),
          (left, right, outcome) -> {
            if (wanted.test(scores[outcome])) {
              kept.add(new Place(section, left, right, scores[outcome]));
              if (kept.size() > most) {
                kept.remove();
              }
            }
          });
    }

    private double distance(double score) {
      return Math.abs(score - threshold);
    }

    private static Near name(Place place, Column ids) {
      String left = ids.text(place.left());
      String right = ids.text(place.right());
      return ids.compare(place.left(), ids, place.right()) < 0
          ? new Near(left, right, place.score())
          : new Near(right, left, place.score());
    }
  }

  /** The first of some pairs, of which the others are never made. */
  private static List<Near> fitting(Stream<Near> nearestFirst) {
    List<Near> pairs = new ArrayList<>();
    long characters = 0;
    for (Iterator<Near> rest = nearestFirst.iterator();
        (pairs.size() < MOST_PAIRS || characters < MOST_CHARACTERS) && rest.hasNext(); ) {
      pairs.add(rest.next());
      characters += pairs.getLast().idL().length() + pairs.getLast().idR().length();
    }
    return pairs;
  }

  /** Finds the weakest matches, or else the best pairs that are no match. */
  public static NearestPairs of(
      CommittedJob job, FileWork.Runner holders, boolean matches, int limit) {
    double threshold = job.spec().threshold();
    List<MaskedFile> files =
        ResultCalls.scattered(
            job.manifest().partsReaching(matches ? threshold : Double.NEGATIVE_INFINITY));
    // Equal scores are mixed, so that one block does not fill a page.
    Comparator<Near> nearestFirst =
        Comparator.comparingDouble((Near pair) -> Math.abs(pair.score() - threshold))
            .thenComparingInt(pair -> HashCommon.murmurHash3(Objects.hash(pair.idL(), pair.idR())))
            .thenComparing(Near::idL)
            .thenComparing(Near::idR);
    List<Near> nearest = List.of();
    for (List<MaskedFile> some :
        files.stream().limit(MOST_FILES).gather(Gatherers.windowFixed(FILES_AT_ONCE)).toList()) {
      Stream<Near> found =
          Parallel.map(
                  some,
                  FILES_AT_ONCE,
                  file ->
                      holders.run(
                          new Pick(
                              job.yaml(), file, threshold, matches, Math.max(limit, MOST_PAIRS))))
              .stream()
              .flatMap(picked -> picked.pairs().stream());
      nearest = fitting(Stream.concat(nearest.stream(), found).sorted(nearestFirst).limit(limit));
    }
    return new NearestPairs(threshold, nearest, files.size() <= MOST_FILES);
  }
}
