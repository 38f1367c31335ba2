package org.evenmatch.catalogue.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.analysis.ChunkSlicer;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.RecordChunk;

/** Picks rows of one segment on its holder, and answers with their {@code fields}. */
interface SegmentSearch extends FileWork<FoundRows> {
  Segment segment();

  @Override
  default FileRef file() {
    return segment().file();
  }

  @Override
  default Class<FoundRows> answerType() {
    return FoundRows.class;
  }

  /** The rows from {@code first} on that meet all terms. */
  record WithWords(Segment segment, List<String> fields, List<WordSearch.Term> terms, int first)
      implements SegmentSearch {
    @Override
    public FoundRows run(FileSource files) {
      RecordChunk chunk =
          segment.read(files, name -> terms.stream().anyMatch(term -> term.reads(name)));
      IntStream rows = IntStream.range(first, chunk.rows());
      for (WordSearch.Term term : terms) {
        rows = rows.filter(term.rowsOf(chunk));
      }
      return FoundRows.read(files, segment, fields, rows.toArray());
    }
  }

  /**
   * The rows that may have one of some keys.
   *
   * @param wanted the lower halves of the keys, in rising order
   */
  record WithKeys(Segment segment, List<String> fields, String jobFile, long[] wanted)
      implements SegmentSearch {
    @Override
    public FoundRows run(FileSource files) {
      JobSpec job = JobFile.parse(jobFile).keysOnly();
      RecordChunk chunk = segment.read(files, job.loadedFields()::contains);
      BitSet rows = new BitSet();
      mark(new Preparer(job), chunk, 0, chunk.rows(), rows);
      return FoundRows.read(files, segment, fields, rows.stream().toArray());
    }

    /** Passes over the rows that the job refuses. It has committed, so those are dead. */
    private void mark(Preparer preparer, RecordChunk chunk, int first, int end, BitSet rows) {
      AtomicInteger next = new AtomicInteger(first);
      try {
        ChunkSlicer.prepare(
            preparer,
            Chunks.select(chunk, IntStream.range(first, end).toArray()),
            (ids, prepared) -> {
              Keys keys = prepared.keys();
              for (int row = 0; row < ids.rows(); row++) {
                rows.set(next.getAndIncrement(), isWanted(keys, row));
              }
            });
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.BAD_INPUT) {
          throw failure;
        }
        if (end - next.get() > 1) {
          mark(preparer, chunk, next.get(), (next.get() + end) / 2, rows);
          mark(preparer, chunk, (next.get() + end) / 2, end, rows);
        }
      }
    }

    private boolean isWanted(Keys keys, int row) {
      return Arrays.stream(keys.low(), keys.rowStarts()[row], keys.rowStarts()[row + 1])
          .anyMatch(low -> Arrays.binarySearch(wanted, low) >= 0);
    }
  }
}
