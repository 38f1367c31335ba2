package org.evenmatch.match.layer;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.files.FileRefs;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Gone;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Manifests;
import org.evenmatch.result.ResultHead;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes a job's result from its parent's: without the pairs of the record versions that went, and
 * with a layer of the pairs of those that came. A flow does this at most once.
 *
 * <p>A small layer needs no index, and stays in the {@link ResultHead} until enough of them are
 * folded into one. Any other goes onto a shelf, together with the shelves that have no more parts.
 *
 * <p>A few changes to a giant give a large layer of many short files. If rounds are frequent, those
 * stay in the head too, as a layer of only tiles, and are joined by the next fold.
 */
public final class NextLayer {
  private static final int FOLDED_AT_ONCE = 16;

  /** The head's layers are folded at this size too, and more tiles than this are never joined. */
  private static final int FOLDED_BYTES = 32 << 20;

  /**
   * What a round may rewrite.
   *
   * @param smallBytes a layer is small below this
   * @param largeRows see {@link LayerMerge#forUpdate}
   * @param checkedEvery all pairs are counted again each time that so many versions have gone
   * @param frequent whether rounds are so many that their short files of tiles must be joined,
   *     though a look-up then reads all that those have of its blocks
   */
  public record Sizes(int smallBytes, long largeRows, long checkedEvery, boolean frequent) {}

  private final FlowContext flow;
  private final FileLists lists;
  private final String yaml;
  private final JobSpec job;
  private final Outcomes outcomes;
  private final ResultHead parent;
  private final Sizes sizes;
  private final Supplier<Gone> masking;
  private final @Nullable Supplier<JoinFiles.Joined> folding;
  private final List<ResultHead.Shelf> shelves;

  /**
   * Starts to mask the versions that went, and does not wait.
   *
   * @param parent under the job's weights and threshold
   * @param yaml the job file, whose fields, blocking and levels must be the parent's
   */
  public NextLayer(
      FlowContext flow,
      FileLists lists,
      String yaml,
      JobSpec job,
      ResultHead parent,
      List<SnapshotParts.Placed> went,
      Sizes sizes) {
    if (!parent.open().reproducible(job)) {
      throw new IllegalArgumentException("the parent's keys and outcomes cannot be made again");
    }
    this.flow = flow;
    this.lists = lists;
    this.yaml = yaml;
    this.job = job;
    this.parent = parent;
    this.sizes = sizes;
    outcomes = new Outcomes(job.model());
    shelves = new ArrayList<>(parent.shelves());
    RunJob.share(flow, yaml);
    masking =
        Masking.start(
            flow, parent.gone(), went, round(), 1 + job.blocking().size(), sizes.largeRows);
    folding =
        parent.open().layers().size() < FOLDED_AT_ONCE
                && FileRefs.bytesIn(parent.open().parts()) < FOLDED_BYTES
            ? null
            : JoinFiles.start(flow, parent.open());
  }

  /** A result under the weights and the threshold of a job, which is the same if it has those. */
  public static ResultHead weighed(
      FlowContext flow, FileLists lists, String yaml, JobSpec job, ResultHead head, JobSpec own) {
    return Reweighing.fits(head.open(), job)
        ? head
        : onOneShelf(
            flow, lists, job, head, Reweighing.run(flow, yaml, head.whole(flow.files(), own)));
  }

  /**
   * Returns the job's head, which is not saved yet.
   *
   * @param layer the pairs with a version that came
   * @param gone the parent's pairs with a version that went
   */
  public ResultHead finish(@Nullable Manifest layer, Histogram gone) {
    Manifests open = new Manifests(parent.open());
    if (folding == null) {
      open.add(parent.open());
    } else {
      placeJoined(folding.get(), open);
    }
    if (layer != null) {
      placeOwn(layer, open);
    }
    Histogram pairs = parent.open().histogram(outcomes);
    Histogram came = layer == null ? new Histogram(outcomes) : layer.histogram(outcomes);
    if (pairs.binWidth() > 0 && gone.pairs() > 0) {
      // The remaining scores may fit narrower bins, and only the files can tell.
      ResultHead uncounted = head(open, pairs);
      long left = pairs.pairs() - gone.pairs() + came.pairs();
      Manifest counted = Reweighing.recount(flow, yaml, uncounted.whole(flow.files(), job), left);
      return onOneShelf(flow, lists, job, uncounted, counted);
    }
    if (gone.pairs() > 0) {
      pairs.subtract(gone);
    }
    ResultHead head = head(open, pairs.addEncoded(came.encode()));
    if (head.gone().records() / sizes.checkedEvery > parent.gone().records() / sizes.checkedEvery) {
      MaskCheck.run(flow, head.whole(flow.files(), job).sources(), pairs.pairs());
    }
    return head;
  }

  private int round() {
    return parent.round() + 1;
  }

  private ResultHead head(Manifests open, Histogram pairs) {
    return new ResultHead(
        List.copyOf(shelves), open.build(masking.get(), pairs), round(), parent.baseBytes());
  }

  private void placeJoined(JoinFiles.Joined joined, Manifests open) {
    int first = Objects.requireNonNull(parent.open().index().round());
    List<Manifests.ScoredPart> parts = joined.ofAllKeys();
    place(bare(Manifest.Index.ofAllKeys(job.keyHash(), parts.size(), first), parts), first, open);
    if (joined.tiles().isEmpty()) {
      return;
    }
    Manifest tiles =
        bare(Manifest.Index.ofSplits(job.keyHash(), joined.splits(), first), joined.tiles());
    if (isSmall(tiles)) {
      open.add(tiles);
    } else {
      putOnShelf(tiles, first);
    }
  }

  private void placeOwn(Manifest layer, Manifests open) {
    int light = layer.index().firstTilePart();
    int all = layer.parts().size();
    long tileBytes = FileRefs.bytesIn(layer.parts().subList(light, all));
    boolean joinsTiles =
        sizes.frequent && tileBytes < FOLDED_BYTES && JoinFiles.repays(all - light, tileBytes);
    if (!joinsTiles || isSmall(layer)) {
      place(layer, round(), open);
      return;
    }
    List<Manifests.ScoredPart> parts = Manifests.partsOf(layer);
    place(bare(layer.index().withoutTiles(), parts.subList(0, light)), round(), open);
    open.add(layer.index().onlyTiles(round()), parts.subList(light, all));
  }

  private void place(Manifest layer, int round, Manifests open) {
    int parts = layer.parts().size();
    if (parts == 0) {
      return;
    }
    if (isSmall(layer)) {
      open.add(layer, index -> Manifest.Index.ofAllKeys(index.keyHash(), parts, round));
    } else {
      putOnShelf(layer, round);
    }
  }

  private boolean isSmall(Manifest layer) {
    return FileRefs.bytesIn(layer.parts()) < sizes.smallBytes;
  }

  private void putOnShelf(Manifest layer, int round) {
    int first = shelves.size();
    for (int newer = layer.parts().size(); first > 1 && shelves.get(first - 1).parts() <= newer; ) {
      newer += shelves.get(--first).parts();
    }
    List<ResultHead.Shelf> due = shelves.subList(first, shelves.size());
    Manifests all = new Manifests(parent.open());
    due.forEach(shelf -> all.add(shelf.read(flow.files(), job)));
    due.clear();
    shelves.add(shelve(flow, lists, bare(all.add(layer, index -> index.inRound(round)))));
  }

  private Manifest bare(Manifest.Index index, List<Manifests.ScoredPart> parts) {
    return bare(new Manifests(parent.open()).add(index, parts));
  }

  private Manifest bare(Manifests layers) {
    return layers.build(null, new Histogram(outcomes));
  }

  private static ResultHead onOneShelf(
      FlowContext flow, FileLists lists, JobSpec job, ResultHead old, Manifest whole) {
    Outcomes outcomes = new Outcomes(job.model());
    Manifest layers = new Manifests(whole).add(whole).build(null, new Histogram(outcomes));
    return new ResultHead(
        List.of(shelve(flow, lists, layers)),
        new Manifests(whole).build(whole.gone(), whole.histogram(outcomes)),
        old.round(),
        old.baseBytes());
  }

  private static ResultHead.Shelf shelve(FlowContext flow, FileLists lists, Manifest layers) {
    return ResultHead.Shelf.of(lists.add(layers.save(flow.sink()), layers), layers);
  }
}
