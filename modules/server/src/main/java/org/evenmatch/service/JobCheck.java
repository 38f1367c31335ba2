package org.evenmatch.service;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.evenmatch.format.marc.MarcRevisions;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.OlderMarc;
import org.evenmatch.metadata.batch.DatasetFields;
import org.jspecify.annotations.Nullable;

/** Checks a job file against its data set: the fields must exist, and be read as they are today. */
final class JobCheck {
  private record Passed(String yaml, DatasetFields.Answer dataset, JobSpec job) {}

  /** The rounds of a standing order check the same file against the same fields. */
  private static volatile @Nullable Passed latest;

  private JobCheck() {}

  static JobSpec parse(String yaml, DatasetFields.Answer dataset) {
    Passed passed = latest;
    if (passed == null || !passed.yaml.equals(yaml) || !passed.dataset.equals(dataset)) {
      passed = new Passed(yaml, dataset, parse(yaml, _ -> dataset));
      latest = passed;
    }
    return passed.job;
  }

  static JobSpec parse(String yaml, Function<String, DatasetFields.Answer> datasets) {
    Map<String, DatasetFields.Answer> asked = new HashMap<>();
    JobSpec job = JobFile.parse(yaml, name -> fields(asked.computeIfAbsent(name, datasets)));
    OlderMarc.check(job, asked.computeIfAbsent(job.dataset(), datasets).marcSources());
    return job;
  }

  /** A field that a reload would add is no slip in the job file, and gets the other refusal. */
  private static Optional<Set<String>> fields(DatasetFields.Answer dataset) {
    Set<String> fields = new LinkedHashSet<>(dataset.names());
    dataset
        .marcSources()
        .keySet()
        .forEach(reader -> fields.addAll(MarcRevisions.addedSince(reader)));
    return dataset.exists() ? Optional.of(fields) : Optional.empty();
  }
}
