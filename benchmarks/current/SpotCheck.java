import module java.base;

import tools.jackson.databind.JsonNode;

/**
 * Compares the latest publication with a full job, where the disks cannot hold both. It keeps the
 * histogram and the answers about some changed records, and drops all jobs and publications.
 */
final class SpotCheck {
  private static final int RECORDS = 500;
  private static final int AT_ONCE = 32;

  private final Catalogue catalogue;
  private final Api api;
  private final List<String> ids;

  SpotCheck(Catalogue catalogue, List<String> changed) {
    this.catalogue = catalogue;
    api = catalogue.cluster.api;
    List<String> shuffled = new ArrayList<>(changed);
    Collections.shuffle(shuffled, new Random(1));
    ids = shuffled.stream().limit(RECORDS).toList();
  }

  /** Says what it has checked. */
  String run() {
    String job = catalogue.publishedJob();
    JsonNode built = catalogue.report(job);
    JsonNode[] neighbours = ofEach(id -> api.get("jobs/" + job + "/neighbours?record=" + id));
    JsonNode[] entities = ofEach(id -> catalogue.entity("record=" + id).orElseThrow());
    dropAll();
    System.out.println("dropped all jobs and publications");

    long start = Time.now();
    String full = catalogue.fullJob();
    Audit.requireFigures(built, catalogue.report(full));
    System.out.printf(
        "checked: the histogram of %s pairs against %s, which took %.0f s%n",
        built.get("pairs"), full, Time.secondsSince(start));
    JsonNode[] fullNeighbours = ofEach(id -> api.get("jobs/" + full + "/neighbours?record=" + id));
    JsonNode[] fullEntities = ofEach(id -> api.get("jobs/" + full + "/entity?record=" + id));
    for (int place = 0; place < ids.size(); place++) {
      Audit.require(
          neighbours[place].equals(fullNeighbours[place]), "the pairs of " + ids.get(place));
      // A job lists only the first members.
      Set<JsonNode> members =
          entities[place].get("members").valueStream().collect(Collectors.toSet());
      Audit.require(
          members.size() == fullEntities[place].get("size").asInt()
              && fullEntities[place].get("members").valueStream().allMatch(members::contains),
          "the entity of " + ids.get(place));
    }
    return "checked: the best pairs and the entities of %d changed records".formatted(ids.size());
  }

  private void dropAll() {
    Launcher launcher = catalogue.cluster.launcher;
    launcher.run("drop", "publications", catalogue.dataset);
    for (JsonNode job : api.get("jobs").get("jobs")) {
      if (job.get("dataset").asString().equals(catalogue.dataset)) {
        api.call("DELETE", "jobs/" + job.get("job").asString(), Api.NO_BODY);
      }
    }
  }

  private JsonNode[] ofEach(Function<String, JsonNode> ask) {
    JsonNode[] answers = new JsonNode[ids.size()];
    Time.inParallel(ids.size(), AT_ONCE, place -> answers[place] = ask.apply(ids.get(place)));
    return answers;
  }
}
