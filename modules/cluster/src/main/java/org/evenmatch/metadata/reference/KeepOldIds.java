package org.evenmatch.metadata.reference;

import java.util.List;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.Adoption;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.NamedReferences;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.StandingOrder;

/**
 * Ends an upload of another system's ids, and has a reference keep its files until the data set is
 * published or dropped. It replaces the earlier such tables, except one that an order waits to use.
 */
public record KeepOldIds(DatasetTable.Upload upload, List<FileRef> files, byte[] value)
    implements Command<Boolean> {
  public static Failure tooLate(String dataset) {
    return Failure.badInput(
        "%1$s has a publication, and only a first one can take over old ids; leave out --ids to go on with the published ones, or to lose them and start again, run `evenmatch drop publications %1$s`"
            .formatted(dataset));
  }

  /** Forgets a data set's tables if it has been published or dropped. */
  public static void forgetUnneeded(ClusterState state, String dataset) {
    List<String> tables = state.files().named().names(CatalogueNames.oldIds(dataset));
    if (!tables.isEmpty() && (!state.datasets().contains(dataset) || isPublished(state, dataset))) {
      swap(state, List.of(), tables);
    }
  }

  @Override
  public Boolean apply(ClusterState state) {
    String dataset = upload.dataset();
    String prefix = CatalogueNames.oldIds(dataset);
    NamedReferences named = state.files().named();
    if (named.contains(prefix + upload.id())) {
      return true;
    }
    state.datasets().requireOpen(upload);
    if (!state.datasets().contains(dataset)) {
      throw Failure.notFound("there is no data set named " + dataset);
    }
    if (isPublished(state, dataset)) {
      throw tooLate(dataset);
    }
    List<String> ordered =
        state.orders().find(dataset).map(StandingOrder::live).stream()
            .flatMap(List::stream)
            .map(StandingOrder.Rules::oldIds)
            .filter(Objects::nonNull)
            .map(prefix::concat)
            .toList();
    List<String> names = files.stream().map(FileRef::name).toList();
    Adoption.confirm(state, upload.id(), files);
    state.files().close(upload.id(), names);
    state.datasets().abandon(upload.id(), state.files());
    swap(
        state,
        List.of(new Reference(prefix + upload.id(), value, names, null)),
        named.names(prefix).stream().filter(name -> !ordered.contains(name)).toList());
    state.files().release(upload.id());
    return true;
  }

  private static boolean isPublished(ClusterState state, String dataset) {
    return !state.files().named().names(CatalogueNames.files(dataset)).isEmpty();
  }

  private static void swap(ClusterState state, List<Reference> puts, List<String> removals) {
    var _ =
        new SwapReferences("old ids", state.files().named().position(), puts, removals)
            .apply(state);
  }

  @Override
  public boolean grows() {
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
