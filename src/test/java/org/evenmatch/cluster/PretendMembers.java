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
import org.evenmatch.rpc.Rpc;

/** Members that only send heartbeats. They share their views, so thousands fit in one process. */
public final class PretendMembers {
  private final Map<List<Long>, MemberView> views = new ConcurrentHashMap<>();

  /** A way to the leader that many members share. It keeps asking the voters for a newer one. */
  public static LeaderLink link(Rpc rpc, DataFolder folder, List<String> voters, List<String> via) {
    LeaderLink link = new LeaderLink(rpc, folder);
    link.reroute(route -> route.among(via));
    var _ =
        Threads.repeat(
            "leader-search",
            Duration.ofMillis(200),
            () ->
                voters.stream()
                    .filter(voter -> !voter.equals(link.known().address()))
                    .forEach(voter -> link.ask(voter, _ -> {})));
    return link;
  }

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
