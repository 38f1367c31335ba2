package org.evenmatch.result;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.score.Outcomes;

/**
 * Hashes the ids and outcomes of a file's pairs with at least some score, in their order. A result
 * file and its {@link MatchFile} give the same answer.
 */
public record MatchDigest(String jobFile, MaskedFile part, double minScore)
    implements FileWork<MatchDigest.Answer> {
  /** The number of those pairs, and their hash. */
  public record Answer(long pairs, long hash) implements Packed {}

  @Override
  public FileRef file() {
    return part.file();
  }

  @Override
  public Answer run(FileSource source) {
    Outcomes outcomes = new Outcomes(JobFile.parse(jobFile).model());
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    long[] pairs = new long[1];
    for (ResultFile.Section section : ResultFile.read(source, part).sections()) {
      Column ids = section.ids();
      for (ResultFile.Page page : section.pages()) {
        page.scan(
            outcome -> outcomes.score(outcome) >= minScore,
            (left, right, outcome) -> {
              put(ids, left, hash);
              put(ids, right, hash);
              hash.putLong(page.codes().outcomes()[outcome]);
              pairs[0]++;
            });
      }
    }
    return new Answer(pairs[0], hash.getAsLong());
  }

  private static void put(Column ids, int row, HashStream64 hash) {
    hash.putBytes(ids.bytes(), ids.start(row), ids.length(row)).putInt(ids.length(row));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
