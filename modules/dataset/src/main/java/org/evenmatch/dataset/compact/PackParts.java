package org.evenmatch.dataset.compact;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Copies small parts into one pack, byte for byte. */
record PackParts(List<Part> parts) implements Work<PackParts.Copies> {
  private static final int READS_AT_ONCE = 8;

  /** For each part, the {@link Packer}'s stand-in for its copy. */
  record Copies(List<FileRef> standIns) implements Packed {}

  @Override
  public Copies run(TaskContext context) {
    FileSource files = new SharedFiles(context.files(), parts.stream().map(Part::file));
    Packer packer = new Packer(context.spreadingSink());
    List<FileRef> standIns = new ArrayList<>();
    for (byte[] content : Parallel.map(parts, READS_AT_ONCE, part -> part.read(files))) {
      standIns.add(packer.save(content, content.length));
    }
    packer.finish();
    return new Copies(standIns);
  }
}
