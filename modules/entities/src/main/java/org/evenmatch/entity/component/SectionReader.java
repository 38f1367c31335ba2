package org.evenmatch.entity.component;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.evenmatch.files.FetchedRanges;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.ResultFile;
import org.evenmatch.task.TaskContext;

/** Reads the sections of result files. */
public final class SectionReader {
  private SectionReader() {}

  /** Visits the sections of result files that hold a wanted pair. */
  public static void forEach(
      TaskContext context,
      List<MaskedFile> files,
      LongPredicate wanted,
      Consumer<ResultFile.Section> sections) {
    FileSource source =
        new FetchedRanges(
            context.files(),
            files.stream().map(it -> new FileRange(it.file(), 0, it.file().size())).toList());
    for (MaskedFile file : files) {
      for (ResultFile.Section section : ResultFile.read(source, file).sections()) {
        context.progress(0);
        if (section.pages().stream().anyMatch(page -> page.select(wanted) != null)) {
          sections.accept(section);
        }
      }
    }
  }
}
