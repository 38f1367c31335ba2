# A result of 0.6.0 with a padded year could not be read

**Found by** an independent test of upgrades.

**How it showed.** A committed job had the date format `d/M/pppyy`. After the upgrade, `pairs` and `entities` exited 2, as its job file no longer parsed.

**Cause.** The [fix for short years](short-year-has-no-century.md) cuts a format before `yy`, which left the pad letters without their field.

**Fix.** The pad is applied to the year.

**Test.** The case `d/M/pppyy` in `TextNormalizersTest`.

The same test saw an unfinished job of 0.6.0 fail after the upgrade, because it mixes `yy` and `yyyy`. That refusal stays, as the job could give one date two days. The changelog's promise that such a job starts again was wrong, and it now gives the step.
