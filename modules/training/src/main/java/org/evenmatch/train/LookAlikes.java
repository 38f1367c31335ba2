package org.evenmatch.train;

import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.job.DerivedField;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.job.Presets;
import org.evenmatch.job.Rarity;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.ReferenceScorer;

/**
 * Scores a trained MARC preset on the {@link MarcCase}s. A catalogue holds few look-alikes, so the
 * best fit to it forgives the differences by which the preset's weights part them.
 */
final class LookAlikes {
  private final JobSpec written;
  private final JobSpec trained;
  private final Preparer preparer;
  private final ReferenceScorer scorer;
  private final Outcomes before;
  private final Outcomes after;

  private LookAlikes(JobSpec written, JobSpec trained) {
    this.written = written;
    this.trained = trained;
    preparer = new Preparer(allRare(written));
    scorer = new ReferenceScorer(written.model());
    before = new Outcomes(written.model());
    after = new Outcomes(trained.model());
  }

  /** Refuses new numbers for the preset if they merge look-alikes that the old ones kept apart. */
  static void requireApart(JobSpec written, JobSpec trained) {
    if (!isPreset(written)) {
      return;
    }
    LookAlikes check = new LookAlikes(written, trained);
    List<MarcCase> cases = MarcCase.all();
    List<MarcCase> merged = cases.stream().filter(check::newlyMerges).toList();
    if (!merged.isEmpty()) {
      throw Failure.badInput(
          "the fitted weights would merge look-alikes that this job file keeps apart, in %d of the MARC preset's %d cases, such as \"%s\"; run the preset untrained, or change its weights by hand"
              .formatted(merged.size(), cases.size(), merged.getFirst().name()));
    }
  }

  /** An edited or older preset still compares most of the fields that this one does. */
  private static boolean isPreset(JobSpec job) {
    JobSpec preset = JobFile.parse(Presets.jobFile(Presets.MARC21, job.dataset()));
    List<String> own = preset.model().fields();
    return 2 * own.stream().filter(job.model().fields()::contains).count() > own.size();
  }

  /** No catalogue has the invented values, so they pass every {@code rarer_than}. */
  private static JobSpec allRare(JobSpec job) {
    Map<String, DerivedField> fields = new LinkedHashMap<>(job.fields());
    fields.replaceAll(
        (name, field) ->
            Rarity.of(job, name).isPresent() ? new DerivedField(field.from(), List.of()) : field);
    return new JobSpec(
        job.dataset(),
        fields,
        job.blocking(),
        job.optionalFields(),
        job.optionalRules(),
        job.acrossSources(),
        job.truncates(),
        job.model(),
        job.threshold(),
        job.entities(),
        job.keyHash(),
        null);
  }

  private boolean newlyMerges(MarcCase books) {
    Waits.checkInterrupt();
    PreparedChunk records = preparer.prepare(books.load());
    for (int b = 1; b < books.judged(); b++) {
      for (int a = 0; a < b; a++) {
        long outcome = scorer.outcome(records.compared(), a, records.compared(), b);
        boolean compared = !Collections.disjoint(keys(records.keys(), a), keys(records.keys(), b));
        if (!books.same(a, b)
            && joins(trained, after.score(outcome), compared, books)
            && !joins(written, before.score(outcome), compared, books)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean joins(JobSpec job, double score, boolean compared, MarcCase books) {
    return (compared && score >= job.threshold())
        || (books.bridged() && score >= job.entities().apartBelow());
  }

  static List<Long> keys(Keys keys, int row) {
    return Arrays.stream(keys.low(), keys.rowStarts()[row], keys.rowStarts()[row + 1])
        .boxed()
        .toList();
  }
}
