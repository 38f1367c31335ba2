package org.evenmatch.metadata.reference;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.RequestKind;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link SwapReferences} once for a client's key, as a change that {@code
 * UnlessOvertaken} orders among the others of its scope.
 *
 * @param scope what the references stand for; no data set can have this name
 * @param swap null for a refusal, which only binds the key
 * @param receipt what the client gets, now and for every repeat
 * @param run if not null, the swap fails once this run is dropped
 * @param releases if not null, the data set whose overrides the references keep no longer
 * @param verb the {@link #verbOf verb} of the request, which has keys of its own; null in entries
 *     from before that was so
 */
public record SwapOnce(
    String scope,
    String key,
    @Nullable SwapReferences swap,
    Receipt receipt,
    @Nullable String run,
    @Nullable String releases,
    @Nullable String verb)
    implements KeyedCommand<SwapOnce.Answer> {
  /** Under SCOPE/KEY, a space and the verb. Older receipts lack those two. */
  private static final RequestKind<Receipt> KIND = new RequestKind<>("swap", Receipt.class);

  /**
   * The outcome of a request.
   *
   * @param request describes it, so that a key which is used again for another is noticed
   */
  public record Receipt(String request, byte[] value) {}

  /** The first word of a receipt's {@code request}. */
  public static String verbOf(String request) {
    return request.split(" ", 2)[0];
  }

  /** The key's receipt, or null if the key is new. */
  public record Answer(@Nullable Receipt receipt) {}

  /** Reads the receipt of a key. */
  public record Find(String scope, String key, @Nullable String verb) implements Query<Answer> {
    @Override
    public Answer read(ClusterState state) {
      Receipt older = state.requests().answer(KIND, withoutVerb());
      return new Answer(
          older != null && verbOf(older.request()).equals(verb)
              ? older
              : state.requests().answer(KIND, request()));
    }

    private String request() {
      return verb == null ? withoutVerb() : withoutVerb() + " " + verb;
    }

    private String withoutVerb() {
      return scope + "/" + key;
    }

    @Override
    public Class<Answer> answerType() {
      return Answer.class;
    }
  }

  @Override
  public Answer apply(ClusterState state) {
    Find find = new Find(scope, key, verb);
    if (!repeats(state) && (swap == null || change(swap, state))) {
      state.requests().remember(KIND, find.request(), receipt);
    }
    return find.read(state);
  }

  private boolean change(SwapReferences references, ClusterState state) {
    if (run != null) {
      var _ = state.runs().listed(run);
    }
    FileTable files = state.files();
    List<String> dropped =
        releases == null
            ? List.of()
            : files.withListed(
                references.removals().stream()
                    .flatMap(name -> files.referredToBy(Reference.pin(name)).stream())
                    .toList());
    if (!references.apply(state)) {
      return false;
    }
    state.members().lostHistories().giveUp(dropped.stream());
    DatasetTable datasets = state.datasets();
    datasets.advance(scope, null, datasets.sequence(), false);
    if (releases != null && !datasets.contains(releases)) {
      datasets.dropOverrides(releases);
      files.held().markDropped(releases);
    }
    return true;
  }

  @Override
  public boolean repeats(ClusterState state) {
    return new Find(scope, key, verb).read(state).receipt() != null;
  }

  @Override
  public void checkKey(ClusterState state) {
    Find find = new Find(scope, key, verb);
    state.requests().requireNotForgotten(KIND, find.request());
    state.requests().requireNotForgotten(KIND, find.withoutVerb());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
