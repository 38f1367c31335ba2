package org.evenmatch.catalogue;

import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** What may be published or reverted after a catalogue's latest publication. */
public record PublishingRules(Catalogue catalogue) {
  /** Throws BAD_INPUT unless a number can be the limit of churn. */
  public static void checkMaxChurn(double percent) {
    if (!(percent >= 0 && percent <= 100)) {
      throw Failure.badInput("--max-churn is a percentage from 0 to 100");
    }
  }

  /**
   * Whether a job is still to be published, which it is not if it is that of the latest
   * publication. Throws BAD_INPUT if it may not be.
   *
   * @param seen if not null, the latest publication when the caller began, or zero for none
   */
  public boolean needsPublishing(
      PublishedJob job,
      Supplier<JobRules> rules,
      Function<Catalogue.Kept, JobRules> rulesOf,
      @Nullable Long seen) {
    if (hasPublished(job, kept -> rules.get().equals(rulesOf.apply(kept)))) {
      return false;
    }
    if (seen != null) {
      requireNoneTakenBackSince(seen);
    }
    return true;
  }

  /** Throws BAD_INPUT if a job is older than the published one, and had other records or rules. */
  private boolean hasPublished(PublishedJob job, Predicate<Catalogue.Kept> sameRules) {
    if (!catalogue.hasPublications()) {
      return false;
    }
    PublishedJob published = catalogue.editions().getFirst().job();
    if (job.position() < published.lastChange()) {
      throw Failure.badInput(
          ("%s lacks a load, delete or undo that %s, the job of publication %d, saw; run a new job,"
                  + " or use revert to go back")
              .formatted(job.id(), published.id(), catalogue.latest().number()));
    }
    if (job.startedBefore(published)
        && !(job.revisions().equals(published.revisions())
            && sameRules.test(catalogue.editions().getFirst()))) {
      throw Failure.badInput(
          ("%s started before %s, which has been published, and had other overrides or rules; run"
                  + " a new job, or use revert to go back")
              .formatted(job.id(), published.latestId()));
    }
    return job.id().equals(published.id());
  }

  /**
   * Throws BAD_INPUT if someone has gone back since a publication was the latest. Whoever set out
   * to publish before that did not know of it.
   *
   * @param seen zero if there was none
   */
  private void requireNoneTakenBackSince(long seen) {
    if ((seen != 0
            && (!catalogue.hasPublications()
                || seen < catalogue.oldest()
                || seen > catalogue.latest().number()))
        || catalogue.archive().lastRevert() > seen
        || catalogue.publications().stream()
            .anyMatch(each -> each.number() > seen && each.reverts() != null)) {
      throw Failure.badInput(
          ("publications of %s were reverted or removed while this one was under way. Nothing was"
                  + " published; look at `evenmatch publications %s`, and publish again if it is right")
              .formatted(catalogue.dataset(), catalogue.dataset()));
    }
  }

  /** Throws BAD_INPUT unless the latest publication is meant, and one comes before it. */
  void requireRevertOf(@Nullable Long named, @Nullable Long seen) {
    PublicationInfo latest = catalogue.latest();
    long meant = named != null ? named : seen != null ? seen : latest.number();
    if (meant != latest.number()) {
      throw Failure.badInput(
          "only the latest publication of %s can be reverted, and that is not %d but %d%s"
              .formatted(
                  catalogue.dataset(),
                  meant,
                  latest.number(),
                  latest.reverts() == null ? "" : ", which took back " + latest.reverts()));
    }
    if (named == null && latest.reverts() != null) {
      throw Failure.badInput(
          "publication %1$d has taken back %2$d already; to publish %2$d again, give revert the number %1$d"
              .formatted(latest.number(), latest.reverts()));
    }
    if (catalogue.editions().size() < 2) {
      throw Failure.badInput(
          "publication %d is the only one that %s has, so there is none to go back to"
              .formatted(latest.number(), catalogue.dataset()));
    }
  }
}
