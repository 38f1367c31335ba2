package org.evenmatch.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderClient;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/**
 * Finds the nodes that have a log, while there is no leader. All of them call the seeds, and a node
 * names its callers, so they meet even where no log names the others.
 */
final class LogSearch {
  record Question(Hello hello, String caller, boolean recovering) {}

  /** All of its seekers are named only in a recovery. */
  record Answer(
      RaftNodeReport report,
      Ancestry ancestry,
      List<String> callers,
      List<String> seekers,
      List<String> seeds,
      boolean diskFails) {}

  /**
   * What a search found.
   *
   * @param answers of the nodes that share this one's history, or an earlier or later stage of it
   * @param rivals the names of those that have gone on from it in another way
   * @param apart the nodes on another side of a move
   * @param astray those among the answers that have followed a move of which they have no log
   * @param otherReleases a message for each node that runs one
   */
  record Found(
      List<Answer> answers,
      Ancestry own,
      Set<String> rivals,
      List<Answer> apart,
      List<RaftNodeReport> astray,
      List<String> otherReleases) {
    List<RaftNodeReport> reports() {
      return answers.stream().map(Answer::report).toList();
    }

    /** A node that cannot write cannot promise, so it counts as absent, whatever its log. */
    Optional<RecoveryQuorum> quorum() {
      return RecoveryQuorum.of(
          answers.stream().filter(answer -> !answer.diskFails()).map(Answer::report).toList());
    }

    /** The names of the nodes with a log that {@link #quorum} leaves out. */
    List<String> failing() {
      return answers.stream()
          .filter(answer -> answer.diskFails() && !answer.report().logs().isEmpty())
          .map(answer -> answer.report().name())
          .sorted()
          .toList();
    }

    /** The addresses of the nodes in contact with a leader that this node would follow. */
    List<String> led() {
      return answers.stream()
          .filter(answer -> answer.report().led() && answer.ancestry().succeeds(own))
          .map(answer -> answer.report().address())
          .toList();
    }

    /** The nodes that have followed a later move, and that a recovery would not fetch. */
    List<RaftNodeReport> ahead() {
      return apart.stream()
          .filter(answer -> answer.ancestry().moved() > own.moved())
          .map(Answer::report)
          .toList();
    }

    /** The nodes that know of a committed entry which the log lacks. */
    List<RaftNodeReport> past(LogSummary log) {
      return answers.stream()
          .filter(answer -> answer.ancestry().isPast(log.end()))
          .map(Answer::report)
          .toList();
    }
  }

  private static final Operation<Question, Answer> ASK =
      new Operation<>("seat.search", Question.class, Answer.class);

  private static final Duration ANSWER = Duration.ofSeconds(3);

  /** A few rounds of a search in which some nodes hang. */
  private static final Duration CALLERS_KEPT = Duration.ofSeconds(15);

  private static final int SEEDS_ASKED = 16;

  /** Well above the number of voters, which call most often. */
  private static final int FEW_SEEKERS = 16;

  private final Rpc rpc;
  private final DataFolder folder;
  private final LeaderClient link;
  private final Supplier<List<String>> seekers;
  private final String self;
  private final List<String> seeds;
  private final Map<String, Long> callers = new ConcurrentHashMap<>();

  LogSearch(
      Rpc rpc,
      DataFolder folder,
      LeaderClient link,
      Supplier<List<String>> seekers,
      Function<Hello, RaftNodeReport> own,
      String self,
      List<String> seeds) {
    this.rpc = rpc;
    this.folder = folder;
    this.link = link;
    this.seekers = seekers;
    this.self = self;
    this.seeds = seeds;
    rpc.serve(ASK, question -> answer(own.apply(question.hello()), question));
  }

  private Answer answer(RaftNodeReport report, Question question) {
    callers.put(question.caller(), System.nanoTime());
    callers.values().removeIf(calledAt -> Threads.passed(CALLERS_KEPT, calledAt));
    return new Answer(
        report,
        folder.ancestry().get(),
        List.copyOf(callers.keySet()),
        question.recovering() ? seekers.get() : seekers.get().stream().limit(FEW_SEEKERS).toList(),
        seeds,
        folder.disk().fault() != null);
  }

  /** Asks this node, the seeds, these nodes, their callers, and the voters of the best log. */
  Found find(Collection<String> more) {
    Search search = new Search(more, false);
    search.run();
    return search.found();
  }

  /**
   * The same, but it asks every member that has sought a leader, and counts those too that only
   * hearsay of a move parts from this node.
   */
  Found findAll(Collection<String> more) {
    Search search = new Search(more, true);
    do {
      search.run();
    } while (search.admitPartedByHearsay());
    return search.found();
  }

  /** Whether a node would follow a move that this one names its seeds for. */
  boolean sharesSeeds(Answer other) {
    return 2 * other.seeds().stream().filter(seeds::contains).count() > other.seeds().size();
  }

  /** The nodes that will follow this one's move as soon as it has a leader. */
  List<RaftNodeReport> behind(Found found) {
    return found.apart().stream()
        .filter(other -> other.ancestry().moved() < found.own().moved() && !other.report().led())
        .filter(other -> found.own().succeeds(other.ancestry()) && sharesSeeds(other))
        .map(Answer::report)
        .toList();
  }

  private final class Search {
    private final Collection<String> more;
    private final boolean recovering;
    private final Ancestry own = folder.ancestry().get();
    private final Set<String> asked = new HashSet<>();
    private final Map<String, Answer> answers = new LinkedHashMap<>();
    private final Set<String> rivals = new TreeSet<>();
    private final List<Answer> apart = new ArrayList<>();
    private final Set<String> otherReleases = new ConcurrentSkipListSet<>();

    /** The earliest move, or 0, that some nodes know of while others have heard of a later one. */
    private long partedAfter = Long.MAX_VALUE;

    Search(Collection<String> more, boolean recovering) {
      this.more = more;
      this.recovering = recovering;
    }

    Found found() {
      List<RaftNodeReport> astray =
          answers.values().stream()
              .filter(answer -> answer.ancestry().moved() > partedAfter)
              .map(Answer::report)
              .toList();
      return new Found(
          List.copyOf(answers.values()),
          own,
          rivals,
          List.copyOf(apart),
          astray,
          List.copyOf(otherReleases));
    }

    void run() {
      for (Set<String> next = unasked(); !next.isEmpty(); next = unasked()) {
        Found before = found();
        asked.addAll(next);
        for (Answer answer : Threads.askAll(next, this::visit).values()) {
          if (related(answer, before)) {
            answers.putIfAbsent(answer.report().name(), answer);
          } else if (answer.ancestry().moved() == own.moved()) {
            folder.ancestry().meet(answer.ancestry());
            rivals.add(answer.report().name());
          } else {
            apart.add(answer);
          }
        }
      }
    }

    private Answer visit(String address) {
      try {
        return ask(address, recovering);
      } catch (Failure failure) {
        link.otherRelease(address, ASK, failure).ifPresent(otherReleases::add);
        throw failure;
      }
    }

    private Set<String> unasked() {
      if (asked.isEmpty()) {
        return Set.of(self);
      }
      Set<String> next = new HashSet<>(more);
      seeds.stream().limit(SEEDS_ASKED).forEach(next::add);
      // A wiped voter has no old log, so it learns of a move from the seeds first.
      if (!own.path().isEmpty() || asked.containsAll(next)) {
        next.addAll(leads(found()));
      }
      if (recovering) {
        // Any member may have a checkpoint, and be on an address that no log has.
        answers.values().forEach(answer -> next.addAll(answer.seekers()));
      }
      next.removeAll(asked);
      return next;
    }

    /** Returns whether there were any. */
    boolean admitPartedByHearsay() {
      Found before = found();
      List<Answer> parted = apart.stream().filter(it -> partedByHearsay(it, before)).toList();
      for (Answer answer : parted) {
        answers.putIfAbsent(answer.report().name(), answer);
        partedAfter = Math.min(partedAfter, Math.min(own.moved(), answer.ancestry().moved()));
      }
      return apart.removeAll(parted);
    }
  }

  private static Set<String> leads(Found found) {
    Set<String> leads = new HashSet<>();
    found.answers().forEach(answer -> leads.addAll(answer.callers()));
    long followed = found.own().last().generation();
    found.quorum().ifPresent(quorum -> leads.addAll(quorum.addresses(followed)));
    return leads;
  }

  /** Whether a search would count the node among its answers. It fails if the node is silent. */
  boolean isRelated(String address, Found found) {
    return related(ask(address, false), found);
  }

  private static boolean related(Answer other, Found found) {
    Ancestry theirs = other.ancestry();
    Ancestry own = found.own();
    if (theirs.moved() == own.moved()) {
      return theirs.succeeds(own) || own.succeeds(theirs);
    }
    // A wiped voter has followed no leader yet, and a first voter may have stopped before it did.
    long move = Math.max(theirs.moved(), own.moved());
    return found.answers().isEmpty()
        || other.report().hello().cluster().isEmpty()
        || (holds(other, move) && holds(found.answers().getFirst(), move));
  }

  /**
   * Whether the side that has heard of the later move has only logs from before it. Only its seeds
   * tell a node without a log from a member of a cluster that has really moved.
   */
  private boolean partedByHearsay(Answer other, Found found) {
    long theirs = other.ancestry().moved();
    long own = found.own().moved();
    return !other.report().led()
        && (!other.report().logs().isEmpty() || sharesSeeds(other))
        && (theirs > own ? List.of(other.report()) : found.reports())
            .stream()
                .flatMap(node -> node.logs().stream())
                .allMatch(log -> log.name().generation() < Math.max(theirs, own));
  }

  private static boolean holds(Answer node, long generation) {
    return node.ancestry().moved() == generation
        || node.report().logs().stream().anyMatch(log -> log.name().generation() == generation);
  }

  private Answer ask(String address, boolean recovering) {
    return rpc.call(address, ASK, new Question(folder.hello(), self, recovering), ANSWER);
  }
}
