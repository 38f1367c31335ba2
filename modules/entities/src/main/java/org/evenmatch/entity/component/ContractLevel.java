package org.evenmatch.entity.component;

import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Works on some shards of a level after the first. Where a vertex lies in stars that differ, it
 * joins their labels into the stars of the next level. It then passes questions on, or answers
 * them.
 */
record ContractLevel(int firstShard, int endShard, Contraction round) implements Work<LevelOutput> {
  @Override
  public LevelOutput run(TaskContext context) {
    TaskContext.Partitions input = context.input(0);
    LevelWriter out = new LevelWriter(context.output(round.partitions()), round);
    StarLinkTable firsts = joinLabels(input, out);
    context.progress(0);
    for (int shard = firstShard; shard < endShard; shard++) {
      if (round.next().number() == 2) {
        startQuestions(input, shard, firsts, out);
      } else {
        followQuestions(input, shard, firsts, out);
      }
    }
    return out.sent();
  }

  private StarLinkTable joinLabels(TaskContext.Partitions input, LevelWriter out) {
    StarLinkTable firsts = new StarLinkTable();
    StarBuilder stars = new StarBuilder();
    StarLink link = new StarLink();
    StarLink first = new StarLink();
    for (int shard = firstShard; shard < endShard; shard++) {
      firsts.forEach(
          input,
          ContractionLevel.links(shard),
          link::read,
          hash -> {
            if (!firsts.add(link, hash, first)) {
              stars.join(first, link);
            }
          });
    }
    out.sendLast(stars);
    return firsts;
  }

  /**
   * On level 1 a question has only a hash, and is taken to ask about every label with that hash. A
   * home ignores answers that it does not need. One that finds no link has nothing to say.
   */
  private static void startQuestions(
      TaskContext.Partitions input, int shard, StarLinkTable firsts, LevelWriter out) {
    ComponentQuestion question = new ComponentQuestion();
    StarLink first = new StarLink();
    Runnable start =
        () -> {
          question.start(first);
          question.follow(first);
          out.passOn(question);
        };
    RecordWriter.readEach(
        input,
        ContractionLevel.questions(shard),
        in -> {
          int hash = in.readInt();
          question.shards.read(in);
          firsts.forEachWithHash(hash, first, start);
        });
  }

  private static void followQuestions(
      TaskContext.Partitions input, int shard, StarLinkTable firsts, LevelWriter out) {
    ComponentQuestion question = new ComponentQuestion();
    StarLink first = new StarLink();
    firsts.forEach(
        input,
        ContractionLevel.questions(shard),
        question::read,
        hash -> {
          if (firsts.find(question.vertex, hash, first)) {
            question.follow(first);
            out.passOn(question);
          } else {
            out.answer(question);
          }
        });
  }
}
