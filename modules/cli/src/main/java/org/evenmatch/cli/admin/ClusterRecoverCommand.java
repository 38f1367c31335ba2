package org.evenmatch.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.AdminService.Mode;
import org.evenmatch.local.ConnectionFiles;
import org.evenmatch.membership.SeedBackoff;
import org.evenmatch.node.AdminRecovery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Restarts a cluster that has too few voters to restart safely by itself. */
@Command(
    name = "recover",
    description = {
      "Restarts a cluster without a leader from the most advanced log among the running nodes.",
      "Start every node that you can first: with enough voters, no recovery is needed.",
      "Run it again if it was cut off, or to take in nodes that were away.%n",
      AdminRecovery.RISKS
    },
    footer = {"%nExample:", "  evenmatch cluster recover --dir demo --dry-run"})
final class ClusterRecoverCommand implements Callable<Integer> {
  @Mixin private ClusterOptions target;

  @Option(names = "--dry-run", description = "Say what would be used, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--force",
      description = "Accept those risks. Without it, such a restart is refused.")
  private boolean force;

  @Option(
      names = "--no-old-disks",
      description =
          "State that no running voter's disk was put back to older contents. Four of five voters"
              + " then restart without those risks, and the cluster keeps its id.")
  private boolean noOldDisks;

  @Option(
      names = "--discard",
      description =
          "Take in nodes that were away, and free the files that only their history needs.")
  private boolean discard;

  @Override
  public Integer call() throws IOException {
    if (force && noOldDisks) {
      throw Failure.badInput("give --no-old-disks or --force, not both");
    }
    AdminRecovery recovery =
        new AdminRecovery(target.admin(), SeedBackoff.ROUND, System.err::println);
    if (dryRun) {
      recovery.explain();
    } else {
      String former = recovery.cluster();
      recovery.run(
          mode(),
          discard,
          (cluster, addresses) ->
              ConnectionFiles.followRecovery(
                  target.connectionFile(), former, cluster, addresses, System.err::println));
      if (!recovery.cluster().equals(former)) {
        System.err.println(ClusterResumeCommand.ADVICE);
      }
    }
    return 0;
  }

  private Mode mode() {
    if (force) {
      return Mode.FORCED;
    }
    return noOldDisks ? Mode.NO_OLD_DISKS : Mode.SAFE;
  }
}
