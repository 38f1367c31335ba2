package org.evenmatch.catalogue.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.format.whole.WholeRecord;
import org.evenmatch.format.whole.WholeRecords;
import org.junit.jupiter.api.Test;

class MergedMarcTest {
  @Test
  void theBaseDescribesAndEveryMemberGivesItsNumbersAndHoldings() {
    assertThat(
            withHolders(
                member(
                    "a",
                    "001 1",
                    "003 X",
                    "005 2020",
                    "008 base",
                    "020   $a0306406152 (pbk.)",
                    "245 10$aBase",
                    "650  0$aCats",
                    "500   $aNote",
                    "852   $bMain",
                    "866   $av.1"),
                member(
                    "b",
                    "001 1",
                    "005 2024",
                    "008 other",
                    "020   $a978-0-306-40615-7$qpaper",
                    "022   $a1234-5679",
                    "245 10$aOther",
                    "650  0$aDogs",
                    "852   $bMain",
                    "852   $bMain",
                    "856 40$uhttps://example.org/1")))
        .containsExactly(
            "001 e7",
            "003 books",
            "008 base",
            "020   $a0306406152 (pbk.)",
            "020   $a978-0-306-40615-7$qpaper",
            "022   $a1234-5679",
            "035   $a(a)1",
            "035   $a(X)1",
            "035   $a(b)1",
            "245 10$aBase",
            "650  0$aCats",
            "500   $aNote",
            "924   $a1$ba$2books",
            "852   $bMain$5a",
            "866   $av.1$5a",
            "924   $a1$bb$2books",
            "852   $bMain$5b",
            "852   $bMain$5b",
            "856 40$uhttps://example.org/1$5b");
  }

  @Test
  void anOclcNumberIsWrittenOnceAndARetiredOneNeverAsCurrent() {
    MarcMember inControlField =
        new MarcMember("b:x", "b", WholeRecords.of("001 ocm01234567"), List.of("ocm01234567"));
    assertThat(
            merge(
                member(
                    "a",
                    "035   $a(OCoLC)1234567",
                    "035 9 $aocm01234567",
                    "035   $a(OCoLC)ocm00000055",
                    "035   $a(OCoLC)66"),
                inControlField,
                member("c", "019   $a55", "035   $a(Vendor)9$z(OCoLC)066")))
        .filteredOn(line -> line.startsWith("035"))
        .containsExactly(
            "035   $a(a)1",
            "035   $a(OCoLC)1234567",
            "035   $a(b)x",
            "035   $a(c)1",
            "035   $a(Vendor)9",
            "035   $z(OCoLC)55",
            "035   $z(OCoLC)66");
  }

  @Test
  void oneLccnThatIsNotRetiredStaysInIts010() {
    assertThat(
            merge(
                member("a", "010   $a   85000001"),
                member("b", "010   $a   85000002$z85-1"),
                member("c", "010   $a85-3")))
        .filteredOn(line -> line.contains("85"))
        .containsExactly("010   $a   85000002$z85-1", "035   $a(DLC)85000003");
  }

  @Test
  void fieldsInAnotherScriptStayWithTheirOwnPartner() {
    assertThat(
            merge(
                member("a", "028 01$aX1", "245 10$6880-01$aSefer", "880 10$6245-01/(2/r$aספר"),
                member(
                    "b",
                    "028 01$6880-03$aX1",
                    "245 10$6880-02$aOther",
                    "852   $6880-01$aSifriyah",
                    "880   $6\u200F852-01/(2/r\u200E$aספריה",
                    "880 10$6245-02/(2/r$aאחר",
                    "880 01$6028-03$aא1",
                    "880   $6590-00/(2/r$aהערה",
                    "880   $6500-00$aאחר")))
        .filteredOn(line -> line.contains("$6"))
        .containsExactly(
            "245 10$6880-01$aSefer",
            "880 10$6245-01/(2/r$aספר",
            "852   $6880-02$aSifriyah$5b",
            "880   $6852-02/(2/r$aספריה$5b",
            "880   $6590-00/(2/r$aהערה$5b");
  }

  @Test
  void occurrencesGoOnBeyond99() {
    MarcMember[] members =
        IntStream.rangeClosed(1, 120)
            .mapToObj(i -> member("s" + i, "852   $6880-01$aA", "880   $6852-01$aБ"))
            .toArray(MarcMember[]::new);
    assertThat(merge(members)).endsWith("852   $6880-120$aA$5s120", "880   $6852-120$aБ$5s120");
  }

  @Test
  void eachEnumerationStaysWithItsOwnCaption() {
    String[] fields = {"853 20$81$av.", "863 40$81.2$a5", "866  0$80$av.1-4", "952   $62_0$81"};
    assertThat(merge(member("a", fields), member("b", fields)))
        .endsWith(
            "853 20$81$av.$5a",
            "863 40$81.2$a5$5a",
            "866  0$80$av.1-4$5a",
            "952   $62_0$81$5a",
            "853 20$82$av.$5b",
            "863 40$82.2$a5$5b",
            "866  0$80$av.1-4$5b",
            "952   $62_0$81$5b");
  }

  @Test
  void aBaseThatRepeatsItsMainEntryOrTitleGivesAddedEntries() {
    assertThat(
            merge(
                member(
                    "a",
                    "001 1",
                    "001 2",
                    "008 x",
                    "008 y",
                    "100 1 $aA",
                    "110 2 $aB",
                    "245 10$aC",
                    "245 10$6880-01$aD",
                    "880 10$6245-01$aД")))
        .containsExactly(
            "001 e7",
            "003 books",
            "008 x",
            "035   $a(a)1",
            "100 1 $aA",
            "710 2 $aB",
            "245 10$aC",
            "246 3 $6880-01$aD",
            "880 3 $6246-01$aД");
  }

  @Test
  void anIdCannotStartASubfield() {
    MarcMember member = new MarcMember("x\u001Fzy", null, WholeRecords.of("852   $aA"), List.of());
    assertThat(merge(member)).endsWith("035   $ax&#x001F;zy", "852   $aA$5x&#x001F;zy");
  }

  @Test
  void holdingsDoNotMakeARecordFuller() {
    long untitled = member("a", "500   $aA", "500   $aB", "500   $aC").fullness();
    long held = member("a", "245 10$aA", "852   $aA", "852   $aB", "949   $aC").fullness();
    long described = member("a", "245 10$aA", "650  0$aB").fullness();
    assertThat(held).isStrictlyBetween(untitled, described);
  }

  @Test
  void aDeletionNamesItsSuccessor() {
    WholeRecord deletion =
        MergedMarc.deletion("books", "e3", Instant.ofEpochMilli(1_706_702_400_250L), "e7");
    assertThat(deletion.leader().charAt(5)).isEqualTo('d');
    assertThat(WholeRecords.lines(deletion))
        .containsExactly(
            "001 e3", "003 books", "005 20240131120000.2", "787 08$iReplaced by:$w(books)e7");
  }

  @Test
  void otherNumbersOfSystemsAreKeptOnce() {
    assertThat(
            merge(
                member("a", "010   $bms 1", "019   $aLocal", "035   $9Old1"),
                member("b", "010   $a85-1$bms 2$bms 1", "035   $a(X)5$9Old1$9Old2")))
        .endsWith(
            "010   $a85-1$bms 1$bms 2",
            "019   $aLocal",
            "035   $a(a)1",
            "035   $a(b)1",
            "035   $a(X)5$9Old1$9Old2",
            "035   $9Old1");
  }

  @Test
  void aSystemNumberStaysWithWhatQualifiesIt() {
    assertThat(
            merge(
                member("a", "035   $a123$bLIBA", "035   $a(X)5$9one", "019   $a77$bnote"),
                member("b", "035   $a123$bLIBB", "035   $a(X)5$9two$9one", "035   $a123$bLIBA"),
                member("c", "035   $z123$bLIBC", "035   $z(X)5")))
        .filteredOn(line -> !line.matches("00.*|.*\\(.\\)1"))
        .containsExactly(
            "019   $a77$bnote",
            "035   $z(X)5$9one$9two",
            "035   $a123$bLIBA",
            "035   $a123$bLIBB",
            "035   $z123$bLIBC");
  }

  @Test
  void severalQualifiedNumbersStayInTheirField() {
    assertThat(
            merge(
                member("a", "035   $z(A)3$9one$z(B)2$9two", "035   $9x$a(C)3$9y$a(D)4"),
                member("b", "035   $a(B)2", "035   $z(D)4")))
        .filteredOn(line -> !line.matches("00.*|.*\\(.\\)1"))
        .containsExactly("035   $z(A)3$9one$z(B)2$9two", "035   $9x$a(C)3$9y$z(D)4");
  }

  @Test
  void aFieldThatWouldRepeatANumberIsKeptInAn886() {
    assertThat(merge(member("a", "035   $a(X)5$z(X)6$9one"), member("b", "035   $a(X)5$9two")))
        .filteredOn(line -> line.contains("(X)"))
        .containsExactly("035   $a(X)5$9two", "035   $z(X)6", "886 2 $a035$b  $a(X)5$z(X)6$9one");
    assertThat(
            merge(member("a", "035   $a(X)5$z(X)6$9one"), member("b", "035   $a(X)5$z(X)7$9two")))
        .filteredOn(line -> line.contains("(X)"))
        .containsExactly(
            "035   $z(X)7", "035   $a(X)5$z(X)6$9one", "886 2 $a035$b  $a(X)5$z(X)7$9two");
  }

  @Test
  void numbersThatStayInTheirFieldNameTheirSourceAndAreSpelledAlike() {
    assertThat(
            merge(
                member("a", "035   $aocm00000123$zocm00000456$9ExL"),
                member("b", "035   $a(OCoLC)123"),
                member("c", "035   $a(OCoLC)00123$z(OCoLC)456$9ExL")))
        .filteredOn(line -> !line.matches("00.*|.*\\(.\\)1"))
        .containsExactly("035   $a(OCoLC)123$z(OCoLC)456$9ExL");
  }

  @Test
  void aSubfieldWithMoreThanOneNumberIsKeptAsItIs() {
    assertThat(
            merge(
                member(
                    "a",
                    "019   $a123-456$a55$a2 Bde",
                    "035   $a(OCoLC)123 (OCoLC)456",
                    "035   $a(DLC)85000001; 85000002",
                    "035   $a(DLC)   85000003 //r852")))
        .filteredOn(line -> !line.matches("00.*|.*\\(.\\)1"))
        .containsExactly(
            "019   $a123-456",
            "019   $a2 Bde",
            "035   $a(OCoLC)123 (OCoLC)456",
            "035   $a(DLC)85000001; 85000002",
            "035   $a(DLC)85000003",
            "035   $z(OCoLC)55");
  }

  @Test
  void aStandardNumberIsWrittenOnceWithAllThatBelongsToIt() {
    assertThat(
            merge(
                member("a", "020   $a0306406152", "022   $a0378-5955", "028 01$aSXL 1$bDecca"),
                member("b", "020   $a0306406152$z", "022 0 $a03785955$21", "028 00$asxl1"),
                member("c", "022   $a0378-5955 (print)$l0378-5955", "028 01$aSXL 1$bLondon"),
                member("d", "020   $z12$qpbk.", "020   $a0-306-40615-2$z12$z13"),
                member(
                    "e", "016 7 $a5$2DE-101", "016 7 $a5$2DE-600", "088   $a1-23", "088   $a12-3")))
        .filteredOn(line -> !line.startsWith("00") && !line.startsWith("035"))
        .containsExactly(
            "016 7 $a5$2DE-101",
            "016 7 $a5$2DE-600",
            "020   $a0306406152$z13",
            "020   $z12$qpbk.",
            "022   $a0378-5955$l0378-5955",
            "028 01$aSXL 1$bDecca",
            "028 01$aSXL 1$bLondon",
            "088   $a1-23",
            "088   $a12-3");
  }

  @Test
  void aNumberKeepsItsOwnQualifiersAndScheme() {
    assertThat(
            merge(
                member("a", "010   $a85-1", "020   $z12$qebook", "022   $a11$l11", "028 00$a1"),
                member("b", "020   $z12$a13$qpaper", "022   $a22$l11", "028 00$a1$bDecca"),
                member("c", "028 00$a1$bPhilips", "035   $a(DLC)   85000001")))
        .filteredOn(line -> !line.matches("00.*|.*\\(.\\)1"))
        .containsExactly(
            "010   $a85-1",
            "020   $z12$qebook",
            "020   $a13$qpaper",
            "022   $a11$l11",
            "022   $a22$l11",
            "028 00$a1$bDecca",
            "028 00$a1$bPhilips");
  }

  @Test
  void aLongLinkNumberStaysOnlyWhileNoOtherMemberHasIt() {
    String[] fields = {"853 20$81001$av.", "863 40$81001.1$a5", "852   $822123456789012345"};
    assertThat(merge(member("a", fields), member("b", fields)))
        .endsWith(
            "853 20$81001$av.$5a",
            "863 40$81001.1$a5$5a",
            "852   $822123456789012345$5a",
            "853 20$81$av.$5b",
            "863 40$81.1$a5$5b",
            "852   $82$5b");
  }

  @Test
  void itemsUnderTagsOfLettersAreKeptOfEveryMember() {
    String[] fields = {"FMT BK", "Z30 -1$mBOOK"};
    assertThat(merge(member("a", fields), member("b", fields)))
        .endsWith("035   $a(b)1", "FMT BK", "Z30 -1$mBOOK$5a", "Z30 -1$mBOOK$5b");
  }

  @Test
  void theLeaderIsValid() {
    WholeRecord odd = new WholeRecord("00123Qam#a2200045#i#4500", List.of());
    MergedMarc merged =
        new MergedMarc(
            "books", new MarcMember("1", null, odd, List.of()), MarcFormat.MARC, Assertions::fail);
    assertThat(merged.record("e7", null).leader()).isEqualTo("00000nam a2200000 i 4500");
  }

  @Test
  void aHoldingThatItsSourceMakesTooLongIsRepeated() {
    String volumes = "v.1, ".repeat(1998);
    assertThat(merge(member("a", "866  0$a" + volumes + "v.99")))
        .endsWith("866  0$a" + volumes + "$5a", "866  0$av.99$5a");
  }

  @Test
  void aFieldOnACopyIsKeptOnceWithItsOwnInstitutionAndItsOtherScript() {
    assertThat(
            merge(
                member("a", "500   $aSigned$5DLC", "650  0$aCats"),
                member(
                    "b",
                    "361 1 $aFinch",
                    "500   $aSigned$5DLC",
                    "500   $aGeneral",
                    "700 1 $6880-01$aFinch$5OClW",
                    "880 1 $6700-01$aФинч")))
        .endsWith(
            "500   $aSigned$5DLC",
            "650  0$aCats",
            "700 1 $6880-01$aFinch$5OClW",
            "880 1 $6700-01$aФинч",
            "361 1 $aFinch$5b");
  }

  @Test
  void aLinkIsSpelledLikeThe035ThatItNamesAndComesOnce() {
    assertThat(
            merge(
                member("a", "773 0 $w4711", "776 08$tOnline$w(OCoLC)ocm00000012", "830  0$aSet"),
                member("b", "773 0 $w4711", "776 1 $w(OCoLC)12", "830  0$aSet$w(DLC)  85000001")))
        .endsWith(
            "773 0 $w(a)4711",
            "773 0 $w(b)4711",
            "776 08$tOnline$w(OCoLC)12",
            "830  0$aSet",
            "830  0$aSet$w(DLC)  85000001");
  }

  @Test
  void aBareLinkFindsAnOclcNumberInA001ThatIsNotTheId() {
    MarcMember host = new MarcMember("a:x", "a", WholeRecords.of("001 4711"), List.of("4711"));
    assertThat(merge(host)).contains("035   $a(OCoLC)4711", "035   $a(a)4711");
  }

  @Test
  void a003MakesNoOclcNumberAndNoLastingId() {
    assertThat(merge(member("a", "001 1", "003 OCoLC"), member("b", "001 1", "003 books")))
        .containsExactly("001 e7", "003 books", "035   $a(a)1", "035   $a(b)1");
  }

  @Test
  void aCopyWithout924sLosesOnlyTheHoldingsOfSourcesThatItsNumbersName() {
    MarcMember copy =
        member(
            "b",
            "035   $a(a)42",
            "035   $a(OClW)7",
            "561   $aGift$5OClW",
            "852   $bMain$5a",
            "852   $bAnnex$5b",
            "583   $aRetained$5c");
    assertThat(withHolders(Holders.withoutCopied(copy, "books", Set.of("a", "b", "c")::contains)))
        .endsWith(
            "924   $a1$bb$2books",
            "561   $aGift$5OClW$5b",
            "852   $bAnnex$5b",
            "583   $aRetained$5c$5b");
  }

  private static MarcMember member(String source, String... lines) {
    return new MarcMember(source + ":1", source, WholeRecords.of(lines), List.of());
  }

  private static List<String> merge(MarcMember... members) {
    return withHolders(members).stream().filter(line -> !line.startsWith("924")).toList();
  }

  private static List<String> withHolders(MarcMember... members) {
    MergedMarc merged = new MergedMarc("books", members[0], MarcFormat.MARC, Assertions::fail);
    List.of(members).subList(1, members.length).forEach(merged::add);
    return WholeRecords.lines(merged.record("e7", null));
  }
}
