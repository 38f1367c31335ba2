package org.evenmatch.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Restarts a local cluster without interrupting it. */
@Command(
    name = "restart",
    description = "Restarts the nodes of a local cluster one at a time, while jobs go on.",
    footer = {"%nExample:", "  evenmatch cluster restart --dir demo"})
final class ClusterRestartCommand implements Callable<Integer> {
  @Mixin private ClusterOptions target;

  @Override
  public Integer call() throws IOException {
    target.requireLocal().restart(System.err::println);
    System.err.println("All nodes have been restarted.");
    return 0;
  }
}
