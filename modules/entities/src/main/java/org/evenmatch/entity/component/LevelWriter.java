package org.evenmatch.entity.component;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;

/** One task's output in a round: links and questions for the next level, and what the homes get. */
final class LevelWriter {
  private final Contraction round;
  private final TaskContext.PartitionWriter output;
  private final RecordWriter links;
  private final RecordWriter questions;
  private final ByteWriter answer = new ByteWriter();
  private long answers;
  private boolean shared;

  LevelWriter(TaskContext.PartitionWriter output, Contraction round) {
    this.round = round;
    this.output = output;
    this.links = new RecordWriter(output);
    this.questions = new RecordWriter(output);
  }

  void send(StarBuilder stars) {
    stars.drain(round.next().number(), this::link);
  }

  /** Sends the task's last stars. If it has few links in all, every home gets a copy. */
  void sendLast(StarBuilder stars) {
    shared = links.count() == 0 && stars.vertices() <= round.fewLinks();
    if (!shared) {
      send(stars);
      return;
    }
    ByteWriter all = new ByteWriter();
    stars.drain(
        round.next().number(),
        link -> {
          link(link);
          link.write(all);
        });
    for (int home = 0; all.size() > 0 && home < round.homes().count(); home++) {
      output.write(
          round.firstToHomes() + round.homes().remainder(home), all.array(), 0, all.size());
    }
  }

  /**
   * Asks level 1 about a label. Most labels have no link there, so the question names it only by
   * the lower half of its hash.
   */
  void ask(long labelHash, IdView shards) {
    questions.bytes.writeInt((int) labelHash);
    shards.write(questions.bytes);
    questions.send(ContractionLevel.questions(round.next().shardOf(labelHash)));
  }

  /** If this round may be the last, the homes also get the question, to finish it themselves. */
  void passOn(ComponentQuestion question) {
    question.write(questions.bytes);
    questions.send(ContractionLevel.questions(round.next().shardOf(question.vertex.hash())));
    if (shared) {
      answer(question, question.vertex);
    }
  }

  void answer(ComponentQuestion question) {
    answer(question, question.least);
  }

  LevelOutput sent() {
    return new LevelOutput(links.count(), shared ? 0 : links.count(), questions.count(), answers);
  }

  private void link(StarLink link) {
    link.write(links.bytes);
    links.send(ContractionLevel.links(round.next().shardOf(link.vertex.hash())));
  }

  /** Writes a link from the asked label, unless it would say nothing. */
  private void answer(ComponentQuestion question, IdView label) {
    if (label.same(question.asked) && question.least.same(question.asked)) {
      return;
    }
    answer.truncate(0);
    StarLink.write(question.asked, label, question.least, answer);
    IdView shards = question.shards;
    for (ByteReader in = new ByteReader(shards.bytes, shards.start, shards.length);
        in.hasMore(); ) {
      int partition = round.firstToHomes() + round.homes().answers(in.readVarInt());
      output.write(partition, answer.array(), 0, answer.size());
    }
    answers++;
  }
}
