package org.evenmatch.catalogue.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.format.whole.SchemaFields;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeRecord;
import org.evenmatch.format.whole.WholeRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NothingLostTest {
  /** Each N becomes one of a few numbers, so members often share some. */
  private static final List<String> KEPT =
      List.of(
          "013   $aN",
          "015   $aN$2bnb",
          "020   $aN",
          "020   $a978N (pbk.)$zN",
          "020   $aN (v. 1) N (v. 2)",
          "022   $aN$yN$lN",
          "022   $aN (print) N",
          "023 0 $aN",
          "024 7 $aN$2doi",
          "028 01$aN$bDecca",
          "029 1 $aAU@$bN",
          "035   $a(X)N$z(Y)N",
          "037   $aN$bGPO",
          "051   $aQA76$cCopy N",
          "086 0 $aA 1.2:N",
          "100 1 $aOwner N$5DLC",
          "361 1 $aOwner N",
          "500   $aWants page N$5DLC",
          "505 0 $uhttps://example.org/N",
          "655  7$aBinding N$5OClW",
          "690   $aLocal N",
          "700 1 $aOwner N$5OClW",
          "773 0 $tHost$wN",
          "776 08$iOnline$w(OCoLC)N$w(DLC)N$zN",
          "780 00$tFormer N",
          "830  0$aSeries$w(DE-600)N",
          "852   $bShelf N",
          "856 40$uhttps://example.org/N",
          "880   $6500-00$aЭкземпляр N$5DLC");

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 200));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyNumberLinkAndNoteOnACopyStays(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> wanted = new ArrayList<>();
    List<MarcMember> members =
        IntStream.rangeClosed(0, random.nextInt(6))
            .mapToObj(number -> member("s" + number, random, wanted))
            .toList();

    List<String> merged = WholeRecords.lines(merge(members));

    assertThat(wanted).allMatch(pattern -> merged.stream().anyMatch(line -> line.matches(pattern)));
    assertThat(merged).filteredOn(line -> line.startsWith("1")).hasSizeLessThan(2);
    assertThat(merged).filteredOn(line -> line.startsWith("924")).hasSameSizeAs(members);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyOfTheMergedRecordHoldsNothingForOthers(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    MarcMember leaver = member("a", random, new ArrayList<>());
    MarcMember stayer = member("b", random, new ArrayList<>());
    MarcMember copy = stayer.with(merge(List.of(leaver, stayer)).fields());

    assertThat(holdings(merge(List.of(Holders.withoutCopied(copy, "books", "b"::equals)))))
        .isEqualTo(holdings(merge(List.of(stayer))));
  }

  @Test
  void aLocalFieldThatWasWrappedInAn886StaysPrivateAndItsHolders() {
    WholeField local = WholeField.of("Loc", "  \u001FaDonor");
    MarcMember owner = new MarcMember("a:1", "a", WholeRecords.of("245 10$aTitle"), List.of());
    List<WholeField> written =
        merge(List.of(owner.with(List.of(local)))).fields().stream()
            .flatMap(field -> SchemaFields.of(field).stream())
            .toList();
    MarcMember own = Holders.withoutCopied(owner.with(written), "books", _ -> true);
    MarcMember other = new MarcMember("b:1", "b", own.original(), List.of()).with(written);

    assertThat(WholeRecords.lines(own.original())).anyMatch(line -> line.matches("886.*Donor.*"));
    assertThat(List.of(own.asPublic(), Holders.withoutCopied(other, "books", _ -> true)))
        .flatMap(member -> WholeRecords.lines(member.original()))
        .noneMatch(line -> line.toString().contains("Donor"));
  }

  private static MarcMember member(String source, SplittableRandom random, List<String> wanted) {
    String control = Integer.toString(random.nextInt(1000));
    List<String> lines = new ArrayList<>(List.of("001 " + control, "003 Org", "245 10$aTitle"));
    wanted.add("035.*\\(Org\\)" + control);
    for (int fields = random.nextInt(25); fields > 0; fields--) {
      String line = KEPT.get(random.nextInt(KEPT.size()));
      // A second main entry becomes an added one.
      String tag = line.startsWith("100") ? "[17]00" : line.substring(0, 3);
      while (line.contains("N")) {
        String number = Integer.toString(1_000_000_000 + random.nextInt(5));
        wanted.add(tag + ".*" + number + ".*");
        line = line.replaceFirst("N", number);
      }
      lines.add(line);
    }
    return new MarcMember(source + ":" + control, source, WholeRecords.of(lines), List.of());
  }

  private static WholeRecord merge(List<MarcMember> members) {
    MergedMarc merged =
        new MergedMarc("books", members.getFirst(), MarcFormat.MARC, Assertions::fail);
    members.stream().skip(1).forEach(merged::add);
    return merged.record("e7", null);
  }

  private static List<String> holdings(WholeRecord record) {
    return WholeRecords.lines(record).stream().dropWhile(line -> !line.startsWith("924")).toList();
  }
}
