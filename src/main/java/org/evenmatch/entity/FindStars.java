package org.evenmatch.entity;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Reduces the matches in some result files to stars, which span the same components. */
record FindStars(List<FileRef> files, double minScore, Level level) implements Work<Sent> {
  /** The decision that holds the text of the job file. */
  static final String JOB = "entity-job";

  /** Room for many sub-blocks of a split block, in a table that stays near the processor. */
  private static final long MAX_STARS_BYTES = 8 << 20;

  @Override
  public Sent run(TaskContext context) {
    String job = context.decision(JOB, String.class);
    Outcomes outcomes =
        context.cached(
            "outcomes", Outcomes.class, () -> new Outcomes(JobFile.parse(job).model()), _ -> 0);
    LongPredicate matches =
        outcome -> outcome != Scorer.SKIPPED && outcomes.score(outcome) >= minScore;
    LevelWriter out = new LevelWriter(context, level);
    Stars stars = new Stars();
    for (FileRef file : files) {
      for (ResultFile.Section section : ResultFile.read(context.files(), file).sections()) {
        context.progress(0);
        if (section.pages().stream()
            .flatMapToLong(page -> Arrays.stream(page.codes().outcomes()))
            .anyMatch(matches)) {
          add(section, matches, stars);
        }
        if (stars.heapBytes() > Math.min(level.memory(), MAX_STARS_BYTES)) {
          stars.send(level, out);
        }
      }
    }
    stars.send(level, out);
    return out.sent();
  }

  private static void add(ResultFile.Section section, LongPredicate matches, Stars stars) {
    Column ids = section.ids();
    Members members = new Members(ids.rows());
    section.pages().forEach(page -> members.add(page, matches));
    int[] numbers = new int[ids.rows()];
    Arrays.fill(numbers, Stars.ABSENT);
    Id id = new Id();
    for (int member = 0; member < ids.rows(); member++) {
      int root = members.root(member);
      if (root != member) {
        if (numbers[root] == Stars.ABSENT) {
          numbers[root] = stars.add(id.set(ids, root));
        }
        stars.unite(numbers[root], stars.add(id.set(ids, member)));
      }
    }
  }
}
