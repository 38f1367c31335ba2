package org.evenmatch.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.evenmatch.node.Decommission;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Moves files and the vote off a node. */
@Command(
    name = "drain",
    description = {
      "Gives a node no new work, and waits until its files and its vote are on other nodes.",
      "Draining goes on if this command is interrupted."
    },
    footer = {"%nExample:", "  evenmatch cluster drain --dir demo node3"})
final class ClusterDrainCommand implements Callable<Integer> {
  static final Duration PATIENCE = Duration.ofDays(1);

  @Mixin private ClusterOptions target;

  @Parameters(paramLabel = "NODE", description = "The node's name.")
  private String node;

  @Option(names = "--cancel", description = "Put the node back to work.")
  private boolean cancel;

  @Override
  public Integer call() throws IOException {
    Decommission decommission = new Decommission(target.admin(), node, System.err::println);
    if (cancel) {
      decommission.cancel();
    } else {
      decommission.drain(PATIENCE);
    }
    System.err.println(node + (cancel ? " takes work again." : " is drained."));
    return 0;
  }
}
