/**
 * Turns pairs of records into level codes, and level codes into scores.
 *
 * <p>Keep all use of the Vector API in the classes that {@code Scorers} lists, and keep each kernel
 * a single loop that passes no vector to another method. Otherwise the JIT may put vectors on the
 * heap, which {@code -prof gc} shows. If a sum that a loop carries ends up there, make it the
 * argument of {@code add} instead of its receiver. The sliced kernels take every address from
 * {@code Plane.at}, which keeps it inside their memory, and checks it when assertions are on. Nodes
 * run with {@code Scorers.JVM_OPTIONS}, which compile the kernels early. To check a change:
 *
 * <pre>
 * mvn test -Dtest='FastScorerTest,SlicedJaroTest,VectorSizesIT' -Devenmatch.seeds=1500
 * benchmarks/scoring.sh avx512 tile -p workload=TITLES -prof gc   # also avx2 and 128
 * benchmarks/scoring.sh rapidfuzz   # the same strings in RapidFuzz
 * benchmarks/scoring.sh giants      # time and bytes on the night's tiles
 * </pre>
 *
 * <p>If a normalizer or a measure gives another answer for any input, raise its revision in {@code
 * job/Revisions}. Raise {@code Outcomes.VERSION} only if outcomes are numbered differently, because
 * older results and nodes are then refused.
 */
@NullMarked
package org.evenmatch.score;

import org.jspecify.annotations.NullMarked;
