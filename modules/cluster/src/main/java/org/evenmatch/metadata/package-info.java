/**
 * The replicated state and the commands that change it. Deterministic: no clocks, no I/O.
 *
 * <p>{@code ClusterState} holds the tables. A {@code Command} changes them and a {@code Query}
 * reads them, each a small record.
 *
 * <ul>
 *   <li>Members: {@code MemberTable}, {@code AdmitMember}, {@code DrainMember}
 *   <li>Data sets: {@code DatasetTable}, {@code BeginUpload}, {@code ConfirmBatch}, {@code
 *       Compactions}
 *   <li>Runs: {@code RunTable}, {@code StartRun}, {@code AcceptAttempts}, {@code CommitRun}
 *   <li>Files and their readers: {@code FileTable}, {@code FileLocations}, {@code ChangeCopies},
 *       {@code ReaderTable}
 *   <li>Named references: {@code Reference}, {@code SwapReferences}, {@code ListReferences}
 *   <li>Idempotency keys: {@code RequestTable}, {@code BatchKeys}, {@code UnlessKeyUsed}
 * </ul>
 *
 * <p>The package {@code legacy} has the commands that only old logs hold.
 */
@NullMarked
package org.evenmatch.metadata;

import org.jspecify.annotations.NullMarked;
