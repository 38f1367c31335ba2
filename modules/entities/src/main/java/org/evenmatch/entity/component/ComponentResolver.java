package org.evenmatch.entity.component;

import java.util.List;
import java.util.function.Predicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Gives the records of one home with their components. A task's first input is the rows that {@link
 * LabelRecords} kept, and the next ones are the rounds' answers, latest first. The latest also has
 * the <i>remainder</i>: the few links that were left, which every home solves for itself. A label
 * that is in neither is its component's least id.
 *
 * @param kept the first partition of the rows
 * @param rounds where each round's partitions for the homes start
 */
public record ComponentResolver(Homes homes, int home, int kept, List<Integer> rounds) {
  /** Takes a record with the least id of its component, or with null if it has no match. */
  public interface Visitor {
    void accept(RecordView row, @Nullable IdView component);
  }

  /** How many of its task's inputs this reads. */
  public int inputs() {
    return 1 + rounds.size();
  }

  static void write(RecordView row, @Nullable IdView label, ByteWriter out) {
    row.write(out);
    out.writeByte(label == null ? 0 : 1);
    if (label != null) {
      label.writeAfter(row.id, out);
    }
  }

  /** Reads a row and returns its label, which is empty if it has no match. */
  private static IdView read(ByteReader in, RecordView row, IdView label) {
    row.read(in);
    return in.readByte() == 0 ? label.set(in.array(), 0, 0) : label.readAfter(row.id, in);
  }

  public void run(TaskContext context, Visitor visitor) {
    StarLinkTable remainder = solveRemainder(context);
    StarLinkTable leasts = new StarLinkTable();
    RecordView row = new RecordView();
    IdView label = new IdView();
    StarLink answer = new StarLink();
    for (int i = 0; i < homes.shardsEach(); i++) {
      context.progress(0);
      leasts.copy(remainder);
      addAnswers(context, i, remainder, leasts);
      leasts.forEach(
          context.input(0),
          kept + i,
          in -> read(in, row, label),
          hash -> {
            if (label.length == 0) {
              visitor.accept(row, null);
            } else {
              visitor.accept(row, leasts.find(label, hash, answer) ? answer.least : label);
            }
          });
    }
  }

  /** Links each vertex of the remainder to the least id of its component. */
  private StarLinkTable solveRemainder(TaskContext context) {
    StarBuilder stars = new StarBuilder();
    StarLink link = new StarLink();
    if (!rounds.isEmpty()) {
      RecordWriter.readEach(
          context.input(1),
          rounds.getFirst() + homes.remainder(home),
          in -> stars.unite(stars.add(link.read(in)), stars.add(link.label, link.least)));
    }
    StarLinkTable solved = new StarLinkTable();
    stars.drain(0, each -> solved.add(each, each.vertex.hash(), link));
    return solved;
  }

  /** The table keeps a label's first answer, and the latest round's is the complete one. */
  private void addAnswers(
      TaskContext context, int shard, StarLinkTable remainder, StarLinkTable leasts) {
    int partition = homes.answers(homes.firstShard(home) + shard);
    Predicate<IdView> wanted = wantedLabels(context, shard, partition);
    StarLink answer = new StarLink();
    StarLink known = new StarLink();
    for (int round = 0; round < rounds.size(); round++) {
      leasts.forEach(
          context.input(1 + round),
          rounds.get(round) + partition,
          answer::read,
          hash -> {
            if (wanted.test(answer.vertex)) {
              boolean remains = remainder.find(answer.label, answer.label.hash(), known);
              leasts.add(answer.set(answer.vertex, (remains ? known : answer).least), hash, known);
            }
          });
    }
  }

  /**
   * A shard is answered about all stars of its records, and needs only the first of each. That is
   * worth finding out only if the answers would fill the heap.
   */
  private Predicate<IdView> wantedLabels(TaskContext context, int shard, int partition) {
    long[] bytes = {0};
    for (int round = 0; round < rounds.size(); round++) {
      context
          .input(1 + round)
          .read(rounds.get(round) + partition, in -> bytes[0] += in.end() - in.position());
    }
    if (bytes[0] <= context.memory() / 16) {
      return _ -> true;
    }
    Dictionary labels = new Dictionary(1024);
    RecordView row = new RecordView();
    IdView label = new IdView();
    RecordWriter.readEach(context.input(0), kept + shard, in -> read(in, row, label).addTo(labels));
    return asked -> asked.findIn(labels) >= 0;
  }
}
