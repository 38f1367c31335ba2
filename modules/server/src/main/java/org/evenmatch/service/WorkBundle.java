package org.evenmatch.service;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * Short look-ups for one call, which costs more than they do.
 *
 * @param file the first one's
 */
record WorkBundle(FileRef file, List<byte[]> works) implements FileWork<WorkBundle.Replies> {
  record Replies(List<ResultCalls.Reply> each) implements Packed {
    <A extends Packed> List<A> open(List<? extends FileWork<A>> works) {
      return IntStream.range(0, works.size())
          .mapToObj(at -> each.get(at).open(works.get(at)))
          .toList();
    }
  }

  static WorkBundle of(List<? extends FileWork<?>> works) {
    return new WorkBundle(works.getFirst().file(), works.stream().map(Wire::encode).toList());
  }

  @Override
  public boolean isLookUp() {
    return true;
  }

  @Override
  public Replies run(FileSource files) {
    return run(files, ValueCache.NONE);
  }

  @Override
  public Replies run(FileSource files, ValueCache cache) {
    return new Replies(
        works.stream()
            .map(work -> ResultCalls.Reply.to(Wire.decode(work, FileWork.class), files, cache))
            .toList());
  }

  @Override
  public Class<Replies> answerType() {
    return Replies.class;
  }
}
