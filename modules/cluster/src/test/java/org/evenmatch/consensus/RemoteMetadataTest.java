package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.CredentialTable;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.evenmatch.rpc.Operation;
import org.junit.jupiter.api.Test;

/** The first try of each call meets a leader that is lost. */
class RemoteMetadataTest {
  private final LockedState state = new LockedState();
  private final Metadata metadata = new RemoteMetadata(this::call);

  @Test
  void aRepeatSendsTheCommandThatWasMadeForIt() {
    assertThat(metadata.submit(add("first"), () -> add("second")).count()).isOne();

    List<CredentialTable.Entry> added = state.read(now -> now.credentials().find(null, null));
    assertThat(added).map(CredentialTable.Entry::source).containsExactly("second");
  }

  @Test
  void ifItCannotBeMadeTheOutcomeIsUnknown() {
    assertThatThrownBy(
            () ->
                metadata.submit(
                    add("first"),
                    () -> {
                      throw new Failure(Failure.Kind.DISK_FULL, "no room for a copy");
                    }))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
  }

  private static ChangeCredentials add(String source) {
    return new ChangeCredentials("key", source, "certificate", false);
  }

  @SuppressWarnings("unchecked") // Only commands are sent.
  private <Q, A> A call(Operation<Q, A> operation, Supplier<Q> request) {
    assertThat(operation).isSameAs(RemoteMetadata.SUBMIT);
    var _ = request.get();
    byte[] command = ((RemoteMetadata.Submission) request.get()).command();
    return (A) state.apply(LockedState.entry(List.of(command)), true).getFirst();
  }
}
