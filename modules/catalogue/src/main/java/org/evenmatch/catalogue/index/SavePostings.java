package org.evenmatch.catalogue.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FetchedRanges;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Indexes segments' words, in as few files as its memory allows. */
record SavePostings(List<Segment> segments) implements Work<SavePostings.Saved> {
  private static final long MOST_POSTINGS = 8 << 20;

  /** In a list that grows, and in the file, with room left for a segment. */
  private static final int HEAP_BYTES_EACH = 48;

  /** A file, which has so many of the next units. */
  record Outline(int units, int buckets) {}

  record Saved(List<Outline> files) {}

  @Override
  public Saved run(TaskContext context) {
    long most = Math.min(MOST_POSTINGS, context.memory() / HEAP_BYTES_EACH);
    FileSink sink = context.sink();
    List<Outline> saved = new ArrayList<>();
    FileSource files =
        new FetchedRanges(
            context.files(), segments.stream().map(each -> each.part().range()).toList());
    LongArrayList postings = new LongArrayList();
    for (Iterator<Segment> left = segments.iterator(); left.hasNext(); ) {
      int count = 0;
      postings.clear();
      while (left.hasNext() && count < PostingsFile.MOST_UNITS && postings.size() <= most) {
        int unit = count++;
        WordTerms.forEach(
            files, left.next(), term -> postings.add(PostingsFile.posting(term, unit)));
        context.progress(0);
      }
      byte[] file = PostingsFile.encode(postings);
      sink.save(file, file.length);
      saved.add(new Outline(count, PostingsFile.bucketsFor(postings.size())));
    }
    return new Saved(saved);
  }
}
