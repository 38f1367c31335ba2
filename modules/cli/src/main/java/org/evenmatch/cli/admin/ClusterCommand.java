package org.evenmatch.cli.admin;

import picocli.CommandLine.Command;

/** The commands that run a cluster. */
@Command(
    description = "Starts, inspects and changes a cluster.",
    footer = {"%nExample:", "  evenmatch cluster start --dir demo"},
    subcommands = {
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterStopCommand.class,
      ClusterRestartCommand.class,
      ClusterCreateCommand.class,
      ClusterDrainCommand.class,
      ClusterRemoveCommand.class,
      ClusterUpgradeCommand.class,
      ClusterRecoverCommand.class,
      ClusterRestoreCommand.class,
      ClusterResumeCommand.class
    })
public final class ClusterCommand {}
