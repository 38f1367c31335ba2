/**
 * Reads records from the files that users bring.
 *
 * <p>{@code RecordFiles} picks a reader, and every reader fills a {@code ChunkBuilder}.
 *
 * <ul>
 *   <li>Tables and JSON: {@code TableReader}, {@code JsonLinesReader}
 *   <li>Parquet: {@code ParquetReader}
 *   <li>MARC: {@code Iso2709Reader}, {@code MarcXmlReader}, {@code MarcFields}
 *   <li>Cutting files into pieces: {@code StreamSplitter}, {@code ParquetSplitter}, {@code Piece}
 * </ul>
 */
@NullMarked
package org.evenmatch.format;

import org.jspecify.annotations.NullMarked;
