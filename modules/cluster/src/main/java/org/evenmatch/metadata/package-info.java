/**
 * The replicated state. Deterministic: no clocks, no I/O.
 *
 * <p>This package has the tables, which {@code ClusterState} holds. Only a {@code Command} may
 * change them, and a {@code Query} reads them. Commands and queries are small records, in a
 * subpackage for each subject.
 *
 * <ul>
 *   <li>{@code member}: {@code MemberTable} and {@code CredentialTable}
 *   <li>{@code batch}: {@code DatasetTable}
 *   <li>{@code run}: {@code RunTable} and {@code ReaderTable}
 *   <li>{@code file} and {@code reference}: {@code FileTable}
 *   <li>{@code restore}: {@code BackupTable}
 *   <li>{@code legacy}: the commands that only old logs hold
 * </ul>
 */
@NullMarked
package org.evenmatch.metadata;

import org.jspecify.annotations.NullMarked;
