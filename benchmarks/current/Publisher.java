import module java.base;

import tools.jackson.databind.JsonNode;

/** Keeps a data set published. It begins with a first publication. */
interface Publisher {
  /** Hears that changes have been saved. */
  void changed();

  /** Ends the publishing. The latest publication's job stays. */
  void stop();

  static Publisher start(Cluster cluster, String dataset, Path jobFile, boolean byHand)
      throws IOException {
    boolean follows =
        cluster.launcher.run("--help").lines().anyMatch(line -> line.matches(" +follow\\b.*"));
    return follows && !byHand
        ? new Follow(cluster.launcher, dataset, jobFile)
        : new Loop(cluster.api, jobFile);
  }

  /** The cluster's standing order. */
  final class Follow implements Publisher {
    private final Launcher launcher;
    private final String dataset;

    Follow(Launcher launcher, String dataset, Path jobFile) {
      this.launcher = launcher;
      this.dataset = dataset;
      launcher.run("follow", jobFile, "--max-churn", 100);
    }

    @Override
    public void changed() {}

    @Override
    public void stop() {
      launcher.run("follow", "--stop", dataset);
    }
  }

  /** Runs and publishes whenever something has changed, and drops the job before. */
  final class Loop implements Publisher {
    private final Api api;
    private final byte[] jobFile;
    private final Semaphore changes = new Semaphore(0);
    private final CompletableFuture<Void> ended;
    private volatile boolean stopped;

    Loop(Api api, Path jobFile) throws IOException {
      this.api = api;
      this.jobFile = Files.readAllBytes(jobFile);
      String first = publish();
      ended = Time.background(() -> loop(first));
    }

    @Override
    public void changed() {
      changes.release();
    }

    @Override
    public void stop() {
      stopped = true;
      changed();
      ended.join();
    }

    private void loop(String first) {
      for (String job = first; awaitChanges(); ) {
        String old = job;
        job = publish();
        Time.background(() -> api.call("DELETE", "jobs/" + old, Api.NO_BODY));
      }
    }

    private boolean awaitChanges() {
      changes.acquireUninterruptibly();
      changes.drainPermits();
      return !stopped;
    }

    private String publish() {
      String job = api.post("jobs", jobFile).get("job").asString();
      JsonNode status;
      do {
        status = api.get("jobs/" + job + "?wait=300");
      } while (status.get("state").asString().matches("queued|running"));
      api.change("jobs/" + job + "/publish?max_churn=100", Api.NO_BODY);
      return job;
    }
  }
}
