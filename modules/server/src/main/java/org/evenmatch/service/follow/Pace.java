package org.evenmatch.service.follow;

/**
 * Times a round's job so that neither it nor its entities wait for an earlier round. A job that
 * started sooner would be published no sooner, and would lack the changes that came meanwhile.
 * Times are in nanoseconds.
 */
final class Pace {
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

    /** Until so many rounds should end, of which the first has begun. A late one delays no job. */
    private long left(int rounds, long now) {
      return rounds == 0 ? 0 : since + rounds * usual() - now;
    }
  }

  final Step job = new Step(0);
  final Step entities = new Step(0);
  final Step publication;

  /** Takes the time that a publication is thought to take until one has been timed. */
  Pace(long firstPublication) {
    publication = new Step(firstPublication);
  }

  /**
   * How long the next job should wait, if that is positive.
   *
   * @param toGroup the rounds whose jobs have committed, and that lack their entities
   * @param toPublish those that have them
   */
  long delay(int toGroup, int toPublish, long now) {
    long grouped = entities.left(toGroup, now);
    long published = toPublish == 0 ? 0 : publication.left(toPublish + toGroup, now);
    if (toGroup > 0) {
      long first = entities.left(1, now) + toGroup * publication.usual();
      published = Math.max(published, Math.max(first, grouped + publication.usual()));
    }
    return Math.max(grouped, published - entities.usual()) - job.usual();
  }
}
