# The nightly script could not say that flaws are usual

**Found by** a test of the upgrade from 0.6.0.

**How it showed.** Each source with a usual reject and a withdrawal was refused every night, until someone loaded it by hand with `--usual-flaws`.

**Cause.** The script had no way to pass the option.

**Fix.** `USUAL_FLAWS=1` passes it for all dumps of one run.

**Test.** `NightlyScriptTest.onlyTheOperatorCallsFlawsUsual`.

**Not taken.** Passing it by default would [excuse new damage](first-dump-after-the-upgrade-excuses-damage.md) on a night whose refusals nobody has read.
