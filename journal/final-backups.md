# When a backup is final

**The problem.** Writers share a place without a lock. One that is alone deletes the files of failed backups, and takes a writer whose hold has lapsed for failed. So a writer checked its hold after writing its manifest, and [withdrew what others had relied on](bugs/confirmed-backup-is-withdrawn.md).

| option | why it lost |
| --- | --- |
| Renew the hold before the manifest, and not after | A writer that is paused in between writes a manifest without its files. |
| Keep the manifest if its files are still there | Another writer may be about to delete them. |
| Never report another's backup, but start again | A third writer would still count the manifest, and a restore would choose it. |
| Mark a manifest as confirmed afterwards | Every reader would need two rules, as earlier releases wrote no mark. |

**The choice.** A writer first stores a claim, which is its manifest without the state. If the hold still stands after that, whoever is alone later finds the claim or the manifest, and spares those files. Two clusters that start on one empty place see each other's claims, so neither withdraws a manifest.
The writer deletes its claim. If it is killed, the next complete backup does.

A manifest is still withdrawn if a later one did not know of it, since that one's writer may delete its files. The later one has all that the earlier was asked for.

**What is left.** With four writers at once, two manifests may be withdrawn for one after a fourth writer has counted them. The place then keeps one too few, all whole. A writer of 0.7.0 knows no claims, so it should not overlap with a newer one.
