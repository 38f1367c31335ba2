package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.evenmatch.metadata.member.SettleCredential;
import org.junit.jupiter.api.Test;

/** Which data sets a credential gets if its operator names none. */
class CredentialDatasetsTest extends DatasetsFixture {
  @Test
  void aNewLibraryGetsTheOnlyDataSetAndIsRefusedAmongSeveral() throws IOException {
    create("catalog", "old");
    add("new");
    create("staff", "office");
    add("old");

    assertThat(used("new")).containsExactly("catalog");
    assertThat(used("old")).containsExactly("catalog");
    assertThatThrownBy(() -> add("late")).hasMessageContaining("--dataset");
  }

  @Test
  void oneFromBeforeTheFirstDataSetIsSettledOnceAndForGood() throws IOException {
    List.of("early", "office", "unused").forEach(this::add);
    assertThat(used("early")).isNull();
    create("catalog", "old");
    assertThat(used("early")).containsExactly("catalog");
    create("staff", "office");
    assertThat(used("office")).containsExactly("staff");
    assertThat(used("unused")).isEmpty();

    datasets.drop("catalog", caller("drop"));
    assertThat(used("early")).containsExactly("catalog");
    assertThat(used("unused")).isEmpty();
  }

  private void create(String dataset, String source) throws IOException {
    ReadOptions options = ReadOptions.DEFAULT.withSource(source);
    datasets.load(dataset, caller(source), options, null, csv("id,v\n1,v\n"), null);
  }

  private void add(String source) {
    cluster.submit(new ChangeCredentials(source, source, source, false, List.of())).orThrow();
  }

  private List<String> used(String source) {
    return cluster.submit(new SettleCredential(source))[0].datasets();
  }
}
