# `85` and `1985` were a hundred years apart

**Found by** a reading of the journal of release 0.6.0.

**How it showed.** Under `{date: [dd/MM/yyyy, dd/MM/yy]}`, one birthday in both spellings gave two days, so its records disagreed.

**Cause.** `yy` always meant 2000 to 2099, and a job could not say otherwise.

**Fix.** A format can name its first year, as in `dd/MM/yy from 1930`. A new job must do so if another format of the field has a century. Stored jobs open as they are.

**Test.** `JobFileTest.aShortYearBesideALongOneNeedsItsCentury`, and `TextNormalizersTest`.

**Not taken.** A window around today would change a job's answer with the calendar. Where all formats are short, the century changes no equality, so those jobs are not refused.
