import module java.base;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line. */
@Command(
    name = "current.sh",
    showDefaultValues = true,
    sortOptions = false,
    description = {
      "Loads the night, publishes it, takes the steps, and checks every answer.",
      "After the word `then`, more steps may follow, with the steps' options that change."
    })
final class Options {
  enum Step {
    rounds,
    chain,
    day
  }

  @Parameters(arity = "1..*", paramLabel = "STEP", description = "rounds, chain or day.")
  List<Step> steps;

  @Option(names = "--scale", description = "Of the night, where 1 is 900 million records.")
  String scale = "0.0002";

  @Option(names = "--five-fields", description = "The night of five fields, in place of MARC.")
  boolean fiveFields;

  @Option(names = "--seed", description = "Of the night and the traffic.")
  long seed = 1;

  @Option(names = "--job", description = "A job file in place of the night's own.")
  Path job;

  @Option(names = "--by-hand", description = "Run and publish in a loop, even if there is follow.")
  boolean byHand;

  @Option(
      names = "--warm",
      description = "The rounds, and seconds of a day, on another data set first.")
  int warm = 30;

  @Option(names = "--sizes", split = ",", description = "rounds: the changed records.")
  List<Integer> sizes = List.of(1, 100, 10_000);

  @Option(names = "--repeats", description = "rounds: of each size.")
  int repeats = 3;

  @Option(names = "--rounds", description = "chain: the rounds of one record, without a pause.")
  int rounds = 10_000;

  @Option(names = "--every", description = "chain: the rounds in a line of figures.")
  int every = 1_000;

  @Option(names = "--seconds", description = "day: its length.")
  int seconds = 120;

  @Option(names = "--changes", description = "day: changed records a second.")
  double changes = 50;

  @Option(names = "--look-ups", description = "day: entity requests a second.")
  double lookUps = 1_000;

  @Option(names = "--matches", description = "day: match requests a second.")
  double matches = 50;

  @Option(names = "--dump-every", description = "day: the seconds between dumps, or 0.")
  int dumpEvery = 60;

  @Option(names = "--kill-at", description = "day: when to kill the leader and another local node.")
  Integer killAt;

  @Option(names = "--progress", description = "day: print the waits every ten seconds.")
  boolean progress;

  @Option(names = "--samples", description = "The earlier publications to compare with full jobs.")
  int samples = 2;

  @Option(names = "--cluster", description = "A connection file. Without it, five nodes start.")
  Path cluster;

  @Option(names = "--dataset", description = "It must not exist yet, unless --loaded is given.")
  String dataset = "current";

  @Option(names = "--loaded", description = "Others load the night, and publish it once.")
  boolean loaded;

  @Option(names = "--again", description = "With --loaded: the runs before, whose records stay.")
  int again;

  @Option(names = "--called", description = "The most nodes that get this client's requests.")
  int called = 1_000;

  @Option(names = "--quiet-within", description = "The longest wait for quiet nodes, in seconds.")
  int quietWithin = 3_600;

  @Option(
      names = "--spot-checks",
      description = "Read no whole table. It drops the publications, to make room for a full job.")
  boolean spotChecks;

  @Option(names = "--threads", description = "Of each local node.")
  int threads = 2;

  @Option(names = "--memory", description = "Of each local node.")
  String memory = "2g";

  @Option(names = "--port", description = "The first of the local nodes' ten ports.")
  int port = 7400;

  @Option(names = "--launcher", hidden = true)
  Path launcher;

  @Option(names = "--scratch", hidden = true)
  Path scratch;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  Form form() {
    return fiveFields ? Form.FIVE_FIELDS : Form.MARC;
  }
}
