package org.evenmatch.entity;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.ResultFile;
import org.evenmatch.task.TaskContext;

/** Reads the sections of result files. */
final class SectionReader {
  private SectionReader() {}

  /** Visits the sections of result files that hold a wanted pair. */
  static void forEach(
      TaskContext context,
      List<MaskedFile> files,
      LongPredicate wanted,
      Consumer<ResultFile.Section> sections) {
    for (MaskedFile file : files) {
      for (ResultFile.Section section : ResultFile.read(context.files(), file).sections()) {
        context.progress(0);
        if (section.pages().stream().anyMatch(page -> page.select(wanted) != null)) {
          sections.accept(section);
        }
      }
    }
  }
}
