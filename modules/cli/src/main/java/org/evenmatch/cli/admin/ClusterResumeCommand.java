package org.evenmatch.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evenmatch.metadata.CredentialTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Takes the operator's word that the listed credentials of sources are still wanted. */
@Command(
    name = "resume-credentials",
    description = {
      "Accepts the credentials of sources again after `cluster restore` or a forced recovery.",
      "First revoke those in `credentials list` whose revocation was lost."
    },
    footer = {"%nExample:", "  evenmatch cluster resume-credentials --dir demo"})
final class ClusterResumeCommand implements Callable<Integer> {
  static final String ADVICE =
      "Any credentials of sources are suspended, as their revocation may be lost. Check"
          + " `evenmatch credentials list`, and then run `evenmatch cluster resume-credentials`."
          + " Nodes of 0.6.0 suspend none, so on those revoke them again at once.";

  @Mixin private ClusterOptions target;

  @Override
  public Integer call() throws IOException {
    int count = target.admin().metadata().submit(new CredentialTable.Resume());
    System.err.println("Resumed " + count + (count == 1 ? " credential." : " credentials."));
    return 0;
  }
}
