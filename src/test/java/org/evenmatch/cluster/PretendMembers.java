package org.evenmatch.cluster;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.Member;

/** Members that only send heartbeats. They share their views, so thousands fit in one process. */
public final class PretendMembers {
  private final Map<List<Long>, MemberView> views = new ConcurrentHashMap<>();

  /** Beats for ever, as a node does. */
  public void beat(Function<Beat, Beat.Answer> leader, Member member, String boot) {
    MemberView view = MemberView.EMPTY;
    while (true) {
      try {
        Beat beat =
            new Beat(
                Hello.of(""), member, boot, true, false, 1L << 40, Set.of(), false, view.digest());
        Beat.Answer answer = leader.apply(beat);
        if (answer.difference().length > 0) {
          MemberView base = answer.whole() ? MemberView.EMPTY : view;
          List<Long> key = List.of(base.digest(), (long) Arrays.hashCode(answer.difference()));
          view = views.computeIfAbsent(key, _ -> base.plus(answer.difference()));
        }
      } catch (Failure e) {
        Threads.sleep(Duration.ofSeconds(1));
      }
    }
  }
}
