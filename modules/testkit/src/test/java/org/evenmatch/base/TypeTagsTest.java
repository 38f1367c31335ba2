package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.evenmatch.ProductClasses;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.junit.jupiter.api.Test;

class TypeTagsTest {
  record Untagged(int value) implements Command<Integer> {
    @Override
    public Integer apply(ClusterState state) {
      return value;
    }

    @Override
    public Class<Integer> answerType() {
      return Integer.class;
    }
  }

  @Test
  void everyImplementationHasOneTagAndEveryTagAClass() throws ClassNotFoundException {
    JavaClasses product = ProductClasses.ALL;
    List<JavaClass> tagged = product.stream().filter(c -> c.isAnnotatedWith(Tagged.class)).toList();
    assertThat(tagged).hasSizeGreaterThanOrEqualTo(4);
    for (JavaClass base : tagged) {
      Collection<String> listed = TypeTags.classes(base.reflect()).values();
      assertThat(listed)
          .doesNotHaveDuplicates()
          .containsAll(
              base.getAllSubclasses().stream()
                  .filter(c -> !c.isInterface())
                  .map(JavaClass::getName)
                  .toList());
      for (String name : listed) {
        assertThat(Class.forName(name)).isAssignableTo(base.reflect());
      }
    }
  }

  @Test
  void aTypeWithoutATagCannotBeEncoded() {
    assertThatThrownBy(() -> Wire.encode(new Untagged(1))).hasMessageContaining("has no tag");
  }

  @Test
  void aClassNameIsNoTag() {
    byte[] named = Wire.encode(Map.of("@c", Untagged.class.getName()));
    assertThatThrownBy(() -> Wire.decode(named, Command.class)).hasMessageContaining("is not in");
  }
}
