package org.evenmatch.client.feed;

import java.io.IOException;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.client.UploadBody;
import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what an OAI-PMH server has changed since the last harvest that the cluster saved. The
 * mark of a harvest is LIST.FROM.CONTENT.OVERLAP: a hash of what was asked for, the start of the
 * next harvest or nothing for a dump, and the two sums of {@link OaiPass}.
 */
public final class Harvester implements AutoCloseable {
  private static final int PASSES = 4;

  /**
   * The pages to load as one batch, in UTF-8.
   *
   * @param files none if they have nothing new
   * @param mayLack whether records may have slipped through, so that none may be removed
   */
  public record Pages(
      List<UploadBody.Held> files,
      boolean dump,
      boolean mayLack,
      Map<String, String> marks,
      List<String> warnings) {}

  private final Feed.Repository repository;
  private final @Nullable Charset encoding;
  private final Duration firstPause;
  private final String list;
  private final List<OaiPass> passes = new ArrayList<>();

  /** The caller's word that a list is whole although its server counts more. */
  private final boolean countsTooMany;

  public Harvester(Feed.Repository repository, Feed feed, Duration firstPause) {
    ReadOptions options = feed.options();
    countsTooMany = Boolean.parseBoolean(feed.dumpParameters().get("whole"));
    this.repository = repository;
    this.firstPause = firstPause;
    encoding = options.encoding() == null ? null : options.charset();
    list =
        FeedMarks.of(
            String.join(
                "\n",
                repository.address().toString(),
                query(),
                options.idField(),
                options.oaiPrefix(),
                options.suppressed()));
  }

  /** The pages last until the harvester is closed. */
  public Pages harvest(Map<String, String> marks, boolean full) throws IOException {
    List<String> last = List.of(marks.getOrDefault(FeedMarks.HOLDING, "").split("\\.", -1));
    boolean continues = last.size() == 4 && last.getFirst().equals(list);
    String from = continues ? last.get(1) : "";
    boolean dump = full || from.isEmpty();
    List<String> warnings = new ArrayList<>();
    OaiPass pass = settled(dump ? query() : query() + "&from=" + OaiPass.escape(from), dump);
    String next = pass.nextFrom;
    if (next == null || pass.mayLack) {
      warnings.add(
          (next == null ? "the server gives no responseDate" : "the harvest may lack records")
              + ", so the next one starts where this one did");
      next = from;
    }
    boolean known =
        continues
            && (last.subList(2, 4).contains(FeedMarks.text(pass.content))
                || pass.identifiers.isEmpty());
    boolean due = full || !known || (dump && !next.isEmpty());
    if (due && pass.repairs > 0) {
      warnings.add("what XML forbids was repaired in %,d places".formatted(pass.repairs));
    }
    String mark =
        String.join(".", list, next, FeedMarks.text(pass.content), FeedMarks.text(pass.overlap));
    return new Pages(
        due ? pass.pages : List.of(),
        dump,
        pass.mayLack,
        Map.of(FeedMarks.HOLDING, mark),
        warnings);
  }

  /** Goes through the list until a pass leaves no doubt, or a further one finds nothing more. */
  private OaiPass settled(String query, boolean dump) throws IOException {
    try (OaiServer server = new OaiServer(repository.address(), encoding, firstPause)) {
      boolean seconds = hasSeconds(server);
      OaiPass doubted = null;
      String breakOff = null;
      for (int number = 1; number <= PASSES; number++) {
        OaiPass pass = new OaiPass();
        passes.add(pass);
        pass.run(server, query, seconds, doubted);
        breakOff = pass.breakOff;
        if (breakOff != null) {
          pass.close();
        } else if (!pass.isDoubtful()) {
          pass.mayLack = false;
          return pass;
        } else if (doubted != null
            && !pass.foundMissed
            && (!dump || doubted.hasAllOf(pass) || pass.hasAllOf(doubted))) {
          // A dump removes what it lacks, even if the next harvest would bring that.
          OaiPass best = dump && !doubted.hasAllOf(pass) ? pass : doubted;
          best.mayLack = best.isShort() && !countsTooMany;
          return best;
        } else {
          if (doubted != null) {
            doubted.close();
          }
          doubted = pass;
        }
      }
      if (doubted == null) {
        throw Failure.badInput("the harvest broke off %d times: %s".formatted(PASSES, breakOff));
      }
      return doubted;
    }
  }

  @Override
  public void close() {
    passes.forEach(OaiPass::close);
  }

  private String query() {
    return "verb=ListRecords&metadataPrefix="
        + OaiPass.escape(repository.metadataPrefix())
        + (repository.set() == null ? "" : "&set=" + OaiPass.escape(repository.set()));
  }

  /** Every server takes days. */
  private static boolean hasSeconds(OaiServer server) {
    try {
      return server.ask("verb=Identify").outline.hasSeconds();
    } catch (OaiServer.Refusal _) {
      return false;
    }
  }
}
