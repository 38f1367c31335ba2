package org.evenmatch.service.follow;

/**
 * Times a round's job so that neither it nor its entities wait for an earlier round. A job that
 * started sooner would be published no sooner, and would lack the changes that came meanwhile.
 * Times are in nanoseconds.
 */
final class RoundPace {
  /** One step of the rounds. */
  static final class Step {
    private long last;
    private long before;
    private long since;

    private Step(long first) {
      last = first;
      before = first;
    }

    void begin(long now) {
      since = now;
    }

    void end(long now) {
      before = last;
      last = now - since;
    }

    /**
     * The lesser of the last two: after one slow round, the waiting changes need their job most.
     */
    private long usual() {
      return Math.min(last, before);
    }

    /** It is negative for a round that is late, which so delays no job. */
    private long left(long now) {
      return since + usual() - now;
    }
  }

  final Step job = new Step(0);
  final Step entities = new Step(0);
  final Step publication;

  /** Takes the time that a publication is thought to take until one has been timed. */
  RoundPace(long firstPublication) {
    publication = new Step(firstPublication);
  }

  /** How long the next job should wait, if that is positive, while the last round is grouped. */
  long whileGrouping(long now) {
    return entities.left(now) + Math.max(0, publication.usual() - entities.usual()) - job.usual();
  }

  long whilePublishing(long now) {
    return publication.left(now) - entities.usual() - job.usual();
  }
}
