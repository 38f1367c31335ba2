package org.evenmatch.result;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.score.Scorer;

/**
 * What decoding every page of one result file found.
 *
 * @param histogram its pairs by outcome, as {@link Histogram#encode} writes it
 */
public record FileAudit(byte[] histogram, List<Sample> samples) {
  /** A stored pair. */
  public record Sample(String left, String right, long outcome) {}

  /**
   * Decodes a file, and samples pairs of its pages in turn: an outcome first, so rare ones show.
   */
  public static FileAudit of(FileSource files, FileRef file, int sampleSize, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ResultFile content = ResultFile.read(files, file);
    int pagesLeft = content.sections().stream().mapToInt(section -> section.pages().size()).sum();
    Histogram histogram = new Histogram();
    List<Sample> samples = new ArrayList<>();
    for (ResultFile.Section section : content.sections()) {
      Column ids = section.ids();
      for (ResultFile.Page page : section.pages()) {
        int share = (sampleSize - samples.size() + random.nextInt(pagesLeft)) / pagesLeft--;
        samples.addAll(audit(file, ids, page, share, random));
        histogram.add(page.codes());
      }
    }
    return new FileAudit(histogram.encode(), samples);
  }

  private static List<Sample> audit(
      FileRef file, Column ids, ResultFile.Page page, int sampleSize, SplittableRandom random) {
    long[] outcomes = page.codes().outcomes();
    int[] counts = page.codes().counts();
    int[] sampled = new int[outcomes.length];
    for (int i = 0; i < sampleSize; i++) {
      int outcome = random.nextInt(outcomes.length);
      sampled[outcome] = counts[outcome] == 0 ? 0 : 1 + random.nextInt(counts[outcome]);
    }
    int[] found = new int[outcomes.length];
    List<Sample> samples = new ArrayList<>();
    page.scan(
        _ -> true,
        (left, right, outcome) -> {
          if (left >= right || right >= ids.rows()) {
            throw Failure.damaged("result file " + file.name() + " has a pair outside its members");
          }
          if (++found[outcome] == sampled[outcome]) {
            samples.add(new Sample(ids.text(left), ids.text(right), outcomes[outcome]));
          }
        });
    for (int outcome = 0; outcome < outcomes.length; outcome++) {
      if (outcomes[outcome] != Scorer.SKIPPED && found[outcome] != counts[outcome]) {
        throw Failure.damaged(
            "result file " + file.name() + " has a page that disagrees with its counts");
      }
    }
    return samples;
  }
}
