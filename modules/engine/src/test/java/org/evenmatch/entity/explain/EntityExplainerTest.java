package org.evenmatch.entity.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evenmatch.entity.Books;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.explain.EntityExplanation.Conflict;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntityExplainerTest {
  private static final int COUNT = 13_000;

  private final MemoryFiles files = new MemoryFiles();
  @TempDir private Path scratch;

  /** The ends of a chain have one source, and their ids come after all that a list holds. */
  @Test
  void theOnlyRuleIsNamedThoughItsPairLiesBeyondTheListedMembers() {
    List<Book> chain =
        IntStream.range(0, COUNT)
            .mapToObj(
                i ->
                    Book.of(
                        i == 0 || i == COUNT - 1 ? "z" : null,
                        "%05d".formatted(i) + "x".repeat(1000),
                        i / 2,
                        (i + 1) / 2,
                        1,
                        1,
                        1))
            .toList();
    EntityRules rules = new EntityRules(Double.NEGATIVE_INFINITY, true);
    EntitySet set = new Books(chain, rules, 1).run(files, scratch, 1, 64 << 20);

    assertThat(
            new EntityExplainer(files, set, rules, 1, new NoPairs(), _ -> List.of())
                .explain(chain.get(1).id(), chain.getLast().id())
                .keptApart())
        .isEqualTo(new Conflict("one_per_source", null, null, null, null));
  }

  private static final class NoPairs implements EntityExplainer.Pairs {
    @Override
    public void of(List<String> ids, double minScore, EntityExplainer.PairVisitor visitor) {}

    @Override
    public Optional<Match> firstBelow(List<String> left, List<String> right, double limit) {
      return Optional.empty();
    }
  }
}
