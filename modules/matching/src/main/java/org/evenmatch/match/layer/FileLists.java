package org.evenmatch.match.layer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.task.Flow;

/** The files that a run has saved to list others. Whoever keeps such a file keeps those too. */
public final class FileLists {
  private final Map<FileRef, List<FileRef>> lists = new LinkedHashMap<>();

  /** Notes that a new file lists all files that a value refers to, and returns it. */
  public FileRef add(FileRef file, Object content) {
    lists.put(file, FileRefs.in(content));
    return file;
  }

  /** Keeps the files that a result refers to, and so all that those list. */
  public Flow.Commit commit(Object result) {
    return new Flow.Commit(result, FileRefs.in(result), lists);
  }
}
