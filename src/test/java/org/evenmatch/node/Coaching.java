package org.evenmatch.node;

import java.nio.file.Path;
import java.util.List;
import org.evenmatch.stage.StageService;

/** A one-thread node's warm-up, for benchmarks that wire a node themselves. */
public final class Coaching {
  private Coaching() {}

  public static void start(Path data, String self, StageService stages) {
    NodeConfig config = new NodeConfig(self, data, data, "", "", List.of(), "", 1, false);
    Thread.ofPlatform().daemon().start(new Coach(config, self, stages));
  }
}
