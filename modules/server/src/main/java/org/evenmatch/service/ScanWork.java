package org.evenmatch.service;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.files.FileRange;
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

  /** Several short scans, for one of the nodes that hold all their files. */
  record Several(String yaml, List<PairScan> scans, List<String> holders)
      implements FileWork<Answers> {
    @Override
    public FileRef file() {
      return scans.getFirst().file().file().heldBy(holders);
    }

    @Override
    public Answers run(FileSource files) {
      Stream<FileRef> masks =
          scans.stream().flatMap(scan -> scan.file().mask().stream()).map(FileRange::file);
      return new Answers(
          PairScan.runAll(scans, new SharedFiles(files, masks), () -> outcomes(yaml)));
    }

    @Override
    public Class<Answers> answerType() {
      return Answers.class;
    }
  }

  record Answers(List<PairScan.Answer> each) implements Packed {}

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
