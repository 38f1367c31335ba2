package org.evenmatch.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Stops a local cluster. */
@Command(
    name = "stop",
    description = "Stops the nodes of a local cluster, keeping their data.",
    footer = {"%nExample:", "  evenmatch cluster stop --dir demo"})
final class ClusterStopCommand implements Callable<Integer> {
  @Mixin private ClusterOptions target;

  @Override
  public Integer call() throws IOException {
    target.requireLocal().stop();
    System.err.println("The cluster is stopped, and its data is kept.");
    return 0;
  }
}
