package org.evenmatch.catalogue.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.evenmatch.format.whole.WholeRecord;
import org.evenmatch.format.whole.WholeRecords;
import org.junit.jupiter.api.Test;

class PublicFieldsTest {
  @Test
  void onlyWhatIsNotMarkedPrivateOrLocalStays() {
    WholeRecord record =
        WholeRecords.of(
            "090   $aQA76",
            "490 0 $aTexts$v103",
            "880 0 $6490-00$aТексты",
            "541 0 $aDonor",
            "542 0 $aOwner",
            "561   $aUnmarked",
            "583 1 $aBound$xCostly",
            "590   $aLocal",
            "650  0$aCats$xHistory",
            "852   $bMain$xSafe$zAsk$9p12.00",
            "853 20$81$wq$x07$9local",
            "876   $p123$c12.00$eDonor",
            "880 0 $6541-00$aДаритель",
            "880   $6852-00$xСейф$bЗал",
            "880 0 $6541$aДаритель",
            "887   $aLent to Ann$2field 952",
            "891 41$9863$xLost",
            "952   $g12.00",
            "Z30   $p12.00");
    assertThat(WholeRecords.lines(PublicFields.of(record)))
        .containsExactly(
            "090   $aQA76",
            "490 0 $aTexts$v103",
            "880 0 $6490-00$aТексты",
            "583 1 $aBound",
            "650  0$aCats$xHistory",
            "852   $bMain$zAsk",
            "853 20$81$wq$x07",
            "876   $p123",
            "880   $6852-00$bЗал");
  }
}
