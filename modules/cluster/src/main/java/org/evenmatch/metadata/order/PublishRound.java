package org.evenmatch.metadata.order;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.OrderTable;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.metadata.reference.KeepOldIds;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.metadata.run.DropRun;

/**
 * Publishes a job of an order, and drops what the order needs no more. It answers false if the
 * catalogue has changed meanwhile, and throws if the rules or the job have gone.
 *
 * @param spent the request keys of the runs that prepared the publication
 */
public record PublishRound(
    String dataset,
    long rules,
    String job,
    long publication,
    SwapReferences swap,
    List<String> spent)
    implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    StandingOrder order = state.orders().require(dataset, rules);
    StandingOrder.Progress before = order.progress;
    if (before != null && before.job().equals(job)) {
      return true;
    }
    var _ = state.runs().listed(job);
    long position = state.datasets().requirePin(job).sequence();
    if (position < order.position()) {
      throw Failure.notNow("a later job has been published");
    }
    if (!swap.apply(state)) {
      return false;
    }
    KeepOldIds.forgetUnneeded(state, dataset);
    boolean takesOver = order.next != null && order.next.id() == rules;
    boolean begins = takesOver && !Objects.requireNonNull(order.next).renews();
    if (takesOver) {
      order.rules = order.next;
      state.orders().settle(order, new OrderTable.Outcome(publication, null, null));
    }
    long first = begins || before == null ? publication : before.first();
    order.published(new StandingOrder.Progress(first, publication, job, position));
    for (String key : spent) {
      state
          .runs()
          .requested(key)
          .filter(run -> run.info.state().ended())
          .ifPresent(run -> new DropRun(run.info.id()).apply(state));
    }
    Set<String> needed = needed(state, order);
    OwnJobs.drop(state, dataset, own -> !needed.contains(own.info.id()));
    return true;
  }

  private Set<String> needed(ClusterState state, StandingOrder order) {
    Set<String> needed = new HashSet<>(Set.of(job));
    if (order.next != null) {
      for (Run own : OwnJobs.of(state, dataset, order.next.id())) {
        needed.add(own.info.id());
        needed.addAll(own.info.inputRuns());
      }
    }
    // The next rounds' jobs may have started already. One that builds on an earlier job is a stray.
    List<Run> jobs = OwnJobs.of(state, dataset, rules, Compactions.JOB);
    List<String> earlier =
        jobs.stream().map(own -> own.info.id()).takeWhile(id -> !id.equals(job)).toList();
    jobs.stream()
        .skip(earlier.size())
        .filter(later -> Collections.disjoint(later.info.inputRuns(), earlier))
        .forEach(later -> needed.add(later.info.id()));
    List<String> adopted = state.runs().get(job).info.inputRuns();
    OwnJobs.of(state, dataset, rules, OwnJobs.LAYERS).forEach(fold -> needed.add(fold.info.id()));
    OwnJobs.of(state, dataset, rules, OwnJobs.FOLD).stream()
        .map(fold -> fold.info.id())
        .filter(fold -> !adopted.contains(fold))
        .forEach(needed::add);
    // The entities of a user's latest job are made from those of its parent.
    state.runs().all().reversed().stream()
        .filter(run -> run.kind().equals(Compactions.JOB) && run.dataset().equals(dataset))
        .filter(run -> !OwnJobs.isOwn(state.runs().get(run.id())))
        .filter(run -> !state.runs().readers().isDropped(run.id()))
        .findFirst()
        .ifPresent(run -> needed.addAll(run.inputRuns()));
    return needed;
  }

  @Override
  public boolean grows() {
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
