# A given-up change landed across an override

**Found by** a tester.

**How it showed.** A held override landed after a later load of its records, and a held deletion after a later override.

**Cause.** Overrides had an order of their own.

**Fix.** An override names the sources of its records to `UnlessOvertaken`, and overtakes their changes as they overtake it. With over 16 sources, or an id without one, it counts for the whole data set.
Steady loads could now keep an override out for good, so one that is overtaken gets a turn, as an upload does.

**Test.** `OverridesTest.overridesAndTheChangesOfTheirSourcesOvertakeEachOther`.

**Cost.** An override calls the leader once more for each source. After a 409, loads of its sources wait for the repeat, for up to two seconds. An override without a position always gets 409.
