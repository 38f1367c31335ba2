package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evenmatch.base.Wire;
import org.evenmatch.metadata.batch.UnlessOvertaken;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.junit.jupiter.api.Test;

class CredentialTableTest {
  private final ClusterState state = ClusterState.empty();

  private UnlessOvertaken.Answer at(long position, ChangeCredentials change) {
    return new UnlessOvertaken(
            ChangeCredentials.SCOPE, change.source(), position, new UnlessKeyUsed<>(change))
        .apply(state);
  }

  @Test
  void repeatsChangeNothing() {
    ChangeCredentials add = new ChangeCredentials("add", "lib", "aa", false);
    ChangeCredentials revoke = new ChangeCredentials("revoke", "lib", null, true);
    at(0, add);
    at(1, revoke);
    at(2, new ChangeCredentials("renew", "lib", "bb", false));
    at(3, revoke);
    at(3, add);
    assertThat(state.credentials().find(null, null))
        .containsExactly(new CredentialTable.Entry("lib", "bb", null));
    assertThatThrownBy(() -> at(3, new ChangeCredentials("add", "lib", "cc", false)))
        .hasMessageContaining("another change");
  }

  @Test
  void lateRegistrationCannotFollowARevocationThatFoundNothing() {
    at(0, new ChangeCredentials("revoke", "lib", null, true));
    assertThat(at(0, new ChangeCredentials("late", "lib", "aa", false)).encoded()).isNull();
    at(0, new ChangeCredentials("other", "other", "bb", false));
    assertThat(state.credentials().find(null, null))
        .containsExactly(new CredentialTable.Entry("other", "bb", null));
  }

  @Test
  void fullTableSurvivesASnapshotAndRefusesMore() {
    for (int i = 0; i < CredentialTable.LIMIT; i++) {
      state.credentials().add("library-" + i, "%064x".formatted(i));
    }
    byte[] snapshot = Wire.encode(state);
    assertThat(snapshot.length).isLessThan(2_000_000);
    CredentialTable table = Wire.decode(snapshot, ClusterState.class).credentials();
    String first = "0".repeat(64);
    assertThat(table.add("library-0", first)).isZero();
    assertThatThrownBy(() -> table.add("new", "aa")).hasMessageContaining("at most 20000");
    assertThatThrownBy(() -> table.add("new", first)).hasMessageContaining("library-0");
    assertThatThrownBy(() -> table.revoke("library-1", first)).hasMessageContaining("has no");
    assertThat(table.revoke("library-0", first)).isOne();
    assertThat(table.add("new", "aa")).isOne();
  }
}
