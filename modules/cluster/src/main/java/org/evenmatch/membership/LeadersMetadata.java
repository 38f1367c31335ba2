package org.evenmatch.membership;

import java.util.function.Supplier;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;

/**
 * The replicated state for a duty of the leader. Its queries skip the round of calls that shows who
 * leads, and its commands count only in this term. So a deposed leader may read an old state, but
 * can do nothing with it. A duty that answers a client from its reads must not use this.
 */
public record LeadersMetadata(Leadership term) implements Metadata {
  private static final ScopedValue<LeadersMetadata> CURRENT = ScopedValue.newInstance();

  /** Has {@link #or} choose this for all that the duty does on its own thread. */
  public void during(Runnable duty) {
    ScopedValue.where(CURRENT, this).run(duty);
  }

  /** The one that this thread uses, to be passed on to its helpers. */
  public static Metadata current(Metadata usual) {
    return CURRENT.isBound() ? CURRENT.get() : usual;
  }

  /** The usual metadata, but for the threads of such duties. */
  public static Metadata or(Metadata usual) {
    return new Metadata() {
      @Override
      public <R> R submit(Command<R> command) {
        return current(usual).submit(command);
      }

      @Override
      public <R> R submit(Command<R> command, Supplier<Command<R>> again) {
        return current(usual).submit(command, again);
      }

      @Override
      public <R> R query(Query<R> query) {
        return current(usual).query(query);
      }
    };
  }

  @Override
  public <R> R submit(Command<R> command) {
    return Waits.result(term.propose(command));
  }

  /** The answer is a copy, as it may refer to parts of the state that change. */
  @Override
  public <R> R query(Query<R> query) {
    return Wire.decode(term.read(query::encodeAnswer), query.answerType());
  }
}
