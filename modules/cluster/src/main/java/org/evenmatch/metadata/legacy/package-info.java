/**
 * Commands and tables that only the logs and snapshots of earlier releases hold. No node sends
 * those commands, and each must replay as it first applied.
 *
 * <p>Old logs and snapshots also lack what later formats added, so the code must do without it:
 *
 * <ul>
 *   <li>Format 2: The readers of runs; the keys of drops and dropped jobs
 *   <li>Format 3: Compressed log entries; where in the log each upload began; a CRC32C of each
 *       batch's options and files, beside its key; the point before which the ids of ended uploads
 *       are forgotten
 *   <li>Format 4: Whether a batch can be undone, and the answers to undos; merged batches and
 *       packs, and their checkpoints; the latest number of each kind of run, in place of ended
 *       runs' ids; a run's input runs, and the files that it keeps of theirs; result files of
 *       version 2
 *   <li>Format 5: Index files of version 2; the ancestry; the run numbers that a recovery skips,
 *       and the positions that a start skips; the time of each entry; whether a recovery can still
 *       be undone; the replaced and compacted files that wait for a checkpoint, and whether some
 *       went before it; compressed commands; a compressed state inside snapshots and checkpoints;
 *       field names written once; a 64-bit fingerprint of each batch's request, and half of its
 *       content's SHA-256; the checksum of a dropped job's file; refused batches; hashes of
 *       forgotten keys; the order of removals; repeated dumps; the members whose drain has ended,
 *       and removals that require it; joins that take another member's name without replacing it;
 *       the stages whose files a commit keeps; whether a file read in pieces has exact long ids;
 *       the MARC id before a file read in pieces; a dump's file without a last line end; the ids of
 *       a dump's rejects, its first reject with a hidden id, and the stored versions that it keeps;
 *       the first ids of a harvest of only deletions
 *   <li>Format 6: Recovered and restored cluster ids, and no moves; the term of an ancestor's last
 *       entry, left out where it is 0; the widest 100 ranges of positions that starts have skipped;
 *       one table of requests; fingerprints as {@code [version, content, rest]}; named references;
 *       each batch's MARC reader; the hashes of a dump's rejects without an id; a staged batch's
 *       damage and untitled MARC records; new indexes in a compaction; manifests of version 8;
 *       result files of version 3; match files; the algorithm's revision in the key of an entities
 *       run; originals, omissions and deltas of indexes; layers and masks
 * </ul>
 *
 * <p>Format 4 also keeps:
 *
 * <ul>
 *   <li>when each source was last changed, for the latest 50,000 sources and data sets, and one
 *       latest position for all others;
 *   <li>uploads that were overtaken and wait for their client;
 *   <li>each batch's time, file names and counts, which older batches lack;
 *   <li>the keys of the latest 50,000 refused jobs;
 *   <li>each worker's number of peers, in the figures of a run.
 * </ul>
 *
 * <p>Format 6 also has this state:
 *
 * <ul>
 *   <li>A job has a <i>kinship</i>, by which the entry that starts a later job chooses its parent.
 *       Its result names its stored analysis and its origin. Jobs of earlier versions have none of
 *       these, and are never parents.
 *   <li>The command {@code fall-back} takes back all steps of a run, and stores the reason. A
 *       commit can keep all files of an input run, with exceptions.
 *   <li>File references are stored as groups of names that have the same keepers.
 *   <li>The pin of a snapshot has the position of the data set's last change. An upload of dumps
 *       pins the batches that it may list again.
 *   <li>Each override has the positions at which it was made and ended, so a job's pin also fixes
 *       its overrides.
 *   <li>The command {@code swap-once} swaps named references under a client's key. A run can start
 *       on the snapshot and the files of named references.
 *   <li>The table of credentials has the source of each registered certificate, under the
 *       certificate's SHA-256.
 *   <li>A job across sources logs the decision {@code linked-sources}, and each cell of its matrix
 *       has a vote for the block's commonest source. A run of the kind {@code training} is dropped
 *       with its answer.
 *   <li>A staged batch and its receipt count the originals that lack something of their file.
 *   <li>A member has a role, and one without it is a storage node. A compute node's {@code
 *       identity} ends with the line {@code role=compute}, and {@code local.properties} may list
 *       the numbers of {@code compute} and {@code resting} nodes.
 *   <li>The commands {@code expire-members} and {@code forget-compute-nodes} take dead nodes out of
 *       the members. The state keeps up to 1,000 expired storage nodes, and the compute nodes that
 *       were just removed.
 *   <li>The table of backups has the number of the latest backup, a restore that is on its way, and
 *       whether the cluster has ever gone back to an earlier state. A backup holds its files under
 *       {@code +backup/ID}, and has a format of its own.
 * </ul>
 *
 * <p>Format 7 adds to the members the histories that forced starts cut off, and the name that each
 * replaced node lost. The credentials note which of them are suspended. Each dump lists its flaws,
 * and the receipts of jobs and of the catalogue cover their whole requests. Fields that are new in
 * a command say so in its comment.
 *
 * <p>From format 7 on, a drop holds its files for a checkpoint, unless {@code free-dropped-files}
 * frees them. A pending restore lists the files that {@code restore-abandon} has freed.
 *
 * <p>The members of format 7 also have their addresses from before a restore.
 *
 * <p>A named reference's files and snapshot are listed under {@code @NAME}.
 *
 * <p>Format 8 adds:
 *
 * <ul>
 *   <li>to batches, the records that ended their files, and a dump's note of its held records;
 *   <li>files that keep the files that they list, and commits without logged steps;
 *   <li>the log of renamings, and the position from which a renamed decision holds;
 *   <li>the progress of sources, and the step by which a staged batch changes it;
 *   <li>tables of decisions, whose rows share a position;
 *   <li>the decision {@code JOIN}, while the stored {@code TOGETHER} is a move;
 *   <li>small loads in groups, the changes that a merged batch stands for, and dated keys;
 *   <li>to a job's result, its inputs, and to the catalogue's receipts, a fingerprint;
 *   <li>to a restore, the numbers that ids skip to, and the last reference that came with it;
 *   <li>to publications, their times of change, shapes, counts and renamed ids.
 * </ul>
 */
@NullMarked
package org.evenmatch.metadata.legacy;

import org.jspecify.annotations.NullMarked;
