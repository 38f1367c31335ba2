package org.evenmatch.evaluate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.type.TypeReference;

class EvaluationTest {
  @TempDir private Path temp;

  /** Each match is two ids with a space between them. An id alone is one more record. */
  private Map<String, Object> evaluate(String labels, List<String> sources, String... matches)
      throws IOException {
    List<List<String>> rows = Stream.of(matches).map(row -> List.of(row.split("(?<!:) "))).toList();
    Map<String, String> records = new TreeMap<>();
    Stream.of("a", "b", "c", "d", "e", "f", "g", "h", "3").forEach(id -> records.put(id, id));
    for (String id : rows.stream().flatMap(List::stream).toList()) {
      records.remove(Labels.local(id));
      records.put(id, id);
    }
    JobOutput job =
        new ListedOutput(
            rows.stream()
                .filter(row -> row.size() == 2)
                .map(row -> new ListedOutput.Pair(row.get(0), row.get(1), 1))
                .toList(),
            records);
    Labels read = new Labels(Files.writeString(temp.resolve("labels.csv"), labels), sources);
    return Json.builder()
        .build()
        .convertValue(Evaluator.evaluate(job, read, 0, true, null), new TypeReference<>() {});
  }

  @Test
  void anyMatchOutsideAListOfTruePairsIsWrong() throws IOException {
    assertThat(
            evaluate(
                "\uFEFFl;r\r\nb;a\r\na;b\r\nc;d\r\n;\r\ne;f\r\ng;h\r\n",
                List.of(),
                "s:a t:b",
                "s:a t:x"))
        .contains(
            entry("precision", 0.5),
            entry("recall", 0.25),
            entry("f1", 1.0 / 3),
            entry("false_negatives", 3L));
  }

  @Test
  void labelledPairsJudgeOnlyThemselves() throws IOException {
    assertThat(
            evaluate(
                "id1,id2,note,label\na,b,,1\nc,d,,0\ne,f,,TRUE\ng,h,,no\n",
                List.of(),
                "a b",
                "c d",
                "a x"))
        .contains(
            entry("true_positives", 1L),
            entry("false_positives", 1L),
            entry("false_negatives", 1L),
            entry("unlabelled_matches", 1L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,entity_id/a,1/b,1/c,1/d,2",
        "master_id,id/a,a/a,b/a,c/d,d",
        "entity_id,book_id/a,a/a,b/a,c/d,d"
      })
  void entitiesStandForAllTheirPairs(String labels) throws IOException {
    assertThat(evaluate(labels.replace('/', '\n'), List.of(), "a b", "c d"))
        .contains(entry("precision", 0.5), entry("recall", 1.0 / 3));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "l, r/a, b/c, d",
        "l,r/a,b/  /c,d",
        "l,r,,/a,b,,/c,d,,",
        "label,l,r/1,a,b/1,c,d/0,a,c",
        "id, entity_id/a, 1/b,1/c, 2/d, 2",
        "entity_id,id/1,a/1,b/2,c/2,d",
        "id,entity_id,id/a,1,a/b,1,b/c,2,c/d,2,d",
        "id,cluster_id_1,cluster_id_2/a,1,1/b,1,2/c,2,2/d,2,1",
        "id,true_id/a,c/b,c/c,a/d,a",
        "ClusterId,rec_id/1,a/1,b/2,c/2,d",
        "cluster_id,book_id/1,a/1,b/2,c/2,d",
        "pair_id,id_l,id_r,label/e,a,b,1/f,c,d,1/g,a,c,0",
        "_id,ltable_id,rtable_id,label/e,a,b,1/f,c,d,1/g,a,c,0",
        "left_id,title,right_id,title2,match/a,e,b,e,1/c,f,d,f,1/a,g,c,g,0",
        "id,match_id,library_id_1,library_id_2,label/a,b,e,f,1/c,d,e,f,1/a,c,e,f,0",
        "idDBLP,idACM,annotator_id,label/a,b,e,1/c,d,e,1/a,c,e,0",
        "row,pair_id,id_l,id_r,label/e,e,a,b,1/f,f,c,d,1/g,g,a,c,0",
        "entity_id,candidate_id/a,b/c,d",
        "id_l,id_r,truth,score,sex,reviewer,same/a,b,1,0.97,F,1,yes/c,d,1,1.5,M,1,yes/a,c,0,0.2,F,1,no",
        "id,person/a,a/b,a/c,c/d,c",
        "entity_id,duplicate_id/a,b/a,d",
        "identity,alias/a,b/a,d",
        "id,true_match/a,b/c,d",
        "entity_id_l,entity_id_r/a,b/c,d"
      })
  void spacesAndTheOrderOfColumnsChangeNothing(String labels) throws IOException {
    assertThat(evaluate(labels.replace('/', '\n'), List.of(), "s:a s:b", "s:a s:c"))
        .contains(entry("precision", 0.5), entry("recall", 0.5));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pair_id,idDBLP,idACM,label/e,a,b,1",
        "pair_id,id_l,id_r/e,a,1",
        "left,right,town,verdict/a,b,York,1",
        "source_dataset_l,unique_id_l,unique_id_r,clerical_match_score/s,a,b,1",
        "source_dataset_l,unique_id_l,source_dataset_r,unique_id_r,verdict/s,a,t,b,0",
        "id_l,id_r,/a,b,1/c,d,0",
        "id_l,id_r,/a,b,same/c,d,no match",
        "id_l,id_r,reviewed,verdict/a,b,yes,same/c,d,yes,different",
        "id_l,id_r,sure,isMatch/a,b,no,1/c,d,yes,0",
        "id_l,id_r,reviewed,/a,b,yes,1/c,d,yes,0",
        "id_l,id_r,reviewed,isMatch/a,b,yes,1/c,d,yes,0",
        "source_l,unique_id_l,source_r,unique_id_r,score/0,a,1,b,1/0,c,1,d,0"
      })
  void aHeaderThatLeavesTheIdsOrTheLabelInDoubtIsRefused(String labels) {
    assertThatThrownBy(() -> evaluate(labels.replace('/', '\n'), List.of()))
        .hasMessageContaining("id_l,id_r,label");
  }

  @Test
  void labelsOfRecordsThatMatchedNothingAreMisses() throws IOException {
    assertThat(evaluate("l,r\nc,d\ne,f\n", List.of(), "a b")).containsEntry("false_negatives", 2L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "l,r/a,b/c,d/e,x/y,z",
        "l,r,label/a,b,1/c,d,1/e,x,1/y,z,1/x,f,0",
        "id,entity_id/a,1/b,1/c,2/d,2/e,3/x,3/y,4/z,4"
      })
  void truePairsWithAnAbsentRecordAreCountedApart(String table) throws IOException {
    Map<String, String> entities =
        Map.of("a", "a", "b", "a", "c", "c", "d", "d", "e", "e", "f", "f");
    JobOutput job = new ListedOutput(List.of(new ListedOutput.Pair("a", "b", 1)), entities);
    Labels labels =
        new Labels(Files.writeString(temp.resolve("l.csv"), table.replace('/', '\n')), List.of());
    List<WrongPair> errors = new ArrayList<>();

    Evaluation result = Evaluator.evaluate(job, labels, 0, true, errors::add);

    assertThat(result.absentPairs()).isEqualTo(2);
    assertThat(result.lostInBlocking()).isOne();
    assertThat(List.of(result.pairs(), result.entities().pairs(), result.best().pairs()))
        .containsOnly(Evaluation.Quality.of(1, 0, 2));
    assertThat(errors)
        .containsExactlyInAnyOrder(
            new WrongPair("c", "d", WrongPair.Cause.LOST_IN_BLOCKING, null),
            new WrongPair("e", "x", WrongPair.Cause.ABSENT_RECORD, null),
            new WrongPair("y", "z", WrongPair.Cause.ABSENT_RECORD, null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source_dataset_l,unique_id_l,source_dataset_r,unique_id_r,clerical_match_score/s,1,t,2,1.0/t,1,s,2,1/s,1,t,1,0.0",
        "Clerical_Match_Score;unique_id_r;unique_id_l;source_dataset_r;source_dataset_l/0,5;2;1;t;s/0.99;2;1;s;t/0.49;1;1;t;s",
        ",source_dataset_l,id_l,source_dataset_r,id_r,label,note/0,s,1,t,2,yes,/1,t,1,s,2,yes,x/2,s,1,t,1,no,",
        "match_weight,tax_id_l,tax_id_r,unique_id_l,unique_id_r,clerical_match_score/3,a,b,s:1,t:2,1/2,a,b,t:1,s:2,9.5E-01/1,a,b,s:1,t:1,0",
        "source_dataset_l,unique_id_l,source_dataset_r,unique_id_r/s,1,t,2/t,1,s,2",
        "cluster_id,source_dataset,unique_id,name/s-__-1,s,1,x/s-__-1,t,2,x/s-__-2,s,2,y/s-__-2,t,1,y",
        "source_dataset,unique_id,cluster_id/s,1,7/t,2,7/s,2,8/t,1,8"
      })
  void splinksLayoutIsReadByItsNames(String labels) throws IOException {
    assertThat(evaluate(labels.replace('/', '\n'), List.of(), "s:1 t:2", "s:1 t:1", "s:2"))
        .contains(entry("precision", 0.5), entry("recall", 0.5));
  }

  @Test
  void labelsThatNameTheirSourcesTakeNoOthers() {
    String labels = "source_dataset_l,unique_id_l,source_dataset_r,unique_id_r\ns,1,t,2\n";
    assertThatThrownBy(() -> evaluate(labels, List.of("s"), "s:1 t:2"))
        .hasMessageContaining("names its sources");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"l,r\na,NA\n", "id,entity_id\na,NA\nNA,NA\n", "id,entity_id\na,1\nNA,1\nb,NA\n"})
  void aRecordOrASingleEntityMayBeCalledNa(String labels) throws IOException {
    assertThat(evaluate(labels, List.of(), "NA a")).containsEntry("f1", 1.0);
  }

  @Test
  void anIdThatWasLoadedWithSpacesIsFound() throws IOException {
    assertThat(evaluate("l, r\na, b\n", List.of("s"), "s: a s: b")).containsEntry("f1", 1.0);
  }

  @Test
  void sourcesThatShareIdsMustBeNamed() throws IOException {
    String labels = "l,r\n1,2\n2,2\n";
    assertThatThrownBy(() -> evaluate(labels, List.of(), "s:1 t:2", "s:2 t:2"))
        .hasMessageContaining("--source");
    assertThat(evaluate(labels, List.of("s", "t"), "s:1 t:2", "s:2 t:2")).containsEntry("f1", 1.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "l,r,label/a,b,maybe | line 2: the label 'maybe'",
        "l,r,label/a,b,1/b,a,0 | line 3: an earlier line gives this pair the other label",
        "unique_id_l,unique_id_r,clerical_match_score/a,b,1.5 | line 2: the label '1.5'",
        "a,b,1/c,d,0 | put a header",
        "a,b/c,d | put a header",
        "Title,/l,r/a,b | line 1: the first row must be a header",
        "sep=,/id,entity_id/a,1/b,1 | line 1: the first row must be a header",
        "l,r,label/a,b | line 2: the row has 2 values but the header has 3",
        "l,r/x,y | 1 of the 1 ids in the column 'l' name no record of the job, such as x",
        "l,r/a,b/c,x/d,y | 2 of the 3 ids in the column 'r' name no record",
        "id,entity_id/a,1/x,1/y,1 | 2 of the 3 ids in the column 'id' name no record",
        "cluster_id,id_l,id_r/1,a,b/2,c,d | call the columns id_l,id_r,label",
        "cluster_id,id_x,id_y/1,a,b/2,c,d | call the columns id_l,id_r,label",
        "group,id1,id2,same/1,a,b,1/2,c,d,0 | call the columns id_l,id_r,label",
        "id,cluster_id/a,1/b,1/c,NA/d,NA | the column 'cluster_id' has NA for a missing value",
        "id,cluster_id/a,0/b,0/c,-1/d,-1 | the column 'cluster_id' has -1 for a missing value",
        "id,duplicate_of/a,b/c,d/e,NULL/f,NULL | the column 'duplicate_of' has NULL for a missing",
        "id,matched_entity_id/a,c/b,c | may hold entities or matching records",
        "id,match_group/a,c/b,c | may hold entities or matching records",
        "entity_id,book_id/c,a/c,b | may hold entities or matching records",
        "id,person/a,3/b,3 | may hold entities or matching records"
      })
  void badLabelsAreRefused(String labels, String message) {
    assertThatThrownBy(() -> evaluate(labels.replace('/', '\n'), List.of(), "a b"))
        .isInstanceOf(Failure.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"l,r\n1,2\n", "l,r\n1,2\ns:1,t:4\n"})
  void anIdThatMayNameTwoRecordsOrIsSpelledTwoWaysIsRefused(String labels) {
    assertThatThrownBy(
            () ->
                evaluate(
                    labels, List.of(), "s:1 t:2", "t:4", labels.contains("s:") ? "t:5" : "t:1"))
        .hasMessageContaining("the labels' id 1 may be");
  }

  @Test
  void aWholeIdIsInDoubtOnlyIfAMatchedRecordHasItAfterItsSource() throws IOException {
    assertThat(evaluate("l,r\n1,2\n", List.of(), "0:1", "1 2")).containsEntry("f1", 1.0);
    assertThatThrownBy(() -> evaluate("l,r\n1,2\n", List.of(), "s:1 2", "1"))
        .hasMessageContaining("the labels' id 1 may be 1 or s:1");
  }

  @Test
  void twoSourcesAreRefusedUnderAHeaderOfEntities() {
    assertThatThrownBy(
            () -> evaluate("customer_id,legal_entity_id\n1,2\n", List.of("x", "y"), "x:1 y:2"))
        .hasMessageContainingAll("'legal_entity_id'", "id_l,id_r");
  }
}
