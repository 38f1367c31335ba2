package org.evenmatch.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.evenmatch.consensus.AdminService;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.node.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Restarts a cluster that has too few voters to restart safely by itself. */
@Command(
    name = "recover",
    description = {
      "Restarts a cluster without a leader from the most advanced log among the running nodes.",
      "Start every node that you can first: with enough voters, no recovery is needed.%n",
      ClusterRecoverCommand.RISKS
    },
    footer = {"%nExample:", "  evenmatch cluster recover --dir demo --dry-run"})
final class ClusterRecoverCommand implements Callable<Integer> {
  static final String RISKS =
      "The risks: loads and results confirmed by the missing voters alone are lost for good, and"
          + " their files are deleted. So are older batches that were replaced after that"
          + " log ends. If a majority of the voters is still running somewhere out"
          + " of reach, the cluster splits in two, and what that side confirms is lost as well.";

  @Mixin private ClusterOptions target;

  @Option(names = "--dry-run", description = "Say what would be used, and change nothing.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException {
    AdminClient admin = target.admin();
    AdminService.Recovery found = admin.recover(true);
    if (!found.needed()) {
      System.err.println("Nothing to recover: " + found.findings() + ".");
      return 0;
    }
    System.err.println(found.findings() + ".");
    System.err.println(found.safe() ? "That is enough for a safe start." : RISKS);
    if (!dryRun) {
      AdminService.Recovery done = admin.recover(false);
      if (!done.findings().equals(found.findings())) {
        System.err.println(done.findings() + ".");
      }
      AdminClient recovered = done.needed() ? target.adminAfter(done.moved()) : admin;
      recovered.await(
          Duration.ofMinutes(1),
          report ->
              report.leader().isPresent()
                      && report.answers().values().stream().allMatch(NodeStatus::serving)
                  ? ""
                  : report.trouble());
      System.err.println("The cluster has a leader again.");
    }
    return 0;
  }
}
