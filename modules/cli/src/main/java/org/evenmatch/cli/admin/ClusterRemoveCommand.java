package org.evenmatch.cli.admin;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.evenmatch.local.LocalCluster;
import org.evenmatch.node.Decommission;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes a node out of the cluster. */
@Command(
    name = "remove",
    description = {
      "Drains a node, live or dead, and takes it out of the cluster for good.",
      "Its process ends, and its data folder can be deleted."
    },
    footer = {"%nExample:", "  evenmatch cluster remove --dir demo node3"})
final class ClusterRemoveCommand implements Callable<Integer> {
  @Mixin private ClusterOptions target;

  @Parameters(paramLabel = "NODE", description = "The node's name.")
  private String node;

  @Option(
      names = "--gone",
      description = "The node's disk is gone for good. Give up the files that only it has.")
  private boolean gone;

  @Override
  public Integer call() throws IOException {
    Decommission decommission = new Decommission(target.admin(), node, System.err::println);
    if (gone) {
      decommission.removeGone(ClusterDrainCommand.PATIENCE);
    } else {
      decommission.remove(ClusterDrainCommand.PATIENCE);
    }
    Optional<LocalCluster> local = target.local();
    if (local.isPresent()) {
      local.get().forget(node);
    }
    System.err.println(node + " is removed.");
    return 0;
  }
}
