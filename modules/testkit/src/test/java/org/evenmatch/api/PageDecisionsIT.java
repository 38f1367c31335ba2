package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Decisions on the page that meet a rival, a repeat or a newer publication. */
class PageDecisionsIT extends PageFixture {
  @Test
  void aDoubleClickMakesOneDecision() throws IOException {
    String dataset = publishTitles("clicks", "a,Emma\nb,Emma\n");
    open(dataset + "/compare?a=a&b=b");
    browser.find("[name=by]").sendKeys("Bo", Keys.TAB, "Seen on the shelf");

    browser.clickTwice("[value=apart]", "Saved.", "Seen on the shelf");

    assertThat(browser.find(".outcome").getText()).startsWith("Saved.");
    assertThat(cluster.run("overrides", dataset).ok()).contains("apart");
  }

  @Test
  void aDecisionReplacesNoneThatThePageHasNotShown() throws IOException {
    String dataset = publishTitles("rivals", "a,Emma\nb,Emma\n");
    open(dataset + "/compare?a=a&b=b");
    browser.await("Nobody has decided");
    cluster.run("override", dataset, "--apart", "a", "b", "--reason", "Two bindings").ok();

    decide("Keep together");

    browser.await("Not saved:", "Two bindings", "I have read it");
    assertThat(browser.takeErrors()).singleElement().asString().contains("400");
    browser.find("[value=together]").sendKeys(Keys.ENTER);
    browser.await("Not saved:");
    assertThat(browser.takeErrors()).singleElement().asString().contains("400");
    assertThat(cluster.run("overrides", dataset).ok()).contains("apart,a,b");
    browser.finishAtBothWidths("rival");

    browser.press("I have read it");
    browser.press("Keep together");
    browser.await("Saved.");
    browser.press("Forget the decision");
    browser.await("Forgotten.");
  }

  @Test
  void anEntityShowsTheDecisionsThatAreNotPublishedYet() throws IOException {
    String dataset = publishTitles("pending", "a,Emma\nb,Emma\nc,Emma\nd,Emma\ne,Dune\n");
    cluster.run("override", dataset, "--move", "a", "b", "--reason", "Same printing").ok();
    cluster.run("override", dataset, "--split", "a", "b", "--reason", "Two bindings").ok();
    cluster.run("override", dataset, "--apart", "a", "e", "--reason", "Another book").ok();

    openEntityOf(dataset, "c");

    browser.await("will be split", "Two bindings", "a, b apart from c, d", "Moved together");
    assertThat(browser.text()).doesNotContain("Another book");
    browser.finishAtBothWidths("pending-split");
  }

  @Test
  void aSplitIsRefusedUntilTheUserHasReadARivalSplit() throws IOException {
    String dataset = publishTitles("crossed", "a,Emma\nb,Emma\nc,Emma\nd,Emma\n");
    openEntityOf(dataset, "a");
    browser.find("[aria-label='Tick a']").sendKeys(Keys.SPACE);
    cluster.run("override", dataset, "--split", "a", "b", "--reason", "Two bindings").ok();

    decide("Split off the ticked records");

    browser.await("Not saved:", "a, b apart from c, d");
    assertThat(browser.takeErrors()).singleElement().asString().contains("400");
    assertThat(cluster.run("overrides", dataset).ok().lines()).hasSize(2);
    browser.press("I have read it");
    browser.press("Split off the ticked records");
    browser.await("Saved.", "a apart from b, c, d");
    browser.find("[aria-label='Tick d']").sendKeys(Keys.SPACE);
    decide("Split off the ticked records");
    browser.await("Saved.", "d apart from a, b, c");
  }

  @Test
  void aDecisionWhoseAnswerWasLostGetsThatAnswerWhenRepeated() throws IOException {
    String dataset = publishTitles("repeated", "a,Emma\nb,Emma\n");
    open(dataset + "/compare?a=a&b=b");
    browser.loseNextAnswerToAPost();
    decide("Keep apart");
    browser.await("safe to try again");
    publishTitles(dataset, "c,Dune\n");

    browser.press("Keep apart");

    browser.await("Saved.");
  }

  @Test
  void aSplitIsRefusedOnceTheEntityMayHaveOtherMembers() throws IOException {
    String dataset = publishTitles("stale", "a,Emma\nb,Emma\nc,Dune\n");
    openEntityOf(dataset, "b");
    browser.find("[aria-label='Tick b']").sendKeys(Keys.SPACE);
    publishTitles(dataset, "b,Dune\n");

    decide("Split off the ticked records");

    browser.await("Not saved:", "Look at them again");
    assertThat(browser.takeErrors()).singleElement().asString().contains("400");
  }

  @Test
  void theQueueTakesOneKeyForEachCaseAndStaysEmpty() throws IOException {
    String rows = "a,Emma\nb,Emma\nc,Emma\nd,Dune\ne,Dune\nf,Kim\ng,Kim\n";
    String dataset = publishTitles("queue", rows);
    open(dataset + "/review?list=matches");
    browser.find("[name=by]").sendKeys("Bo", Keys.ENTER);
    browser.await("3 to decide");
    browser.finishAtBothWidths("review");
    key("a", "2 to decide");
    key("u", "Taken back");
    assertThat(cluster.run("overrides", dataset).ok().lines()).hasSize(1);

    // The second press comes before the next case can be on the screen.
    browser.find("[aria-keyshortcuts=T]:enabled");
    browser.script(
        "for (const key of 'ta') document.activeElement.dispatchEvent(new KeyboardEvent('keydown', {key}))");
    browser.await("2 to decide");
    key("s", "1 to decide, 1 skipped");
    key("t", "The queue is empty");
    assertThat(cluster.run("overrides", dataset).ok().lines().skip(1))
        .hasSize(2)
        .allMatch(row -> row.startsWith("together,"));

    publishTitles(dataset, "h,Ulysses\n");
    open(dataset + "/review?list=matches");
    browser.await("1 to decide");
    browser.find("[aria-keyshortcuts=T]:enabled");
    publishTitles(dataset, rows.replace("\n", " II\n"));
    key("a", "these records have changed");
    assertThat(browser.takeErrors()).singleElement().asString().contains("400");
    browser.await(" II");
    key("t", "The queue is empty");
  }

  @Test
  void aCaseCanBeDecidedAgainAfterItsPublishedDecisionIsUndone() throws IOException {
    String dataset = publishTitles("undone", "a,Emma\nb,Emma\n");
    cluster.run("follow", "titles.yaml").ok();
    open(dataset + "/review?list=matches");
    browser.find("[name=by]").sendKeys("Bo", Keys.ENTER);
    key("a", "The queue is empty");
    cluster.await(
        "the decision's publication", status -> status.at("/following/0/publication").asInt() == 3);

    browser.type("u");
    browser.await("Taken back");
    key("t", "Kept together");

    assertThat(cluster.run("overrides", dataset).ok()).contains("together,a,b");
    cluster.run("follow", "--stop", dataset).ok();
  }

  private static void key(String key, String thenShown) {
    browser.find("[aria-keyshortcuts=T]:enabled");
    browser.type(key);
    browser.await(thenShown);
  }

  @Test
  void aComparisonDecidesNothingOnceItsRecordsMayDiffer() throws IOException {
    String dataset = publishTitles("edited", "a,Emma\nb,Emma\n");
    open(dataset + "/compare?a=a&b=b");
    browser.await("Nobody has decided");
    publishTitles(dataset, "b,Dune\n");
    decide("Keep together");
    browser.await("Not saved:", "Look at them again");
    assertThat(browser.takeErrors()).singleElement().asString().contains("400");
  }

  @Test
  void aSplitReplacesTheDecisionThatThePageShows() throws IOException {
    String dataset = publishTitles("joined", "a,Emma\nb,Emma\n");
    cluster.run("override", dataset, "--together", "a", "b", "--reason", "Same printing").ok();
    openEntityOf(dataset, "b");
    browser.await("Same printing");
    browser.find("[aria-label='Tick b']").sendKeys(Keys.SPACE);
    decide("Split off the ticked records");
    browser.await("Saved.");
    assertThat(cluster.run("overrides", dataset).ok()).contains("split").doesNotContain("together");
  }
}
