/**
 * The first pass: group records by key, count the pairs each block owns, split the heavy ones.
 *
 * <ul>
 *   <li>Sampling: {@code SampleWork}, {@code BigKeys}
 *   <li>Entries and their code: {@code KeyWork}, {@code EntryFormat}, {@code EntryCode}, {@code
 *       BodyCode}
 *   <li>Big blocks: {@code BlockDistributionMatrix}, {@code GatherWork}, {@code SubBlock}
 *   <li>Other blocks: {@code CountWork}, {@code BlockCounter}, {@code OwnedPairs}
 *   <li>Records with many keys: {@code Probes}, {@code WideRecords}
 *   <li>Large records, whose keys go first: {@code KeptRecords}, {@code LateEntryWork}
 *   <li>Change rounds: {@code ChangedKeyWork}, {@code LookUpWork}, {@code PartnerWork}, {@code
 *       RetireWork}
 *   <li>What a job keeps for look-ups: {@code JobTables}, {@code SaveTablesWork}
 * </ul>
 */
@NullMarked
package org.evenmatch.analysis;

import org.jspecify.annotations.NullMarked;
