package org.evenmatch.consensus;

import org.evenmatch.base.Wire;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.evenmatch.rpc.Operation;

/** The replicated state, reached through the leader by a node or by the operator. */
public record RemoteMetadata(RemoteMetadata.Leader leader) implements Metadata {
  /** A way to call whichever node leads. */
  public interface Leader {
    <Q, A> A call(Operation<Q, A> operation, Q request);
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
    return leader.call(SUBMIT, new Submission(Wire.encode(command))).open(command.answerType());
  }

  @Override
  public <R> R query(Query<R> query) {
    return leader.call(QUERY, new Question(query)).open(query.answerType());
  }
}
