package org.evenmatch.membership;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.evenmatch.membership.FailureDetector.Entry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which members count as down for their dead links. It runs under the lock of {@link
 * FailureDetector}.
 */
final class LinkJudge {
  private static final Logger LOG = LoggerFactory.getLogger(LinkJudge.class);

  /** The processes at the ends of a link. */
  private record Ends(String from, String to) {
    Ends(DeadLink<Entry> link) {
      this(link.from().boot, link.to().boot);
    }
  }

  /** For each reported link, the time since its first report in which both ends were on time. */
  private Map<Ends, Long> punctual = Map.of();

  private long judgedAt;

  /**
   * Leaves out as few members as greedy choice finds, so that all others can exchange data. One
   * dead link would hold up every job.
   */
  void exclude(Collection<Entry> entries, int tolerate, long timeout, long now) {
    List<DeadLink<Entry>> links = links(entries);
    addPunctualTime(links, now);
    for (Entry entry : entries) {
      if (entry.excluded && entry.alive()) {
        entry.excluded =
            links.stream()
                .filter(link -> link.age() >= FailureDetector.CHECK_EVERY)
                .anyMatch(
                    link ->
                        (link.from().equals(entry) && link.to().up())
                            || (link.to().equals(entry) && link.from().up()));
      }
    }
    blameCommonEnd(entries, links, timeout);
    links.removeIf(link -> !link.from().up() || !link.to().up() || !counts(link, timeout));
    long spare = entries.stream().filter(e -> e.up() && e.stores()).count() - tolerate - 1;
    while (true) {
      if (spare <= 0) {
        links.removeIf(DeadLink::joinsStorageNodes);
      }
      if (links.stream().noneMatch(link -> link.age() >= timeout)) {
        break;
      }
      Entry worst = DeadLink.worst(links, timeout);
      spare -= worst.stores() ? 1 : 0;
      worst.excluded = true;
      List<DeadLink<Entry>> its =
          links.stream()
              .filter(link -> link.from().equals(worst) || link.to().equals(worst))
              .toList();
      LOG.warn(
          "node {} counts as down while it cannot exchange data with all others: {}",
          worst,
          its.stream().limit(5).map(link -> link.from() + " to " + link.to()).toList());
      links.removeAll(its);
    }
    entries.stream()
        .filter(entry -> entry.excluded && entry.alive() && entry.stores())
        .limit(Math.max(0, -spare))
        .forEach(entry -> entry.excluded = false);
  }

  private void addPunctualTime(List<DeadLink<Entry>> links, long now) {
    Map<Ends, Long> next = new HashMap<>();
    for (DeadLink<Entry> link : links) {
      if (!link.probed()) {
        boolean onTime = link.from().onTime() && link.to().onTime();
        Ends ends = new Ends(link);
        next.put(ends, punctual.getOrDefault(ends, 0L) + (onTime ? now - judgedAt : 0));
      }
    }
    punctual = next;
    judgedAt = now;
  }

  /** Whether no absence explains it. The leader's probes can only count against the other end. */
  private boolean counts(DeadLink<Entry> link, long timeout) {
    return (link.from().steady(timeout) && (link.to().steady(timeout) || link.probed()))
        || (!link.probed() && punctual.getOrDefault(new Ends(link), 0L) >= timeout);
  }

  /**
   * Links are judged as they become known, so several members may be out for their links to the
   * same one. That one then takes their place.
   */
  private void blameCommonEnd(
      Collection<Entry> entries, List<DeadLink<Entry>> links, long timeout) {
    Map<Entry, Set<Entry>> cutFrom = DeadLink.otherEnds(links);
    Map<Entry, Set<Entry>> surelyCutFrom =
        DeadLink.otherEnds(
            links.stream()
                .filter(link -> link.age() >= timeout && link.joinsStorageNodes())
                .filter(
                    link -> counts(link, timeout) && (!link.probed() || link.to().steady(timeout)))
                .toList());
    for (Entry common : entries) {
      if (!common.up() || common.leads() || !surelyCutFrom.containsKey(common)) {
        continue;
      }
      Set<Entry> cleared = new HashSet<>();
      for (Entry out : surelyCutFrom.getOrDefault(common, Set.of())) {
        if (out.excluded
            && out.diskFault.isEmpty()
            && cutFrom.getOrDefault(out, Set.of()).stream()
                .noneMatch(end -> cleared.contains(end) || (end.up() && !end.equals(common)))) {
          cleared.add(out);
        }
      }
      if (cleared.size() > 1) {
        LOG.warn(
            "node {} counts as down in place of {}, with which it cannot exchange data",
            common,
            cleared);
        common.excluded = true;
        cleared.forEach(entry -> entry.excluded = false);
      }
    }
  }

  /** The members' reports and this node's failing probes, unless the fault is probably its own. */
  private static List<DeadLink<Entry>> links(Collection<Entry> entries) {
    List<Entry> running = entries.stream().filter(Entry::running).toList();
    List<DeadLink<Entry>> links = new ArrayList<>();
    if (running.stream()
        .allMatch(e -> e.unreached.isEmpty() && e.slowSince == FailureDetector.NEVER)) {
      return links;
    }
    Map<String, Entry> byBoot = HashMap.newHashMap(running.size());
    running.forEach(entry -> byBoot.put(entry.boot, entry));
    for (Entry from : running) {
      from.unreached.forEach(
          (boot, age) -> {
            Entry to = byBoot.get(boot);
            if (to != null && !to.equals(from)) {
              links.add(new DeadLink<>(from, to, age, false));
            }
          });
    }
    List<Entry> voters = running.stream().filter(entry -> entry.voter).toList();
    for (Entry leader : running.stream().filter(Entry::leads).toList()) {
      if (most(voters, Entry::prompt) && most(running, Entry::prompt)) {
        running.stream()
            .filter(to -> to.slowSince != FailureDetector.NEVER && !to.equals(leader))
            .forEach(to -> links.add(new DeadLink<>(leader, to, to.slowFor(), true)));
      }
      if (most(voters, voter -> voter.unreached.containsKey(leader.boot))) {
        links.removeIf(link -> link.to().equals(leader) || link.from().equals(leader));
      }
    }
    return links;
  }

  private static boolean most(List<Entry> entries, Predicate<Entry> test) {
    return 2 * entries.stream().filter(test).count() > entries.size();
  }
}
