package org.evenmatch.dataset.export;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** Reads live records for what a {@link LiveRecordsFlow.Survey} asks. */
public record SurveyRecords(
    SnapshotPart part, @Nullable String source, LiveRecordsFlow.Survey survey)
    implements Work<SurveyRecords.Names> {
  /** The names of fields or of sources. */
  public record Names(Set<String> names) implements Packed {}

  @Override
  public Names run(TaskContext context) {
    Set<String> names = new TreeSet<>();
    boolean lists = survey == LiveRecordsFlow.Survey.LISTS;
    part.read(
        context,
        new SharedFiles(context.files(), part.files()),
        name -> lists ? !FieldNames.isReserved(name) : name.equals(FieldNames.ORIGINAL),
        all -> {
          RecordChunk chunk = LiveRecords.ofSource(all, source);
          (lists ? withLists(chunk) : lackingOriginals(chunk)).forEach(names::add);
        });
    return new Names(names);
  }

  private static Stream<String> withLists(RecordChunk chunk) {
    return chunk.fields().entrySet().stream()
        .filter(
            field ->
                IntStream.range(0, chunk.rows()).anyMatch(row -> field.getValue().count(row) > 1))
        .map(Map.Entry::getKey);
  }

  /** It is asked only of records that have a source. */
  private static Stream<String> lackingOriginals(RecordChunk chunk) {
    return IntStream.range(0, chunk.rows())
        .filter(row -> !chunk.originals().has(row))
        .mapToObj(chunk.ids()::text)
        .map(id -> id.substring(0, id.indexOf(':')));
  }
}
