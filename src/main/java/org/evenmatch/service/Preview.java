package org.evenmatch.service;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.Tally;
import org.evenmatch.dataset.RecordLookup;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.Findings;

/** A job's {@link Findings} for the user, with the key values of its largest blocks. */
public record Preview(
    @JsonUnwrapped @JsonIgnoreProperties("largest_blocks") Findings found,
    List<LargeBlock> largestBlocks) {
  /** A block, with the pairs that it owns and how it is split. */
  public record LargeBlock(
      KeyValues key,
      int records,
      long pairs,
      long ownedPairs,
      int subBlocks,
      int tiles,
      int workers) {}

  static Preview of(Findings found, JobSpec job, FileSource files, Snapshot snapshot) {
    Map<String, KeyedRecord> members =
        KeyedRecord.of(
            job,
            RecordLookup.find(
                FileWork.Runner.here(files),
                snapshot,
                found.largestBlocks().stream().map(block -> block.counted().memberId()).toList()));
    List<LargeBlock> largest = new ArrayList<>();
    for (Findings.Largest large : found.largestBlocks()) {
      Block block = large.counted().block();
      KeyedRecord member = Objects.requireNonNull(members.get(large.counted().memberId()));
      largest.add(
          new LargeBlock(
              member.values(member.indexOf(block.keyHigh(), block.keyLow())),
              block.size(),
              Tally.pairsOf(block.size()),
              block.owned(),
              large.subBlocks(),
              large.tiles(),
              large.workers()));
    }
    return new Preview(found, largest);
  }
}
