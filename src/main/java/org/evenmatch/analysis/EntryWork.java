package org.evenmatch.analysis;

import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Like {@link KeyWork}, but it knows each record's partners. So it sends a record only to the
 * blocks in which it has a pair to score, and only with the earlier keys that matter there.
 */
public record EntryWork(SnapshotPart part, int number, int buckets, Probes probes)
    implements Work<EntryWork.Summary> {
  /** The entries that were written, and the answers that were used. */
  public record Summary(KeyWork.Summary sent, Probes.Sum answers) {}

  @Override
  public Summary run(TaskContext context) {
    Partners partners = new Partners(context, probes, number);
    KeyWork.Summary sent = KeyWork.send(context, buckets, part, partners);
    return new Summary(sent, partners.used());
  }
}
