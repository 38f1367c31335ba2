package org.evenmatch.consensus;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.evenmatch.rpc.Operation;

/** The replicated state, reached through the leader by a node or by the operator. */
public record RemoteMetadata(RemoteMetadata.Leader leader) implements Metadata {
  /** A way to call whichever node leads. */
  public interface Leader {
    /** Asks for the request before each try. */
    <Q, A> A call(Operation<Q, A> operation, Supplier<Q> request);
  }

  record Submission(byte[] command) {}

  record Question(Query<?> query) {}

  // A refusal travels inside the outcome, so that it is not retried like a lost leader.
  static final Operation<Submission, CommandOutcome> SUBMIT =
      new Operation<>("metadata.submit", Submission.class, CommandOutcome.class);
  static final Operation<Question, CommandOutcome> QUERY =
      new Operation<>("metadata.query", Question.class, CommandOutcome.class);

  @Override
  public <R> R submit(Command<R> command) {
    return submit(command, () -> command);
  }

  @Override
  public <R> R submit(Command<R> command, Supplier<Command<R>> again) {
    AtomicBoolean tried = new AtomicBoolean();
    return leader
        .call(
            SUBMIT,
            () -> new Submission(Wire.encode(tried.getAndSet(true) ? repeat(again) : command)))
        .open(command.answerType());
  }

  /** An earlier try may have taken effect, so no failure here is a refusal. */
  private static <R> Command<R> repeat(Supplier<Command<R>> again) {
    try {
      return again.get();
    } catch (Failure failure) {
      throw new Failure(Failure.Kind.NOT_NOW, failure.getMessage(), failure);
    }
  }

  @Override
  public <R> R query(Query<R> query) {
    return leader.call(QUERY, () -> new Question(query)).open(query.answerType());
  }
}
