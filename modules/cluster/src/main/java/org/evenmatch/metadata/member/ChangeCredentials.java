package org.evenmatch.metadata.member;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.RequestKind;
import org.jspecify.annotations.Nullable;

/**
 * Registers or revokes a source's certificate. A repeat of the key gets the first answer, even a
 * refusal. A refusal takes a position too, so that a registration which was given up cannot land
 * after a revocation that found nothing.
 *
 * @param sha256 null to revoke all of the source's certificates
 * @param datasets those that the certificate may use, or none for the default; null for a
 *     revocation, and before format 8
 */
public record ChangeCredentials(
    String key,
    String source,
    @Nullable String sha256,
    boolean revokes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> datasets)
    implements KeyedCommand<ChangeCredentials.Answer> {
  /** Under KEY. */
  private static final RequestKind<Answer> KIND = new RequestKind<>("credential", Answer.class);

  /** Stands for the credentials where {@code UnlessOvertaken} takes a data set's name. */
  public static final String SCOPE = "source credentials";

  /**
   * How many certificates were added or revoked, or why the request was refused.
   *
   * @param request tells it from another under the same key
   */
  public record Answer(String request, int count, Failure.@Nullable Kind kind, String refusal) {
    public int orThrow() {
      if (kind != null) {
        throw new Failure(kind, refusal);
      }
      return count;
    }
  }

  public ChangeCredentials(String key, String source, @Nullable String sha256, boolean revokes) {
    this(key, source, sha256, revokes, null);
  }

  @Override
  public Answer apply(ClusterState state) {
    Answer answer = earlier(state);
    if (answer == null) {
      state.datasets().advance(SCOPE, source, state.datasets().sequence(), false);
      answer = change(state);
      state.requests().remember(KIND, key, answer);
    }
    return answer;
  }

  private int add(ClusterState state, String certificate) {
    List<String> allowed =
        datasets != null && datasets.isEmpty() ? DefaultDatasets.of(state, source) : datasets;
    if (allowed != null && allowed.isEmpty()) {
      throw Failure.badInput(
          "none of the cluster's data sets has the source %s yet, so name the ones that its credential may use with --dataset"
              .formatted(source));
    }
    int count = state.credentials().add(source, certificate);
    if (allowed != null) {
      state.credentials().allow(certificate, allowed);
    }
    return count;
  }

  private Answer change(ClusterState state) {
    try {
      int count =
          revokes
              ? state.credentials().revoke(source, sha256)
              : add(state, Objects.requireNonNull(sha256));
      return new Answer(request(), count, null, "");
    } catch (Failure refusal) {
      return new Answer(request(), 0, refusal.kind(), refusal.getMessage());
    }
  }

  @Override
  public boolean repeats(ClusterState state) {
    Answer earlier = earlier(state);
    return earlier != null && earlier.request().equals(request());
  }

  @Override
  public void checkKey(ClusterState state) {
    state.requests().requireNotForgotten(KIND, key);
    if (earlier(state) != null) {
      throw Failure.badInput("this Idempotency-Key was used for another change of credentials");
    }
  }

  private @Nullable Answer earlier(ClusterState state) {
    return state.requests().answer(KIND, key);
  }

  private String request() {
    return (revokes ? "revoke " : "add ")
        + sha256
        + " "
        + source
        + (datasets == null || datasets.isEmpty() ? "" : "\t" + datasets);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
