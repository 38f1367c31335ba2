package org.evenmatch.service.load;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.publish.OldIds;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Ids;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.reference.CatalogueNames;
import org.evenmatch.metadata.reference.KeepOldIds;
import org.evenmatch.metadata.reference.ListReferences;

/** Stores the tables of old ids that first publications take over. */
public final class OldIdUploads {
  /** {@code ids} names the table to {@code publish} and {@code follow}. */
  public record Receipt(String ids, long rows) {}

  private final Metadata metadata;
  private final UploadRunner uploads;
  private final Datasets.Storage storage;

  OldIdUploads(Metadata metadata, UploadRunner uploads, Datasets.Storage storage) {
    this.metadata = metadata;
    this.uploads = uploads;
    this.storage = storage;
  }

  /** Throws BAD_INPUT unless a table of this name is stored. */
  public static OldIds find(Metadata metadata, String dataset, String name) {
    String reference = CatalogueNames.oldIds(dataset) + name;
    return metadata.query(new ListReferences(reference, false)).references().stream()
        .filter(each -> each.name().equals(reference))
        .map(each -> Wire.decode(each.value(), OldIds.class))
        .findAny()
        .orElseThrow(
            () ->
                Failure.badInput(
                    "%s has no table of old ids named '%s': another has replaced it, or the data set has been published or dropped since"
                        .formatted(dataset, NameRules.shorten(name, 100))));
  }

  /** Stores a table in the place of any earlier one. */
  public Receipt store(String dataset, Datasets.File file) throws IOException {
    NameRules.checkBatch(dataset, null);
    return uploads.run(
        dataset,
        null,
        "old ids " + Ids.next(),
        false,
        (upload, _) -> {
          OldIds read = OldIds.read(file.name(), file.bytes(), storage.sink(upload.id()));
          Supplier<Command<Boolean>> keep =
              () -> {
                List<FileRef> files = storage.restore().apply(read.files());
                return new KeepOldIds(upload, files, Wire.compress(new OldIds(files, read.rows())));
              };
          metadata.submit(keep.get(), keep);
          return new Receipt(upload.id(), read.rows());
        });
  }
}
