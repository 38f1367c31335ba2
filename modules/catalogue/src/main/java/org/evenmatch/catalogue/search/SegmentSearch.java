package org.evenmatch.catalogue.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.IsbnQuery;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.Preparer;
import org.evenmatch.job.WordQuery;
import org.evenmatch.record.Column;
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

  /** Rows that are known already. */
  record At(Segment segment, List<String> fields, int[] rows) implements SegmentSearch {
    @Override
    public FoundRows run(FileSource files) {
      return FoundRows.read(files, segment, fields, rows);
    }
  }

  /** The rows from {@code first} on that meet all terms. */
  record WithWords(Segment segment, List<String> fields, List<WordSearch.Term> terms, int first)
      implements SegmentSearch {
    @Override
    public FoundRows run(FileSource files) {
      RecordChunk chunk =
          segment.read(files, name -> terms.stream().anyMatch(term -> name.equals(term.field())));
      IntStream rows = IntStream.range(first, chunk.rows());
      for (WordSearch.Term term : terms) {
        Column column = term.field() == null ? chunk.ids() : chunk.field(term.field());
        if (term.isbn()) {
          rows = rows.filter(new IsbnQuery(term.text()).rowsIn(column)::get);
        } else {
          WordQuery query = new WordQuery(term.text());
          rows = rows.filter(row -> query.matches(column, row));
        }
      }
      return FoundRows.read(files, segment, fields, rows.toArray());
    }
  }

  /**
   * For a segment without stored hashes: the rows that may have one of some keys.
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
      UsableRows.prepare(
          new Preparer(job),
          chunk,
          (first, count, prepared) -> {
            Keys keys = prepared.keys();
            for (int row = 0; row < count; row++) {
              for (int key = keys.rowStarts()[row]; key < keys.rowStarts()[row + 1]; key++) {
                if (Arrays.binarySearch(wanted, keys.low()[key]) >= 0) {
                  rows.set(first + row);
                }
              }
            }
          });
      return FoundRows.read(files, segment, fields, rows.stream().toArray());
    }
  }
}
