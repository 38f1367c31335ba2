# `cluster recover` forced a start that nobody had asked for

**Found by** a review of the defaults.

**How it showed.** With too few voters, the command printed the risks and went on at once.

**Cause.** Running the command passed for consent. But the status and the manual also advise it for taking in a node that was away, and for freeing files with `--discard`. If voters were only slow to return at that moment, it began a new history without their confirmed loads, and the next load closed the way back.

**Fix.** The node that would restart the voters refuses an unsafe start unless the request says `--force`. So voters that vanish between the command's look and its action change nothing either. `--discard` does not imply it.

**Test.** `VoterFailureIT.majorityOfEmptyVotersWaitsForRecover`.

**Cost.** A script that forces a recovery needs the option. The call `admin.recover` has changed.
