# Backups and buckets

Each of these took an absence for a fact: no error for a stored object, and no line in a listing for no backup.
A write now counts once the store shows it, and a file goes once every kept manifest has been read and lacks it.

- [A backup deleted its own files, or could not be found, and exited 0](../backup-trusts-listings.md)
- [A refused backup passed when repeated, and deleted the later state](../refused-backup-passes-when-repeated.md)
- [A put-back cluster pruned the later backups of 0.6.0](../put-back-cluster-prunes-an-older-place.md)
- [The new `backup` could not back up a cluster of 0.6.0](../new-backup-command-refused-by-older-nodes.md)
- [A failed export left a partial folder without its mark](../failed-export-leaves-an-unmarked-folder.md)
- [Two backups at once left one backup under `--keep 2`](../two-backups-leave-one.md)
- [A later backup to a bucket did not read the files that it reused](../backup-trusts-etags.md)
- [An empty answer to a multipart upload counted as a stored object](../empty-completion-counts-as-stored.md)
- [An overloaded store exited 2 if its error came with status 200](../store-overload-exits-2.md)
- [A store that stopped reading an upload hung the command](../stalled-upload-to-a-store-hangs.md)
- [Calls to a store ignored `HTTPS_PROXY`](../s3-ignores-https-proxy.md)
- [An `Error` in the client made a cut upload look whole](../error-in-upload-looks-whole.md)
- [An export that had exited 0 could be gone after a power cut](../export-lost-in-a-power-cut.md)
- [One `backup` without `--keep` deleted a longer history](../backup-without-keep-deletes-the-history.md)
- [Two exports entered one folder of a bucket, and one deleted the other's rows](../two-exports-share-a-bucket-folder.md)
- [A backup exited 0, and was then deleted](../confirmed-backup-is-withdrawn.md)
- [A backup exited 0 with damaged metadata, and pushed out the good ones](../flipped-bit-spoils-a-backup.md)
- [A refused key took another file, and a repeat got another refusal](../refusal-binds-only-the-same-request.md)
- [A saved load exited 2](../saved-load-exits-2.md)
- [A given-up change landed across an override](../given-up-change-lands-across-an-override.md)
- [Steady overrides kept a dump out](../overrides-keep-a-dump-out.md)
- [After a repaired loss, every backup still failed](../no-backup-after-a-repaired-loss.md)
- [A paused node blocked all backups, or all checkpoints](../paused-node-keeps-a-turn.md)
- [A dump gives up its undo for a file that comes back](../undo-is-given-up-for-a-file-that-returns.md)
