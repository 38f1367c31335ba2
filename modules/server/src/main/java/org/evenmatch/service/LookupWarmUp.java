package org.evenmatch.service;

import java.util.List;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.RecordLookup;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.PairScan;
import org.evenmatch.score.Outcomes;

/**
 * Plays look-ups, as the node that is asked and as the holders. In a large cluster most look-ups
 * reach nodes that have never served one.
 */
public final class LookupWarmUp implements FileWork.Runner {
  private final FileSource files;

  private LookupWarmUp(FileSource files) {
    this.files = files;
  }

  /** Returns the pairs that it found. */
  public static long play(
      String yaml, FileSource files, Snapshot snapshot, Manifest manifest, List<String> ids) {
    LookupWarmUp warmUp = new LookupWarmUp(files);
    JobSpec spec = JobFile.parse(yaml);
    Outcomes outcomes = new Outcomes(spec.model());
    long pairs = 0;
    for (PairScan scan :
        StoredPairs.indexedScans(
            spec,
            manifest,
            warmUp,
            (fields, visitor) -> RecordLookup.visit(warmUp, snapshot, ids, fields, visitor),
            Double.NEGATIVE_INFINITY)) {
      for (PairScan.Found found : warmUp.run(new ScanWork(yaml, scan)).sections()) {
        pairs += found.decode(outcomes).size();
      }
    }
    return pairs;
  }

  @Override
  public <A extends Packed> A run(FileWork<A> work) {
    FileWork<?> sent = Wire.decode(Wire.encode(work), FileWork.class);
    byte[] reply = Wire.encode(ResultCalls.Reply.to(sent, files));
    return Wire.decode(reply, ResultCalls.Reply.class).open(work);
  }
}
