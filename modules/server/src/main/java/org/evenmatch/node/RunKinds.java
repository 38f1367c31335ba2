package org.evenmatch.node;

import java.util.HashMap;
import java.util.Map;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.files.FileSource;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Entities;
import org.evenmatch.service.Jobs;
import org.evenmatch.service.RecordExports;
import org.evenmatch.service.catalogue.Archiver;
import org.evenmatch.service.catalogue.EditionFolds;
import org.evenmatch.service.catalogue.EditionPreparer;
import org.evenmatch.service.catalogue.HeldPublications;
import org.evenmatch.service.catalogue.MergedExports;
import org.evenmatch.service.catalogue.Reverts;
import org.evenmatch.service.catalogue.Surveys;
import org.evenmatch.service.catalogue.Takeovers;
import org.evenmatch.service.catalogue.legacy.OlderEditions;
import org.evenmatch.service.load.Compactor;

/** The kinds of run that a node can drive. */
final class RunKinds {
  private RunKinds() {}

  static Map<String, FlowFactory> flows(
      Metadata metadata, FileSource files, CommittedJobs committed) {
    Map<String, FlowFactory> flows = new HashMap<>();
    flows.put(Jobs.MATCH, (run, pinned) -> Jobs.matchFlow(metadata, run, pinned));
    flows.put(OwnJobs.FOLD, Jobs::foldFlow);
    flows.put(OwnJobs.LAYERS, EditionFolds::flow);
    flows.put(Takeovers.KIND, (run, _) -> Takeovers.flow(run));
    flows.put(Jobs.PREVIEW, (run, pinned) -> Jobs.previewFlow(run, pinned.get()));
    flows.put(Jobs.TRAINING, (run, pinned) -> Jobs.trainingFlow(run, pinned.get()));
    flows.put(Entities.KIND, (run, pinned) -> Entities.flow(committed, run, pinned));
    flows.put(RecordExports.KIND, (run, pinned) -> RecordExports.flow(run, pinned.get()));
    flows.put(RecordExports.MERGED, (run, pinned) -> MergedExports.flow(run, pinned.get()));
    flows.put(EditionPreparer.KIND, (run, pinned) -> EditionPreparer.flow(files, run, pinned));
    flows.put(Archiver.KIND, Archiver::flow);
    flows.put(RecordExports.REWIND, (run, _) -> HeldPublications.flow(run));
    flows.put(RecordExports.SURVEY, (run, pinned) -> Surveys.flow(run, pinned.get()));
    flows.put(Reverts.KIND, (run, _) -> Reverts.flow(metadata, run));
    flows.put(OlderEditions.KIND, (run, _) -> OlderEditions.flow(run));
    flows.put(Compaction.KIND, (run, _) -> Compactor.flow(run));
    return flows;
  }
}
