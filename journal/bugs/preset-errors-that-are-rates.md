# The preset merges some look-alikes and parts reworded volumes (open)

**Found by** the invented cases, and a reading of the known issues.

**How it shows.** `MarcPresetCasesTest` has five expected failures.

**What was tried.** Each row changes one level, and is scored on the HathiTrust pairs, where the preset finds 4,746 true pairs and 9 false ones. Each but the year's mends its invented case.

| case | change | true, false |
| --- | --- | --- |
| "County business patterns", with and without ": Vermont" | A missing subtitle costs every title without a shared person what it costs a generic one. | 4,652, 8 |
| Old cards of "The mills of Virginia" and "of West Virginia" | Sure counts of pages earn no more than equal ones. | 4,700, 7 |
| "Papers ; 12" and "Papers ; 13" | Another series number costs 29, not 22. | 4,743, 9 |
| The same | It costs 60. | 4,737, 9 |
| "2., durchges. Nachdr." and "3. Aufl.", with shared identifiers | No stated edition beside a numbered one is a veto. | 4,745, 9 |
| Books a year apart | They lose 40, and do not gain 4. | 4,685, 1 |
| "Vol. 2, Civil War" and "Vol. 2, American Civil War" | A volume's name is not compared. | 4,746, 9 |

The series [has since been mended](preset-joins-papers-of-a-series.md).

**Why they stay.** None is a wrong rule. The first, second and sixth rows lose from 7 to 94 true pairs for each false one that they remove. The third to fifth lose true pairs and remove none, so precision falls.
A second reprint may also be one of the third edition.

The last row merges "Vol. 2, Virginia" with "Vol. 2, West Virginia". Those differ just as the two names of the Civil War do, by one word at the start.
