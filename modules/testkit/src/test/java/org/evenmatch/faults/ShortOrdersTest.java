package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plants wrong answers among the steps of an order that takes over ids and halts. */
class ShortOrdersTest {
  private final History history = new History(new History.Setup(1, 0), Writer.nullWriter());

  @Test
  void acceptsRightAnswers() {
    add(ShortOrders.Step.FOLLOW_WITH_IDS, 0, "1\n");
    add(ShortOrders.Step.PUBLISHED, 0, table(0));
    add(ShortOrders.Step.HALTING_DELETION, 1, "the order is halted");
    add(ShortOrders.Step.REFUSED_DELETION, 2, "the order is halted");
    add(ShortOrders.Step.PUBLISHED, 0, table(1)).batch = 1;
    assertThat(ShortOrders.check(history)).isEmpty();
  }

  @Test
  void findsAnOldIdThatWasNotKept() {
    add(ShortOrders.Step.PUBLISHED, 0, table(0).replace(",old1\n", ",forwarded0\n"));
    assertNamed(ShortOrders.Step.PUBLISHED);
  }

  @Test
  void findsANewIdThatDidNotLast() {
    add(ShortOrders.Step.PUBLISHED, 0, table(0));
    add(ShortOrders.Step.PUBLISHED, 0, table(1).replace(",e1-", ",e2-")).batch = 1;
    assertNamed(ShortOrders.Step.PUBLISHED);
  }

  @Test
  void findsAPublicationOfAHaltedOrder() {
    add(ShortOrders.Step.PUBLISHED, 0, table(2)).batch = 1;
    assertNamed(ShortOrders.Step.PUBLISHED);
  }

  @Test
  void findsAnOrderThatDidNotHalt() {
    add(ShortOrders.Step.HALTING_DELETION, 0, "");
    assertNamed(ShortOrders.Step.HALTING_DELETION);
  }

  @Test
  void findsARefusalForAnotherReason() {
    add(ShortOrders.Step.REFUSED_DELETION, 2, "there is no such data set");
    assertNamed(ShortOrders.Step.REFUSED_DELETION);
  }

  @Test
  void findsAnEmptyAnswerWhereARefusalIsDue() {
    add(ShortOrders.Step.UNKNOWN_SOURCE, 0, "id,old_entity_id,new_entity_id\n");
    assertNamed(ShortOrders.Step.UNKNOWN_SOURCE);
  }

  @Test
  void findsAPublicationAfterADrop() {
    add(ShortOrders.Step.PUBLICATIONS, 0, "{\"publications\": []}");
    add(ShortOrders.Step.PUBLICATIONS, 0, "{\"publications\": [{\"publication\": 1}]}");
    assertNamed(ShortOrders.Step.PUBLICATIONS);
  }

  private void assertNamed(ShortOrders.Step step) {
    assertThat(ShortOrders.check(history))
        .singleElement()
        .asString()
        .startsWith("WRONG_ORDER: " + step + " ");
  }

  private static String table(int cuts) {
    return IntStream.range(cuts * ShortOrders.CUT, ShortOrders.RECORDS)
        .mapToObj(n -> "s:r%d,%s%d\n".formatted(n, n / 3 % 4 == 3 ? "e1-" : "old", n / 3))
        .collect(Collectors.joining("", "id,entity_id\n", ""));
  }

  private Op add(ShortOrders.Step step, int exit, String text) {
    Op op = Op.of(Op.Kind.ORDER_STEP, "");
    op.about = step.name();
    op.dataset = "books";
    op.exit = exit;
    op.answer = exit == 0 ? text : "";
    op.message = exit == 0 ? "" : text;
    return history.add(op);
  }
}
