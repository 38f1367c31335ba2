package org.evenmatch.metadata.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.NamedReferences;
import org.evenmatch.metadata.Reference;
import org.jspecify.annotations.Nullable;

/**
 * Sets and removes references, all or none, unless one of them has changed since the caller looked.
 * Callers go through {@code FileStore.swap}, which first has the holders confirm their copies.
 *
 * <p>The answer is true if the references now are as this swap left them, so a repeat changes
 * nothing and gets the same answer. After false, the caller lists the references and decides anew.
 * The swap may then have taken effect and been overwritten. The removal of any other reference also
 * refuses a swap that would create one.
 *
 * @param key unique to this swap
 * @param seen the position of the {@link ListReferences} answer on which the swap builds
 * @param time at which it claims to take effect, if it does; see {@link SealTime}
 */
public record SwapReferences(
    String key, long seen, List<Reference> puts, List<String> removals, @Nullable Long time)
    implements Command<Boolean> {
  public SwapReferences(String key, long seen, List<Reference> puts, List<String> removals) {
    this(key, seen, puts, removals, null);
  }

  @Override
  public Boolean apply(ClusterState state) {
    FileTable files = state.files();
    NamedReferences named = files.named();
    List<String> names =
        Stream.concat(puts.stream().map(Reference::name), removals.stream()).toList();
    if (Set.copyOf(names).size() < names.size()) {
      throw new Failure(Failure.Kind.INTERNAL, "a swap names a reference twice: " + names);
    }
    if (puts.stream().allMatch(put -> named.wasSetBy(put.name(), key))
        && removals.stream().noneMatch(named::contains)) {
      return true;
    }
    if (seen > named.position()
        || (time != null && time < named.sealed())
        || names.stream().anyMatch(name -> named.changedAfter(name, seen))) {
      return false;
    }
    Map<String, List<String>> kept = new HashMap<>();
    Map<String, DatasetTable.Pin> pins = new HashMap<>();
    removals.forEach(name -> kept.put(Reference.pin(name), List.of()));
    for (Reference put : puts) {
      String id = Reference.pin(put.name());
      put.files().forEach(file -> checkKeepable(files, id, file));
      kept.put(id, put.files());
      if (put.snapshotOf() != null) {
        pins.put(id, state.datasets().requirePin(put.snapshotOf()));
      }
    }
    files.replaceReferences(kept);
    kept.keySet().forEach(state.datasets()::unpin);
    pins.forEach(state.datasets()::pin);
    named.swap(key, puts, removals);
    return true;
  }

  /**
   * A file that the reference keeps already may be short of copies, or no swap could drop others.
   */
  private static void checkKeepable(FileTable files, String id, String name) {
    String owner = FileNames.owner(name);
    if (!files.isClosed(owner)) {
      throw Failure.notNow(owner + " has not ended, so its files cannot be kept yet");
    }
    FileRef file =
        files
            .find(name)
            .orElseThrow(
                () -> Failure.notFound("file " + name + " is gone: its job or data was dropped"));
    if (!files.keeps(id, name)) {
      var _ = files.locations().admit(file);
    }
  }

  @Override
  public boolean grows() {
    return !puts.isEmpty();
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
