package org.evenmatch.result;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.job.JobSpec;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.PageWeigher;
import org.evenmatch.task.TaskContext;

/**
 * Makes all that depends on a job's weights, prior and threshold anew for some result files. A file
 * stays as it is unless it has pages that count by the scores of other weights. Such a file is
 * written again, and no reader ever meets a page of other weights than its job's.
 */
public final class FileWeigher {
  /**
   * What is out of date, beside highest scores and match files.
   *
   * @param pages the counts of factored pages
   * @param histogram the count of all unmasked pairs
   */
  public record Stale(boolean pages, boolean histogram) {}

  /**
   * What became of the files.
   *
   * @param replacements for each, how many result files were saved in its place; 0 if it stays
   * @param written a content for each file that stays or was saved, and the unmasked pairs
   */
  public record Summary(int[] replacements, WrittenFiles written) {}

  private final TaskContext context;
  private final Stale stale;
  private final double threshold;
  private final Outcomes outcomes;
  private final PageWeigher weigher;
  private final Histogram unmasked;
  private final IntArrayList replacements = new IntArrayList();
  private final List<WrittenFiles.Content> contents = new ArrayList<>();

  public FileWeigher(TaskContext context, JobSpec job, Stale stale) {
    this.context = context;
    this.stale = stale;
    threshold = job.threshold();
    outcomes = new Outcomes(job.model());
    weigher = new PageWeigher(job.model(), threshold, context.memory());
    unmasked = new Histogram(outcomes);
  }

  public void add(MaskedFile part) {
    ResultFile file = ResultFile.read(context.files(), part);
    if (stale.pages()
        && file.sections().stream()
            .flatMap(section -> section.pages().stream())
            .anyMatch(page -> page.codes().countsByScore())) {
      rewrite(file);
    } else {
      keep(part, file);
    }
  }

  public Summary finish() {
    return new Summary(
        replacements.toIntArray(), WrittenFiles.of(contents, unmasked, context.sink()));
  }

  private void keep(MaskedFile part, ResultFile file) {
    MatchFile matches = new MatchFile(outcomes, threshold);
    double maxScore = Double.NEGATIVE_INFINITY;
    for (ResultFile.Section section : file.sections()) {
      for (ResultFile.Page page : section.pages()) {
        context.progress(0);
        double highest = outcomes.maxScore(page.codes());
        maxScore = Math.max(maxScore, highest);
        matches.add(page, highest);
        count(page);
      }
      matches.endSection(section.packedIds());
    }
    long kept = matches.endFile(part.pairs(), part.file().size(), context.sink());
    replacements.add(0);
    contents.add(new WrittenFiles.Content(part.pairs(), maxScore, kept));
  }

  private void rewrite(ResultFile file) {
    ResultWriter out = new ResultWriter(context.sink(), outcomes, threshold, context.memory());
    for (ResultFile.Section section : file.sections()) {
      out.copyMembers(section);
      for (ResultFile.Page page : section.pages()) {
        context.progress(0);
        if (page.codes().countsByScore()) {
          weigh(page, out);
        } else {
          copy(page, out);
        }
      }
    }
    List<WrittenFiles.Content> saved = out.endFiles();
    replacements.add(saved.size());
    contents.addAll(saved);
  }

  private void weigh(ResultFile.Page page, ResultWriter out) {

    PageShape.Rectangle whole = (PageShape.Rectangle) page.shape();
    weigher.weigh(
        page.codes(),
        page.maskedPlaces(),
        (row, codes, counts) -> {
          PageShape band =
              new PageShape.Rectangle(whole.firstRow() + row, whole.firstColumn(), whole.columns());
          if (counts == null) {
            copy(new ResultFile.Page(band, codes, page.members()), out);
          } else {
            out.page(band, codes);
            unmasked.add(codes.outcomes(), counts);
          }
        });
  }

  private void copy(ResultFile.Page page, ResultWriter out) {
    out.page(page.shape(), page.codes());
    count(page);
  }

  private void count(ResultFile.Page page) {
    if (stale.histogram()) {
      page.countInto(unmasked);
    }
  }
}
