package org.evenmatch.metadata.reference;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.NamedReferences;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.Reference;

/** The references whose names start with a prefix, in order of name, all at one moment. */
public record ListReferences(String prefix, boolean withFiles)
    implements Query<ListReferences.Answer> {
  /**
   * The references, each as a swap could put it again under any name. Unless {@code withFiles},
   * their lists of files are empty.
   *
   * @param position what a {@link SwapReferences} that builds on this answer has seen
   * @param sealed the earliest time that it may state
   * @param restored whether any of them is still as a backup had it
   */
  public record Answer(long position, long sealed, List<Reference> references, boolean restored) {}

  @Override
  public Answer read(ClusterState state) {
    NamedReferences named = state.files().named();
    List<String> names = named.names(prefix);
    return new Answer(
        named.position(),
        named.sealed(),
        names.stream().map(name -> describe(state, name)).toList(),
        names.stream().anyMatch(named::isRestored));
  }

  private Reference describe(ClusterState state, String name) {
    String pin = Reference.pin(name);
    return new Reference(
        name,
        state.files().named().value(name).clone(),
        withFiles ? state.files().referredToBy(pin) : List.of(),
        state.datasets().pinOf(pin).isPresent() ? pin : null);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
