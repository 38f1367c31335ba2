package org.evenmatch.service;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.result.PairScan;
import org.evenmatch.score.Outcomes;

/** A scan, with the job file that gives its outcomes their scores. */
record ScanWork(String yaml, PairScan scan) implements FileWork<PairScan.Answer> {
  private static final LoadingCache<String, Outcomes> OUTCOMES =
      Caffeine.newBuilder()
          .maximumSize(4)
          .executor(Runnable::run)
          .build(yaml -> new Outcomes(JobFile.parse(yaml).model()));

  static Outcomes outcomes(String yaml) {
    return OUTCOMES.get(yaml);
  }

  @Override
  public FileRef file() {
    return scan.file().file();
  }

  @Override
  public PairScan.Answer run(FileSource files) {
    return scan.run(files, () -> outcomes(yaml));
  }

  @Override
  public Class<PairScan.Answer> answerType() {
    return PairScan.Answer.class;
  }
}
