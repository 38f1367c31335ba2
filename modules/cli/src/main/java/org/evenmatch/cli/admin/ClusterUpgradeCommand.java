package org.evenmatch.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.member.RaiseVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Ends a rolling upgrade. */
@Command(
    name = "upgrade",
    description = {
      "Raises the cluster's version, once every member runs the newer release.",
      "Until then any node can go back to the older release. Afterwards none can."
    },
    footer = {"%nExample:", "  evenmatch cluster upgrade --cluster cluster.yaml"})
final class ClusterUpgradeCommand implements Callable<Integer> {
  private static final int MEMBERS_NAMED = 10;

  @Mixin private ClusterOptions target;

  @Override
  public Integer call() throws IOException {
    RaiseVersion.Outcome outcome = target.admin().metadata().submit(new RaiseVersion());
    if (!outcome.older().isEmpty()) {
      throw Failure.notNow(
          "the cluster stays at version %d, since members run an older release (%d in all): %s; restart them with the newer one, or remove them"
              .formatted(
                  outcome.before(),
                  outcome.older().size(),
                  outcome.older().stream()
                      .limit(MEMBERS_NAMED)
                      .map(member -> member.name() + " (" + member.release().name() + ")")
                      .collect(Collectors.joining(", "))));
    }
    System.err.println(
        outcome.wanted() == outcome.before()
            ? "The cluster has version %d, and no member has a newer one."
                .formatted(outcome.before())
            : "The cluster now has version %d.".formatted(outcome.wanted()));
    return 0;
  }
}
