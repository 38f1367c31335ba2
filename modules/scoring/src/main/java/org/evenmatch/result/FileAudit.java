package org.evenmatch.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;

/**
 * Decodes every page of some result files that have the same holders, and samples their pairs.
 *
 * @param sampleSizes the pairs to sample in each file
 */
public record FileAudit(String jobFile, List<MaskedFile> files, int[] sampleSizes, long seed)
    implements FileWork<FileAudit.Answer> {
  /** A stored pair. */
  public record Sample(String left, String right, long outcome) {}

  /**
   * What the files hold.
   *
   * @param pairs those that each file stores, masked ones too
   * @param maxScores the highest score among those
   * @param histogram the pairs that are not masked, as {@link Histogram#encode} writes it
   */
  public record Answer(long[] pairs, double[] maxScores, byte[] histogram, List<Sample> samples)
      implements Packed {}

  @Override
  public FileRef file() {
    return files.getFirst().file();
  }

  @Override
  public Answer run(FileSource source) {
    SplittableRandom random = new SplittableRandom(seed);
    Outcomes outcomes = new Outcomes(JobFile.parse(jobFile).model());
    Histogram histogram = new Histogram(outcomes);
    List<Sample> samples = new ArrayList<>();
    long[] pairs = new long[files.size()];
    double[] maxScores = new double[files.size()];
    for (int i = 0; i < pairs.length; i++) {
      ResultFile content = ResultFile.read(source, files.get(i));
      samples.addAll(audit(files.get(i).file(), content, sampleSizes[i], random));

      maxScores[i] = Double.NEGATIVE_INFINITY;
      for (ResultFile.Section section : content.sections()) {
        for (ResultFile.Page page : section.pages()) {
          page.countInto(histogram);
          pairs[i] += page.codes().pairs();
          maxScores[i] = Math.max(maxScores[i], outcomes.maxScore(page.codes()));
        }
      }
    }
    return new Answer(pairs, maxScores, histogram.encode(), samples);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  /** Samples pairs of the file's pages in turn: an outcome first, so rare ones show. */
  private static List<Sample> audit(
      FileRef file, ResultFile content, int sampleSize, SplittableRandom random) {
    int pagesLeft = content.sections().stream().mapToInt(section -> section.pages().size()).sum();
    List<Sample> samples = new ArrayList<>();
    for (ResultFile.Section section : content.sections()) {
      Column ids = section.ids();
      for (ResultFile.Page page : section.pages()) {
        int share = (sampleSize - samples.size() + random.nextInt(pagesLeft)) / pagesLeft--;
        samples.addAll(new PageAudit(file, ids, page).run(share, random));
      }
    }
    return samples;
  }

  /** Counts a page run by run, and looks at single pairs only where one could be wrong. */
  private static final class PageAudit implements CodePage.RunVisitor {
    private final FileRef file;
    private final Column ids;
    private final ResultFile.Page page;
    private final ResultFile.Levels levels;
    private final CodePage.Visitor places;
    private final int soundPlaces;
    private int[] found;
    private final int[] sampled;
    private final List<Sample> samples = new ArrayList<>();

    PageAudit(FileRef file, Column ids, ResultFile.Page page) {
      this.file = file;
      this.ids = ids;
      this.page = page;
      levels = page.levels();
      places = page.shape().toPairs(this::check);
      soundPlaces = soundPlaces(page, ids.rows());
      found = new int[page.codes().outcomes().length];
      sampled = new int[found.length];
    }

    /** All places of a rectangle whose rows come before its columns, and otherwise none. */
    private static int soundPlaces(ResultFile.Page page, int members) {
      int places = page.places();
      return page.shape() instanceof PageShape.Rectangle(int firstRow, int firstColumn, int columns)
              && (long) firstRow + Math.ceilDiv(places, columns) <= firstColumn
              && (long) firstColumn + columns <= members
          ? places
          : 0;
    }

    List<Sample> run(int sampleSize, SplittableRandom random) {
      long[] outcomes = page.codes().outcomes();
      int[] counts = page.codes().counts();
      for (int i = 0; i < sampleSize; i++) {
        int outcome = random.nextInt(outcomes.length);
        sampled[outcome] = counts[outcome] == 0 ? 0 : 1 + random.nextInt(counts[outcome]);
      }
      boolean[] scored = page.select(_ -> true);
      boolean counted = sampleSize == 0 && soundPlaces > 0 && soundPlaces == recount();
      if (scored != null && !counted) {
        Arrays.fill(found, 0);
        page.codes().scanRuns(scored, this);
      }
      for (int outcome = 0; outcome < outcomes.length; outcome++) {
        if (outcomes[outcome] != Scorer.SKIPPED && found[outcome] != counts[outcome]) {
          throw damaged("a page that disagrees with its counts");
        }
      }
      return samples;
    }

    /** Counts the page without visiting any pair, and returns its places. */
    private int recount() {
      found = page.codes().recount();
      return Arrays.stream(found).sum();
    }

    @Override
    public void accept(int first, int end, int outcome) {
      int before = found[outcome];
      int after = before + end - first;
      if (isSound(first, end) && (sampled[outcome] <= before || sampled[outcome] > after)) {
        found[outcome] = after;
        return;
      }
      for (int place = first; place < end; place++) {
        places.accept(place, outcome);
      }
    }

    /** Whether a run's pairs lie within the members, with each left one before its right. */
    private boolean isSound(int first, int end) {
      if (end <= soundPlaces) {
        return true;
      }
      if (!(page.shape()
          instanceof PageShape.Rectangle(int firstRow, int firstColumn, int columns))) {
        return false;
      }
      int lastRow = (end - 1) / columns;
      return (long) firstRow + lastRow < (long) firstColumn + Math.max(0, first - lastRow * columns)
          && (long) firstColumn + columns <= ids.rows();
    }

    private void check(int left, int right, int outcome) {
      if (left >= right || right >= ids.rows()) {
        throw damaged("a pair outside its members");
      }
      if (++found[outcome] == sampled[outcome] && !page.isMasked(left, right)) {
        samples.add(
            new Sample(ids.text(left), ids.text(right), levels.outcome(left, right, outcome)));
      }
    }

    private Failure damaged(String what) {
      return Failure.damaged("result file " + file.name() + " has " + what);
    }
  }
}
