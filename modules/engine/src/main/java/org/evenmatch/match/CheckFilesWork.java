package org.evenmatch.match;

import java.util.List;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Reads inherited files through, and so fails unless each has an intact copy. Otherwise damage to
 * one result would pass to all later ones.
 */
public record CheckFilesWork(List<FileRef> files) implements Work<Boolean> {
  private static final int READ_BYTES = 256 << 10;
  private static final long FILE_NANOS = 50_000;
  private static final FileShares.Limits TASK_NANOS =
      new FileShares.Limits(100_000_000, 1_000_000_000);

  public static Stage<Boolean> submit(FlowContext flow, List<FileRef> files) {
    List<Task<Boolean>> tasks =
        FileShares.plan(flow, "inherited", files, file -> file, CheckFilesWork::nanos, TASK_NANOS)
            .stream()
            .map(CheckFilesWork::task)
            .toList();
    return flow.submitFiller("check-inherited", Boolean.class, tasks);
  }

  private static Task<Boolean> task(FileShares.Share<FileRef> share) {
    List<FileRef> files = share.items();
    double nanos = files.stream().mapToDouble(CheckFilesWork::nanos).sum();
    return new Task<>(new CheckFilesWork(files), List.of(), share.worker(), 0, nanos)
        .withLocalBytes(files.stream().mapToLong(FileRef::size).sum());
  }

  private static long nanos(FileRef file) {
    return FILE_NANOS + file.size();
  }

  @Override
  public Boolean run(TaskContext context) {
    for (FileRef file : files) {
      context.progress(0);
      for (int offset = 0; offset < file.size(); offset += READ_BYTES) {
        context.files().read(file, offset, Math.min(READ_BYTES, file.size() - offset));
      }
    }
    return true;
  }
}
