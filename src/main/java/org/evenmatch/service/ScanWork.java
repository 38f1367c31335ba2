package org.evenmatch.service;

import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.result.PairScan;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/** A scan, with the job file that gives its outcomes their scores. */
record ScanWork(String yaml, PairScan scan) implements FileWork<PairScan.Answer> {
  private record Model(String yaml, Outcomes outcomes) {}

  private static volatile @Nullable Model last;

  @Override
  public FileRef file() {
    return scan.file();
  }

  @Override
  public PairScan.Answer run(FileSource files) {
    return scan.run(files, this::outcomes);
  }

  @Override
  public Class<PairScan.Answer> answerType() {
    return PairScan.Answer.class;
  }

  private Outcomes outcomes() {
    Model model = last;
    if (model == null || !model.yaml().equals(yaml)) {
      model = new Model(yaml, new Outcomes(JobFile.parse(yaml).model()));
      last = model;
    }
    return model.outcomes();
  }
}
