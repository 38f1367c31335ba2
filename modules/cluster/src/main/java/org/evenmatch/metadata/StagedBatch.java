package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.files.FileRef;
import org.evenmatch.record.LossyOriginals;
import org.jspecify.annotations.Nullable;

/**
 * A batch whose files are stored, with all that a node needs to confirm it.
 *
 * <p>No command reads {@code maxShrink}, {@code firstIds}, {@code unread}, {@code damage}, {@code
 * untitled} or {@code dump}. The log only keeps them, so that any node can apply the rules of
 * {@code service.load} to an overtaken batch.
 *
 * @param deletion whether it is a list of ids to delete
 * @param maxShrink the percentage of its source's records that a replacing batch may remove
 * @param digest of the content that the fingerprint covers, and proof against crafted files
 * @param unknownIds the first ids of a deletion that were not live when it was last counted
 * @param firstIds the start of an overtaken deletion's list, from which those are named again
 * @param unread what it knows of its rejects, if that matters
 * @param damage describes damage that keeps a replacing batch from removing records
 * @param untitled ids of MARC records without a title, which must replace none that has one; from
 *     format 7 on they are in {@code unread}
 * @param storedTitles the bits of the untitled records that a stored title made rejects, if any
 * @param prefixedIds whether records without a source may share a source's ids; null before format
 *     7
 * @param dump null unless it says anything
 * @param renamed the table that came with it, as it came
 * @param step what it does to the progress of its source
 */
@JsonIgnoreProperties({"openFile", "oaiEnds"}) // Format 5 stored these.
public record StagedBatch(
    DatasetTable.Upload upload,
    Batch batch,
    boolean deletion,
    double maxShrink,
    long rejected,
    BatchFingerprint fingerprint,
    @Nullable String digest,
    List<String> files,
    List<String> unknownIds,
    @Nullable List<String> firstIds,
    @Nullable FileRef unread,
    @JsonAlias("unidentified") @Nullable String damage,
    @Nullable List<String> untitled,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LossyOriginals lossyOriginals,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean prefixedIds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String storedTitles,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DumpFacts dump,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Renaming renamed,
    @JsonInclude(JsonInclude.Include.NON_NULL) ProgressTable.@Nullable Step step) {

  /**
   * What a dump's files and its caller say of it, besides its damage.
   *
   * @param unfinished describes why it looks unfinished, whatever it lacks
   * @param finished whether it proves that nothing is cut off
   * @param whole whether the caller states that
   */
  public record DumpFacts(
      @Nullable String unfinished, boolean finished, boolean whole, boolean allowsLostFields) {
    public static final DumpFacts NONE = new DumpFacts(null, false, false, false);
  }

  public DumpFacts dumpFacts() {
    return dump == null ? DumpFacts.NONE : dump;
  }

  public StagedBatch(
      DatasetTable.Upload upload,
      Batch batch,
      boolean deletion,
      double maxShrink,
      long rejected,
      long fingerprint,
      List<String> files) {
    this(
        upload,
        batch,
        deletion,
        maxShrink,
        rejected,
        BatchFingerprint.ofNumber(fingerprint),
        null,
        files,
        List.of(),
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public StagedBatch withFirstIds(@Nullable List<String> ids) {
    return new StagedBatch(
        upload,
        batch,
        deletion,
        maxShrink,
        rejected,
        fingerprint,
        digest,
        files,
        unknownIds,
        ids,
        unread,
        damage,
        untitled,
        lossyOriginals,
        prefixedIds,
        storedTitles,
        dump,
        renamed,
        step);
  }

  public StagedBatch with(Batch copy, List<String> unknown) {
    return new StagedBatch(
        upload,
        copy,
        deletion,
        maxShrink,
        rejected,
        fingerprint,
        digest,
        files,
        unknown,
        firstIds,
        unread,
        damage,
        untitled,
        lossyOriginals,
        prefixedIds,
        storedTitles,
        dump,
        renamed,
        step);
  }
}
