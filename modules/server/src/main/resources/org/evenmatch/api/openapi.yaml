openapi: 3.1.0
info:
  title: Evenmatch
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Every node serves this API. A failure is an `Error`. After a 503 or a broken connection, repeat
    the request on another node. An answer that fails part-way is cut off and never ends normally.
    The read-only certificate may call every operation that is not marked `x-changes`.
    The certificate of a source may load, delete and undo that source, and read what is published.
servers:
  - url: https://localhost:7400
security:
  - certificate: []

paths:
  /:
    get:
      operationId: page
      summary: The web page
      responses:
        "200": {description: OK, content: {text/html: {}}}
        default: {$ref: "#/components/responses/Error"}
  /page/{file}:
    get:
      operationId: pageFile
      summary: A script, style sheet or icon of the web page
      parameters:
        - $ref: "#/components/parameters/file"
      responses:
        "200": {description: OK, content: {"*/*": {}}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: describeApi
      summary: This description
      responses:
        "200": {description: OK, content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Error"}
  /health:
    get:
      operationId: health
      summary: Whether this node serves
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Error"}
  /ready:
    get:
      operationId: ready
      summary: Whether this node has started, has its vote and a working disk, and reaches a leader; 503 if not, or if it is stopping
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics
      responses:
        "200": {description: OK, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: cluster
      summary: The nodes, as this one last heard of them
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/credentials:
    get:
      operationId: listCredentials
      summary: The registered certificates of sources
      parameters:
        - {name: source, in: query, schema: {type: string}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  credentials:
                    type: array
                    items: {type: object, properties: {source: {type: string}, sha256: {type: string}, datasets: {type: array, items: {type: string}, description: "Missing until the first use of a credential that is older than 0.8.0, or than the first data set."}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addCredential
      summary: Register a certificate for one source
      description: >-
        Give the certificate the subject CN=source,O=Evenmatch, sign it with client.key, and append
        client.pem to its file. A certificate without such a signature fails the handshake.
      x-changes: true
      parameters:
        - {name: source, in: query, required: true, schema: {type: string}}
        - {name: sha256, in: query, required: true, description: "Of the certificate's DER form, in hexadecimal.", schema: {type: string}}
        - {name: dataset, in: query, description: "The data sets that it may use from now on. Default: those that have the source, or else the only one.", schema: {type: array, items: {type: string}}}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {added: {type: integer, description: 0 if the source had the certificate already.}}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeCredentials
      summary: Revoke one certificate of a source, or all of them
      x-changes: true
      parameters:
        - {name: source, in: query, required: true, schema: {type: string}}
        - {name: sha256, in: query, required: false, description: "Of the certificate's DER form, in hexadecimal.", schema: {type: string}}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {revoked: {type: integer, description: The number of certificates.}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups:
    post:
      operationId: openBackup
      summary: Take one moment of the cluster, and hold its files for a minute
      description: The parameters may also come as a form in the body.
      x-changes: true
      parameters:
        - {name: after, in: query, description: The number of an earlier moment. A cluster that was put back to before it answers 400., schema: {type: integer}}
        - {name: epoch, in: query, description: The epoch of that moment; `none` if its format is below 7., schema: {type: string}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  backup: {type: string, description: The id of the hold.}
                  cluster: {type: string}
                  number: {type: integer, description: Rises from moment to moment.}
                  epoch: {type: string, description: Tells it from a moment of the same number after disks were put back.}
                  alone: {type: boolean, description: Whether no other backup has a hold.}
                  time: {type: string}
                  format: {type: integer, description: The version of the state.}
                  state: {type: string, description: In Base64.}
                  files:
                    type: array
                    items:
                      type: object
                      properties: {name: {type: string}, size: {type: integer}, nodes: {type: array, items: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/{backup}:
    post:
      operationId: renewBackup
      summary: Hold a backup's files for another minute
      x-changes: true
      parameters:
        - {name: backup, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {backup: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: closeBackup
      summary: Let a backup's files go
      x-changes: true
      parameters:
        - {name: backup, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {backup: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/{backup}/file:
    get:
      operationId: backupFile
      summary: One of a backup's files
      parameters:
        - {name: backup, in: path, required: true, schema: {type: string}}
        - {name: name, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/resume"
      responses:
        "200":
          description: OK
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/{backup}/checksum:
    get:
      operationId: backupChecksum
      summary: The checksum of one of a backup's files
      parameters:
        - {name: backup, in: path, required: true, schema: {type: string}}
        - {name: name, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {crc32c: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/restores:
    post:
      operationId: beginRestore
      summary: Begin to fill an empty cluster, or go on after an interruption
      x-changes: true
      parameters:
        - {name: format, in: query, required: true, schema: {type: integer}}
      requestBody: {required: true, description: The bytes of a backup's state., content: {application/octet-stream: {}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  restore: {type: string}
                  missing: {type: array, items: {type: string}, description: The names of the files to send.}
                  nodes: {type: array, items: {type: string}, description: The addresses to share the files among.}
                  credentials: {type: integer, description: How many credentials of sources the backup has.}
        default: {$ref: "#/components/responses/Error"}
  /v1/restores/{restore}/file:
    post:
      operationId: restoreFile
      summary: Store one of the missing files
      x-changes: true
      parameters:
        - {name: restore, in: path, required: true, schema: {type: string}}
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: size, in: query, required: true, schema: {type: integer}}
        - {name: crc32c, in: query, required: true, schema: {type: integer}}
      requestBody: {required: true, description: The file., content: {application/octet-stream: {}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {name: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/restores/{restore}:
    post:
      operationId: finishRestore
      summary: Make the backup the cluster's state, all or nothing
      x-changes: true
      parameters:
        - {name: restore, in: path, required: true, schema: {type: string}}
        - {name: credentials, in: query, description: Whether the backup's credentials of sources replace the cluster's., schema: {type: boolean}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {restore: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/position:
    get:
      operationId: position
      summary: The position to send with a change to a data set
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Position"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets:
    get:
      operationId: listDatasets
      summary: All data sets
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Datasets"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}:
    get:
      operationId: describeDataset
      summary: One data set
      parameters:
        - $ref: "#/components/parameters/dataset"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropDataset
      summary: Remove a data set; its jobs stay readable
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/position"
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Dropped"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/batches:
    post:
      operationId: load
      summary: Add files as one batch, all or nothing
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/file_name"
        - $ref: "#/components/parameters/input_format"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/source"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/delimiter"
        - $ref: "#/components/parameters/skip_rows"
        - $ref: "#/components/parameters/oai_prefix"
        - $ref: "#/components/parameters/partitions"
        - $ref: "#/components/parameters/footer_bytes"
        - $ref: "#/components/parameters/replace"
        - $ref: "#/components/parameters/max_shrink"
        - $ref: "#/components/parameters/whole"
        - $ref: "#/components/parameters/allow_lost_fields"
        - $ref: "#/components/parameters/prefixed_ids"
        - $ref: "#/components/parameters/later_wins"
        - $ref: "#/components/parameters/suppressed"
        - $ref: "#/components/parameters/position"
        - $ref: "#/components/parameters/rejects"
        - $ref: "#/components/parameters/progress_after"
        - $ref: "#/components/parameters/mark"
        - name: unfinished
          in: query
          description: With replace, states that the dump may lack records of its source. It then holds all that it lacks, even with whole.
          schema: {type: boolean}
        - name: settled
          in: query
          description: With replace, states that no record has slipped between the pages of a harvest, as a second pass can show.
          schema: {type: boolean}
        - name: renamed
          in: query
          description: >-
            The first file is a table of old_id and new_id, without the source's name, which applies before the load.
            Its name gives its format.
          schema: {type: boolean}
      requestBody: {$ref: "#/components/requestBodies/Files"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/bundles:
    post:
      operationId: loadBundle
      summary: Add up to 250 files of up to 16 MiB, each as the batch of its own source
      description: >-
        The n-th file, counting from 0, has the request's key with ".n" appended. A source without a receipt
        met some trouble, such as an unreadable record or a newer change. Send it to batches under that key.
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/input_format"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/delimiter"
        - $ref: "#/components/parameters/skip_rows"
        - $ref: "#/components/parameters/oai_prefix"
        - $ref: "#/components/parameters/partitions"
        - $ref: "#/components/parameters/replace"
        - $ref: "#/components/parameters/max_shrink"
        - $ref: "#/components/parameters/whole"
        - $ref: "#/components/parameters/allow_lost_fields"
        - $ref: "#/components/parameters/prefixed_ids"
        - $ref: "#/components/parameters/later_wins"
        - $ref: "#/components/parameters/suppressed"
        - $ref: "#/components/parameters/position"
      requestBody:
        required: true
        content:
          multipart/form-data:
            schema:
              type: object
              description: >-
                Each part is named after its source. Percent-encode a name that has a quote, a backslash,
                % or =?, as in name*=UTF-8''....
              additionalProperties: {contentMediaType: application/octet-stream}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [receipts]
                properties:
                  receipts: {type: object, additionalProperties: {$ref: "#/components/schemas/Receipt"}}
                  refusals:
                    description: Why each of these sources is refused for good. Send a source that is in neither map alone.
                    type: object
                    additionalProperties: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/records:
    get:
      operationId: records
      summary: The live records, with id and their fields, or as the MARC that was loaded
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: source, in: query, description: Only this source's records, schema: {type: string}}
        - {name: held, in: query, description: Only the held records, schema: {type: boolean}}
        - $ref: "#/components/parameters/record_format"
        - $ref: "#/components/parameters/resume"
      responses:
        "200": {$ref: "#/components/responses/Records"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/records/parts:
    get:
      operationId: beginExport
      summary: Begin an export, which keeps this moment's records for a read in parts
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: source, in: query, description: Only this source's records, schema: {type: string}}
        - {name: held, in: query, description: Only the held records, schema: {type: boolean}}
        - $ref: "#/components/parameters/record_format"
        - $ref: "#/components/parameters/reader"
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
  /v1/exports/{export}:
    get:
      operationId: export
      summary: An export's records, in the format for which it was begun
      parameters:
        - $ref: "#/components/parameters/export"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/record_format"
        - $ref: "#/components/parameters/part"
        - $ref: "#/components/parameters/resume"
      responses:
        "200": {$ref: "#/components/responses/Records"}
        default: {$ref: "#/components/responses/Error"}
  /v1/exports/{export}/readers/{reader}:
    post:
      operationId: holdExport
      summary: Keep the export for this reader for another minute
      parameters:
        - $ref: "#/components/parameters/export"
        - $ref: "#/components/parameters/reader_name"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Reader"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: releaseExport
      summary: End the read of an export
      parameters:
        - $ref: "#/components/parameters/export"
        - $ref: "#/components/parameters/reader_name"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Reader"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/deletions:
    post:
      operationId: deleteRecords
      summary: Remove the ids that the files list, one a line or in a column of a table
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/file_name"
        - $ref: "#/components/parameters/input_format"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/source"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/delimiter"
        - $ref: "#/components/parameters/skip_rows"
        - $ref: "#/components/parameters/oai_prefix"
        - $ref: "#/components/parameters/partitions"
        - $ref: "#/components/parameters/footer_bytes"
        - $ref: "#/components/parameters/position"
        - {name: pad, in: query, description: Puts zeros before each id that is a number of fewer digits., schema: {type: integer, minimum: 0, maximum: 64}}
        - $ref: "#/components/parameters/progress_after"
        - $ref: "#/components/parameters/mark"
      requestBody: {$ref: "#/components/requestBodies/Files"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/progress:
    get:
      operationId: getProgress
      summary: How far a source's feed has come, as the marks that its batches have set
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: source, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  version: {type: integer, format: int64, description: "Changes with the marks. It is 0 for an unknown source."}
                  marks: {type: object, additionalProperties: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/undo:
    post:
      operationId: undoBatch
      summary: Take back a source's latest batch
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
        - {name: source, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/position"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Undone"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/overrides:
    get:
      operationId: listOverrides
      summary: The decisions that stand, oldest first, as decision, id_l, id_r, time, by and reason
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/resume"
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changeOverrides
      summary: Decide that records belong together or apart, or forget a decision
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [action, ids]
              properties:
                action: {enum: [together, move, apart, split, forget], description: "together joins the whole entities of two records, and move only the records."}
                ids: {type: array, items: {type: string}, description: "Two records, or for split some members of one published entity."}
                by: {type: [string, "null"], maxLength: 200}
                reason: {type: [string, "null"], maxLength: 2000}
                publication: {type: integer, format: int64, description: "The publication in which you saw the records. Unless the action is forget, it must be the latest."}
                replaces: {type: array, items: {type: string, format: date-time}, description: "If given, the times of the only decisions that this request may replace or forget. A split must also list the newest decision among the members of its entity."}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  dataset: {type: string}
                  removed: {type: integer, description: The decisions that were replaced or forgotten.}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/overrides/table:
    post:
      operationId: addOverrides
      summary: Add the decisions of a table like that of listOverrides, in order and all or nothing
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/file_name"
        - $ref: "#/components/parameters/footer_bytes"
        - $ref: "#/components/parameters/position"
      requestBody:
        required: true
        description: CSV or TSV, unless the file's name says JSON or Parquet. The columns decision, id_l and id_r suffice.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  dataset: {type: string}
                  rows: {type: integer}
                  added: {type: integer, description: The decisions that did not stand yet.}
                  removed: {type: integer, description: The decisions that they replaced.}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/uploads/{upload}:
    post:
      operationId: confirmUpload
      summary: Confirm a load or deletion that was overtaken, without its files
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: upload, in: path, required: true, schema: {type: string}}
        - {name: position, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/previews:
    post:
      operationId: preview
      summary: Run a job's analysis and plan, and answer when they end
      x-changes: true
      parameters:
        - name: matrix
          in: query
          description: Also gives the block distribution matrix.
          schema: {type: boolean}
        - $ref: "#/components/parameters/key"
      requestBody: {$ref: "#/components/requestBodies/JobFile"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/evaluations:
    post:
      operationId: evaluate
      summary: Measure a job's matches and entities against the file of labels in the body
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/min_score"
        - name: file
          in: query
          description: The name of a file that is the whole body. Its ending tells the format.
          schema: {type: string}
        - name: source
          in: query
          description: The source of the labels' ids; given twice, that of each column.
          schema: {type: array, items: {type: string}}
        - name: sweep
          in: query
          description: Reads the pairs below the threshold too.
          schema: {type: boolean}
      requestBody: {$ref: "#/components/requestBodies/Files"}
      responses:
        "200":
          description: What `evaluate --json` prints.
          content: {application/json: {schema: {$ref: "#/components/schemas/Evaluation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/trainings:
    post:
      operationId: train
      summary: Fit a job's weights, prior, threshold and apart_below, and answer with the new job file
      x-changes: true
      parameters:
        - name: source
          in: query
          description: The source of the labels' ids; given twice, that of each column.
          schema: {type: array, items: {type: string}}
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content:
          application/yaml: {schema: {type: string}}
          multipart/form-data:
            schema:
              type: object
              description: The job file, and then the labels.
              properties:
                job: {contentMediaType: application/yaml}
                labels: {contentMediaType: application/octet-stream}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Training"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/suggestions:
    post:
      operationId: suggest
      summary: Choose comparisons and blocking rules for a table, and answer with the trained job file
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - name: link
          in: query
          description: States whether no source has duplicates of its own. Without it, sources that leave this in doubt are refused.
          schema: {type: boolean}
        - name: may_change
          in: query
          description: A column in which duplicates often disagree. Without labels, matches that mostly disagree in a forename or birthday are otherwise refused.
          schema: {type: array, items: {type: string}}
        - name: file
          in: query
          description: The name of a file of labels that is the whole body. Its ending tells the format.
          schema: {type: string}
        - name: source
          in: query
          description: The source of the labels' ids; given twice, that of each column.
          schema: {type: array, items: {type: string}}
        - $ref: "#/components/parameters/key"
      requestBody:
        content:
          application/octet-stream: {}
          multipart/form-data:
            schema:
              type: object
              description: The labels, if there are any.
              properties:
                labels: {contentMediaType: application/octet-stream}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Training"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs:
    get:
      operationId: listJobs
      summary: All jobs, oldest first
      parameters:
        - name: all
          in: query
          description: Also lists other runs, such as previews. Each id begins with the run's kind.
          schema: {type: boolean}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Jobs"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: submit
      summary: Fix the snapshot and queue a job
      x-changes: true
      parameters:
        - name: full
          in: query
          description: Scores every pair, instead of building on an earlier job. The answers are the same.
          schema: {type: boolean}
        - $ref: "#/components/parameters/key"
      requestBody: {$ref: "#/components/requestBodies/JobFile"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Submitted"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}:
    get:
      operationId: status
      summary: Where a job stands
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropJob
      summary: Remove an ended job and its result
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/job"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Dropped"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/cancel:
    post:
      operationId: cancel
      summary: Cancel a job, or any other run, unless it has ended
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/job"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/report:
    get:
      operationId: report
      summary: A job's figures, in any state
      parameters:
        - $ref: "#/components/parameters/job"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Report"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/plan:
    get:
      operationId: plan
      summary: A committed job's analysis and plan
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/pairs:
    get:
      operationId: pairs
      summary: The committed pairs, as id_l, id_r and score
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/min_score"
        - $ref: "#/components/parameters/records"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/part"
        - $ref: "#/components/parameters/resume"
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: pairsByForm
      summary: The same, with the parameters in a form if they are too long for a URL
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/min_score"
        - $ref: "#/components/parameters/records"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/part"
        - $ref: "#/components/parameters/resume"
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/pairs/parts:
    get:
      operationId: pairParts
      summary: The parts in which the pairs can be read in parallel
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/min_score"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Layout"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/entities:
    get:
      operationId: entities
      summary: Every record's entity, as id and entity_id
      description: The first request for a score limit waits until the cluster has computed them.
      parameters:
        - {name: parts, in: query, description: "With part, the number of parts that were listed. It is needed once lost entities have been computed again.", schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/min_score"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/part"
        - $ref: "#/components/parameters/resume"
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/entities/parts:
    get:
      operationId: entityParts
      summary: The parts in which the entities can be read in parallel
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/min_score"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Layout"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/entities/largest:
    get:
      operationId: largestEntities
      summary: The largest entities with several records
      description: The list is exact. Equally large entities go by their ids.
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/min_score"
        - $ref: "#/components/parameters/page_limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LargestEntities"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/pairs/nearest:
    get:
      operationId: nearestPairs
      summary: The matches nearest the threshold, or the pairs just below it
      description: At most 256 result files are searched.
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - {name: below, in: query, description: Give pairs that are no match., schema: {type: boolean, default: false}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 200}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NearestPairs"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/entity:
    get:
      operationId: entity
      summary: One record's entity, with up to 100 members
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/record"
        - $ref: "#/components/parameters/min_score"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Entity"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/neighbours:
    get:
      operationId: neighbours
      summary: The number of a record's pairs, and the 20 best
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/record"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Neighbours"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/explanation:
    get:
      operationId: explain
      summary: How two records got their score, and why they share an entity or do not
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
        - $ref: "#/components/parameters/id_l"
        - $ref: "#/components/parameters/id_r"
        - $ref: "#/components/parameters/min_score"
        - name: pair_only
          in: query
          description: Explain only the score, and compute no entities.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/verification:
    get:
      operationId: verify
      summary: Read the stored result back and check it
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/readers/{reader}:
    post:
      operationId: hold
      summary: Keep the job's files for this reader for another minute, even if the job is dropped
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader_name"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Reader"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: release
      summary: End a read
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/reader_name"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Reader"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/publish:
    post:
      operationId: publish
      summary: Make the job's entities the next publication of its data set
      description: It is refused if more than max_churn percent of the published records, and more than 1,000, would leave or change their entity id.
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/job"
        - {name: max_churn, in: query, schema: {type: number, minimum: 0, maximum: 100, default: 5}}
        - {name: seen, in: query, description: "The latest publication when you began, or 0. The request is refused if a publication has been reverted since, or that one removed.", schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/ids"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Publication"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/old-ids:
    post:
      operationId: storeOldIds
      summary: Store another system's entity ids for the first publication
      description: The table replaces any earlier one that no order names, and goes once the data set is published or dropped.
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/file_name"
        - $ref: "#/components/parameters/footer_bytes"
      requestBody:
        required: true
        description: The columns id and entity_id, in CSV or TSV, unless the file's name says JSON or Parquet.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  ids: {type: string, description: The name of the stored table.}
                  rows: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getOldIds
      summary: What the first publication made of the old ids
      parameters:
        - $ref: "#/components/parameters/dataset"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/OldIds"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/old-ids:
    post:
      operationId: pairOldIds
      summary: Tell what publishing the job would make of the old ids, and publish nothing
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/job"
        - {name: ids, in: query, required: true, description: From storeOldIds., schema: {type: string}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/OldIds"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/follow:
    post:
      operationId: follow
      summary: Have the cluster run and publish a job whenever its data set changes
      description: It answers at once. The rules take over with their first publication.
      x-changes: true
      parameters:
        - {name: max_churn, in: query, schema: {type: number, minimum: 0, maximum: 100, default: 5}}
        - {name: keep, in: query, description: The days for which changes are kept., schema: {type: number, default: 90}}
        - $ref: "#/components/parameters/ids"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
      requestBody: {$ref: "#/components/requestBodies/JobFile"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Order"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/follow/{order}:
    get:
      operationId: awaitOrder
      summary: The first publication of an order
      description: If there will be none, the error says why.
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: order, in: path, required: true, schema: {type: integer, format: int64}}
        - {name: wait, in: query, description: "The longest wait for that, in seconds.", schema: {type: number, maximum: 300}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/FirstPublication"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/follow:
    get:
      operationId: describeOrder
      summary: A data set's standing order, and whether all that was saved is published
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: change, in: query, description: "From an earlier answer, to go on waiting for what was saved by then.", schema: {type: integer, format: int64}}
        - {name: wait, in: query, description: "The longest wait for that, in seconds.", schema: {type: number, maximum: 300}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/WatchedOrder"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: stopFollowing
      summary: End a data set's standing order
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Stopped"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/revert:
    post:
      operationId: revert
      summary: Publish again what came before the latest publication
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: publication, in: query, description: "The one to take back, which must be the latest. It is needed if the latest is itself a revert.", schema: {type: integer, format: int64}}
        - {name: seen, in: query, description: "Without publication: the latest when you began. The request is refused if another has followed.", schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
        - {name: to, in: query, description: "Instead of publication: the one whose state is published again, which may be any of the last day.", schema: {type: integer, format: int64}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Publication"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/trim:
    post:
      operationId: trim
      summary: Forget the publications before one
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: before, in: query, required: true, schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Trimmed"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/publications:
    get:
      operationId: listPublications
      summary: The publications that are kept, oldest first
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: limit, in: query, description: Only the latest so many., schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Publications"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropPublications
      summary: Forget all publications and lasting ids
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Dropped"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/publications/{publication}:
    get:
      operationId: describePublication
      summary: One publication, with what it changed for each source
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: publication, in: path, required: true, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Publication"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/published:
    get:
      operationId: published
      summary: Every published record, as id and entity_id
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/publication"
        - $ref: "#/components/parameters/of_source"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/part"
        - $ref: "#/components/parameters/resume"
        - $ref: "#/components/parameters/held_export"
        - $ref: "#/components/parameters/holder_name"
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/find:
    get:
      operationId: find
      summary: The published records whose fields have some words, as id, entity_id and the fields
      parameters:
        - $ref: "#/components/parameters/dataset"
        - name: where
          in: query
          description: FIELD=TEXT. The field must have all words of the text, or its standard number, in any spelling. All terms must hold.
          schema: {type: array, items: {type: string}}
        - {name: isbn, in: query, description: An ISBN of 10 or 13 digits that the field isbn must have. Give this or where or both., schema: {type: string}}
        - name: limit
          in: query
          description: The most records to give.
          schema: {type: integer, minimum: 1}
        - name: after
          in: query
          description: The id of the last record of the page before.
          schema: {type: string}
        - $ref: "#/components/parameters/publication"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/resume"
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: findByForm
      summary: The same, with the parameters in a form if they are too long for a URL
      parameters:
        - $ref: "#/components/parameters/dataset"
        - name: where
          in: query
          description: FIELD=TEXT. The field must have all words of the text, or its standard number, in any spelling. All terms must hold.
          schema: {type: array, items: {type: string}}
        - {name: isbn, in: query, description: An ISBN of 10 or 13 digits that the field isbn must have. Give this or where or both., schema: {type: string}}
        - name: limit
          in: query
          description: The most records to give.
          schema: {type: integer, minimum: 1}
        - name: after
          in: query
          description: The id of the last record of the page before.
          schema: {type: string}
        - $ref: "#/components/parameters/publication"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/resume"
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/harvest:
    get:
      operationId: harvest
      summary: The latest publication's live and retired entities with their times, in an order that all publications share
      description: Times are milliseconds since 1970. An answer may have no item, although it has a next position.
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: from, in: query, description: The earliest time of a last change., schema: {type: integer}}
        - {name: before, in: query, description: The first time that is too late., schema: {type: integer}}
        - {name: source, in: query, description: Only the entities that it holds. One that it has left counts as deleted., schema: {type: string}}
        - {name: entity, in: query, description: Only this lasting id., schema: {type: string}}
        - {name: start, in: query, description: The position from which to go on., schema: {type: integer}}
        - {name: sources, in: query, description: Also name all sources., schema: {type: boolean}}
        - $ref: "#/components/parameters/most_entities"
        - $ref: "#/components/parameters/with_records"
      responses:
        "200": {$ref: "#/components/responses/EntityLines"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/search:
    post:
      operationId: search
      summary: The latest publication's entities that meet a Boolean query
      description: An entity meets a term if a member does. The answer has no total if a term finds over 100,000 records, or if all would read over 8 million.
      parameters:
        - $ref: "#/components/parameters/dataset"
        - name: q
          in: query
          description: Up to 64 terms as FIELD=TEXT or entity_id=ID, in postfix order with the operators and, or and not.
          schema: {type: array, items: {type: string}}
        - {name: start, in: query, description: How many entities to skip., schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/most_entities"
        - $ref: "#/components/parameters/with_records"
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/EntityLines"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/match:
    post:
      operationId: match
      summary: The published records that the files' records would match, as id, match_id, entity_id and score
      description: Nothing is saved. The files may hold 10,000 records, which need no ids. If something may have hidden matches, such as a lacking column, the header Evenmatch-Warning says so, in percent-encoded UTF-8.
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/file_name"
        - name: input_format
          in: query
          description: The format of the files, as for a load. By default each file's extension decides.
          schema: {type: string}
        - name: min_score
          in: query
          description: The lowest score. By default it is the published job's threshold.
          schema: {type: number}
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/source"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/delimiter"
        - $ref: "#/components/parameters/skip_rows"
        - $ref: "#/components/parameters/oai_prefix"
        - $ref: "#/components/parameters/partitions"
        - $ref: "#/components/parameters/footer_bytes"
        - $ref: "#/components/parameters/publication"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/resume"
      requestBody: {$ref: "#/components/requestBodies/Files"}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/published/parts:
    get:
      operationId: publishedParts
      summary: The parts in which the published records can be read in parallel
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/publication"
        - $ref: "#/components/parameters/holder_name"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PublishedLayout"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/changes:
    get:
      operationId: changes
      summary: The records whose entity id differs, as id, old_entity_id and new_entity_id
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/publication"
        - $ref: "#/components/parameters/of_source"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/part"
        - $ref: "#/components/parameters/resume"
        - $ref: "#/components/parameters/held_export"
        - $ref: "#/components/parameters/holder_name"
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/changes/parts:
    get:
      operationId: changeParts
      summary: The parts in which the changes can be read in parallel
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/publication"
        - $ref: "#/components/parameters/holder_name"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PublishedLayout"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/merged:
    get:
      operationId: merged
      summary: One record for each entity of a publication, as a table or as MARC
      description: >-
        Each request for merged or merged/parts merges the records anew.
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/prefer"
        - $ref: "#/components/parameters/merged_publication"
        - $ref: "#/components/parameters/merged_since"
        - $ref: "#/components/parameters/merged_entity"
        - $ref: "#/components/parameters/adapt"
        - $ref: "#/components/parameters/holder"
        - $ref: "#/components/parameters/record_format"
        - $ref: "#/components/parameters/resume"
      responses:
        "200": {$ref: "#/components/responses/Records"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/merged/parts:
    get:
      operationId: beginMerged
      summary: Begin an export of merged records. The answer comes once all are merged.
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/prefer"
        - $ref: "#/components/parameters/merged_publication"
        - $ref: "#/components/parameters/merged_since"
        - $ref: "#/components/parameters/merged_entity"
        - $ref: "#/components/parameters/adapt"
        - $ref: "#/components/parameters/holder"
        - $ref: "#/components/parameters/record_format"
        - $ref: "#/components/parameters/reader"
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/published/summary:
    get:
      operationId: publishedSummary
      summary: The latest publication, with the names of its fields
      parameters:
        - $ref: "#/components/parameters/dataset"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PublishedSummary"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/published/records:
    get:
      operationId: publishedRecords
      summary: A few published records as they were loaded
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: record, in: query, required: true, description: Up to 100 ids. Unknown ones are left out., schema: {type: array, items: {type: string}}}
        - {name: marc, in: query, description: Also give the MARC originals., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ShownRecords"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/published/comparison:
    get:
      operationId: publishedComparison
      summary: Two published records' score by the published rules, with the loaded fields behind each weight
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/id_l"
        - $ref: "#/components/parameters/id_r"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PairReasons"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/sources:
    get:
      operationId: getSources
      summary: Each source's health
      parameters:
        - $ref: "#/components/parameters/dataset"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sources"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/sources/survey:
    post:
      operationId: surveySources
      summary: Count each source's own duplicates and missing fields in the latest publication
      x-changes: true
      parameters:
        - $ref: "#/components/parameters/dataset"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sources"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/review:
    get:
      operationId: getReviewQueue
      summary: The undecided cases nearest to the published job's threshold
      description: A case is two entities, or one with its weakest match. It looks at up to 10,000 pairs.
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: below, in: query, description: Near misses in place of the weakest matches., schema: {type: boolean, default: false}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 20}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  publication: {type: integer, format: int64}
                  threshold: {type: number}
                  pairs: {type: integer, description: The pairs that it looked at.}
                  complete: {type: boolean, description: False if they are the nearest in a sample.}
                  more: {type: boolean, description: Whether there may be further cases.}
                  cases:
                    type: array
                    items:
                      type: object
                      properties:
                        id_l: {type: string}
                        id_r: {type: string}
                        score: {type: number}
                        entity_l: {type: string}
                        entity_r: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/published/largest:
    get:
      operationId: largestPublished
      summary: A page of the 200 largest published entities with several records
      parameters:
        - $ref: "#/components/parameters/dataset"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/page_limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LargestPublished"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/publications/{publication}/changes:
    get:
      operationId: publicationChanges
      summary: A page of the records that one publication changed
      description: A first publication lists none. A page may be short or empty before the last.
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: publication, in: path, required: true, schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/of_source"
        - {name: start, in: query, description: The next of the page before., schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/page_limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/overrides/latest:
    get:
      operationId: latestOverrides
      summary: A page of the overrides, newest first
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: id_l, in: query, description: With id_r it selects the decisions that join or part two records., schema: {type: string}}
        - {name: id_r, in: query, schema: {type: string}}
        - {name: entity_of, in: query, description: "Selects the decisions among the members of this record's published entity, which may have up to 100,000.", schema: {type: string}}
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/page_limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/OverridePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/entity/members:
    get:
      operationId: publishedMembers
      summary: A page of a published entity's members
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: id, in: query, description: A lasting id. A retired one gives its successor., schema: {type: string}}
        - {name: record, in: query, description: A member's id. Give either this or id., schema: {type: string}}
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/page_limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MemberPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/entity:
    get:
      operationId: publishedEntity
      summary: An entity of the latest publication, with all its members
      parameters:
        - $ref: "#/components/parameters/dataset"
        - {name: id, in: query, description: A lasting id. A retired one gives its successor., schema: {type: string}}
        - {name: record, in: query, description: A member's id. Give either this or id., schema: {type: string}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PublishedEntity"}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    certificate: {type: mutualTLS}

  parameters:
    ids: {name: ids, in: query, description: "For a first publication, a table from storeOldIds.", schema: {type: string}}
    most_entities: {name: limit, in: query, description: The most entities to give., schema: {type: integer, minimum: 0, maximum: 32768, default: 100}}
    with_records: {name: records, in: query, description: Also give their merged records., schema: {type: boolean}}
    publication: {name: publication, in: query, description: Any publication of the last day. The default is the latest. Required with part., schema: {type: integer, format: int64}}
    holder_name: {name: reader, in: query, description: "With it, the list of parts holds the publication as an export, through later ones and a trim. Renew and release that as any export.", schema: {type: string}}
    held_export: {name: export, in: query, description: The one that the list of parts has named., schema: {type: string}}
    since: {name: since, in: query, required: true, description: The publication to compare with. With 0 every record is new., schema: {type: integer, format: int64}}
    offset: {name: offset, in: query, description: The rows to pass over., schema: {type: integer, minimum: 0, maximum: 1000000, default: 0}}
    page_limit: {name: limit, in: query, description: The most rows to give., schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
    of_source: {name: source, in: query, description: Only the records of this source., schema: {type: string}}
    file:
      name: file
      in: path
      required: true
      schema: {type: string}
    dataset:
      name: dataset
      in: path
      required: true
      schema: {type: string}
    job:
      name: job
      in: path
      required: true
      schema: {type: string}
    reader_name:
      name: reader
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9_.-]{1,128}$"}
    reader:
      name: reader
      in: query
      description: Requests under one name are one read, which a drop of the job does not stop.
      schema: {type: string, pattern: "^[A-Za-z0-9_.-]{1,128}$"}
    key:
      name: Idempotency-Key
      in: header
      description: A request repeated under the same key is applied once. Other files or another job file under that key are refused.
      schema: {type: string, pattern: "^[A-Za-z0-9_.-]{1,128}$"}
    file_name:
      name: file
      in: query
      description: The name of a plain body. It gives the format and appears in messages.
      schema: {type: string}
    input_format:
      name: format
      in: query
      description: By default each file's extension decides.
      schema: {enum: [csv, spark-csv, quoted-csv, tsv, plain-tsv, jsonl, json, parquet, marc, mrc, marcxml, xml, marc-json, mrk]}
    id:
      name: id
      in: query
      description: The id column. In MARC, a control field, a subfield such as 999$c, oai or oai-end.
      schema: {type: string, default: id}
    source:
      name: source
      in: query
      description: Makes each id SOURCE:id.
      schema: {type: string}
    encoding:
      name: encoding
      in: query
      description: A character set, or marc8. Without it, text is UTF-8 unless a byte order mark says otherwise, and binary MARC may also be MARC-8.
      schema: {type: string}
    delimiter:
      name: delimiter
      in: query
      description: One character, or tab.
      schema: {type: string}
    skip_rows:
      name: skip_rows
      in: query
      description: The lines above a table's header.
      schema: {type: integer, minimum: 0}
    prefixed_ids:
      name: prefixed_ids
      in: query
      description: >-
        Says that the id lib1:7, loaded without a source or with the source lib1, is meant as the record 7 of lib1.
        Without it, a load that would make such a record part of a source, or would double that record, is refused.
        It also says that hexadecimal text and binary ids name the same records.
      schema: {type: boolean}
    oai_prefix:
      name: oai_prefix
      in: query
      description: >-
        Required with id=oai-end. A record's id is what follows this text in its OAI-PMH
        identifier, percent-decoded.
      schema: {type: string}
    partitions:
      name: partitions
      in: query
      description: >-
        Whether a folder such as v=2.0 names the text 2.0 or the number 2. Above JSON and Parquet,
        a value on which the two differ is refused without it.
      schema: {type: string, enum: [text, typed]}
    suppressed:
      name: suppressed
      in: query
      description: A subfield and its value, such as 942$n=1, that make a MARC record a deletion.
      schema: {type: string}
    progress_after:
      name: after
      in: query
      description: The batch is refused unless this is the version of its source's progress.
      schema: {type: integer, format: int64, minimum: 0}
    mark:
      name: mark
      in: query
      description: >-
        NAME=VALUE, which the source's progress keeps if the batch is saved, and until it is undone.
        An empty value removes the mark. It needs after.
      schema: {type: array, maxItems: 100, items: {type: string}}
    later_wins:
      name: later_wins
      in: query
      description: >-
        Says that a file of the load is meant to displace most records of an earlier one, which is
        otherwise refused.
      schema: {type: boolean}
    footer_bytes:
      name: footer_bytes
      in: query
      description: >-
        A bare Parquet body starts with a copy of so many of the file's last bytes: its footer, the
        footer's length and PAR1. The node then reads row groups as they come.
      schema: {type: integer, minimum: 0, maximum: 2097152}
    replace:
      name: replace
      in: query
      description: Makes the batch its source's whole holding.
      schema: {type: boolean}
    max_shrink:
      name: max_shrink
      in: query
      description: With replace, refuses a batch that lacks or rejects more than this percentage of the source's live records, and more than 10.
      schema: {type: number, minimum: 0, maximum: 100, default: 10}
    whole:
      name: whole
      in: query
      description: With replace, states that the dump is finished, as a max_shrink of 100 does. Unless it is damaged, it removes all that it lacks, held or not.
      schema: {type: boolean}
    allow_lost_fields:
      name: allow_lost_fields
      in: query
      description: With replace, takes a dump that has lost a field which most of the source's records have.
      schema: {type: boolean}
    position:
      name: position
      in: query
      description: |
        From /v1/position or a 409. If a change that began after it was confirmed first, the answer is 409.
        A change without a position counts as older than all others, but a load that only adds new ids passes
        if no change to its source has ever removed records. Another cluster's position gets 421.
      schema: {type: integer, format: int64, minimum: 0}
    rejects:
      name: rejects
      in: query
      description: Lists unreadable records in the receipt and loads the rest.
      schema: {type: boolean}
    wait:
      name: wait
      in: query
      description: Answers when the job ends, or after this many seconds.
      schema: {type: number, maximum: 300}
    min_score:
      name: min_score
      in: query
      description: The lowest score. By default all pairs are read, and entities use the job's threshold.
      schema: {type: number}
    records:
      name: record
      in: query
      description: Only these records' pairs.
      schema: {type: array, items: {type: string}}
    record:
      name: record
      in: query
      required: true
      description: A record's id.
      schema: {type: string}
    id_l:
      name: id_l
      in: query
      required: true
      description: A record's id.
      schema: {type: string}
    id_r:
      name: id_r
      in: query
      required: true
      description: A record's id.
      schema: {type: string}
    format:
      name: format
      in: query
      schema: {enum: [csv, spreadsheet, tsv, jsonl, json, parquet], default: csv}
    part:
      name: part
      in: query
      description: One of the parts listed for the same min_score, from 0. Each is a whole table.
      schema: {type: integer, minimum: 0}
    export: {name: export, in: path, required: true, schema: {type: string}}
    prefer: {name: prefer, in: query, description: "The sources whose members become the base, best first", schema: {type: array, items: {type: string}}}
    merged_publication: {name: publication, in: query, description: Any publication of the last day. The default is the latest, schema: {type: integer, format: int64}}
    adapt: {name: adapt, in: query, description: Adapt what MARC cannot hold instead of refusing it, schema: {type: boolean, default: false}}
    merged_entity: {name: entity, in: query, description: "Only this entity, or its successor if the id is retired. Not with since.", schema: {type: string}}
    merged_since: {name: since, in: query, description: "Only the entities that differ from this publication, and a deletion for each retired id", schema: {type: integer, minimum: 0}}
    holder: {name: source, in: query, description: Only the entities that this source holds, schema: {type: string}}
    record_format:
      name: format
      in: query
      schema: {type: string, enum: [csv, tsv, jsonl, json, parquet, spreadsheet, marc, marcxml]}
    resume:
      name: resume
      in: query
      description: LENGTH-CRC32C, in decimal, of the bytes already received. They are left out.
      schema: {type: string}

  requestBodies:
    Files:
      required: true
      content:
        multipart/form-data:
          schema:
            type: object
            properties:
              file: {type: array, items: {contentMediaType: application/octet-stream}}
        application/octet-stream: {}
    JobFile:
      required: true
      content: {application/yaml: {schema: {type: string}}}
    Form:
      content: {application/x-www-form-urlencoded: {}}

  responses:
    EntityLines:
      description: >-
        The first line is JSON: publication; items, each with entity_id, position, time, deleted and sources; and earliest, before which no time lies.
        A harvest adds next, unless it has ended, and as_of, before which no change lies that it lacks. A search adds total.
        Each further line is an item's place from 0, a space, and its MARCXML record without private fields.
      content: {text/plain: {}}
    Table:
      description: The same bytes from every node.
      content: {text/csv: {}, text/tab-separated-values: {}, application/jsonl: {}, application/json: {}, application/vnd.apache.parquet: {}}
    Export:
      description: OK
      content:
        application/json:
          schema:
            type: object
            required: [export, threads, parts]
            properties:
              export: {type: string}
              threads: {type: integer, description: The parts to fetch at once}
              parts: {type: array, items: {type: object, properties: {nodes: {type: array, items: {type: string}}}}}
    Records:
      description: The same bytes from every node.
      content: {text/csv: {}, text/tab-separated-values: {}, application/jsonl: {}, application/json: {}, application/vnd.apache.parquet: {}, application/marc: {}, application/marcxml+xml: {}}
    Error:
      description: |
        400 bad input, 403 not with this certificate, or a revoked or suspended one, 404 no such thing, 405 another method,
        409 overtaken or not committed yet, 410 the job failed or was cancelled, 413, 414 and 431 too large
        a body, URL or head, 421 a node or a position of another cluster, 500 damaged data or a fault, 503 unavailable or
        refused for now.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Reader:
      type: object
      properties:
        reader: {type: string}
    State: {enum: [queued, running, committed, failed, cancelled]}
    Error:
      type: object
      properties:
        kind: {enum: [bad_input, not_found, not_now, job_ended, damaged, internal]}
        message: {type: string}
        position: {type: integer, format: int64, description: Repeat a change that was overtaken with this.}
        upload: {type: string, description: Confirm this upload instead of sending its files again.}
        rejects: {type: array, items: {$ref: "#/components/schemas/Reject"}}
    Position:
      type: object
      properties:
        position: {type: integer, format: int64, description: "Below 2^53, and valid only in this cluster. Positions cannot be compared."}
    Health:
      type: object
      properties:
        node: {type: string}
        status: {type: string}
    Cluster:
      type: object
      properties:
        served_by: {type: string}
        version: {type: integer, description: The version at which all nodes write. `cluster upgrade` raises it.}
        tolerate: {type: integer}
        under_replicated: {type: [integer, "null"], description: "The files that lack a live copy, or a copy in a zone that could have one. Null while there is no leader to count them."}
        survives:
          type: [object, "null"]
          description: How many more machines, or else whole zones, the cluster can lose now. Null while there is no leader.
          properties:
            machines: {type: integer}
            zones: {type: integer}
        healed: {type: boolean, description: "Whether all files and votes are where they should be, and no lost zone is missed."}
        problem: {type: string, description: "Why the cluster has not healed, or empty."}
        expired: {type: array, items: {type: string}, description: The names of the dead members that no longer count.}
        following: {type: array, items: {$ref: "#/components/schemas/Following"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    Node:
      type: object
      properties:
        name: {type: string}
        address: {type: string}
        zone: {type: string}
        role: {enum: [storage, compute]}
        release: {type: string}
        up: {type: boolean}
        voter: {type: boolean}
        leader: {type: boolean}
        draining: {type: boolean}
        slow: {enum: [answers, syncs, reads, null], description: "What is slow about the node, compared with its peers. Work goes to other nodes meanwhile."}
        threads: {type: integer}
        memory_bytes: {type: integer}
        free_bytes: {type: integer}
    Datasets:
      type: object
      properties:
        datasets: {type: array, items: {$ref: "#/components/schemas/Dataset"}}
        dropped_but_published: {type: array, items: {type: string}, description: The dropped data sets whose publications still hold their records.}
    Dataset:
      type: object
      properties:
        name: {type: string}
        live: {$ref: "#/components/schemas/Counted"}
        counts: {$ref: "#/components/schemas/Counts"}
        fields: {type: array, items: {type: string}}
        sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
        batches: {type: array, items: {$ref: "#/components/schemas/Batch"}}
    Source:
      type: object
      properties:
        name: {type: string}
        live: {$ref: "#/components/schemas/Counted"}
        held: {$ref: "#/components/schemas/Counted"}
        held_since: {type: string, format: date-time}
        held_because: {type: string}
        counts: {$ref: "#/components/schemas/Counts"}
    Batch:
      type: object
      properties:
        batch: {type: integer}
        source: {type: [string, "null"]}
        replaces: {type: boolean}
        merged: {type: boolean, description: Whether compaction made it of several batches. It has the number and time of the last.}
        time: {type: string, format: date-time}
        files: {type: array, items: {type: string}, description: The first ten.}
        added: {$ref: "#/components/schemas/Counted"}
        replaced: {$ref: "#/components/schemas/Counted"}
        removed: {$ref: "#/components/schemas/Counted"}
        counts: {$ref: "#/components/schemas/Counts"}
    Counted: {type: integer, description: A number of records. It is left out if it was not cheap to count.}
    Counts:
      type: object
      properties:
        batches: {type: integer}
        records: {type: integer}
        deletions: {type: integer}
        bytes: {type: integer}
    Receipt:
      type: object
      properties:
        dataset: {type: string}
        batch: {type: integer}
        records: {type: integer}
        displaced: {type: integer}
        deletions: {type: integer}
        unknown: {$ref: "#/components/schemas/Counted"}
        unknown_ids: {type: array, items: {type: string}}
        renamed: {type: integer}
        rejected: {type: integer}
        lossy_originals: {type: object, properties: {records: {type: integer}, first: {type: string}}}
        added: {$ref: "#/components/schemas/Counted"}
        replaced: {$ref: "#/components/schemas/Counted"}
        removed: {$ref: "#/components/schemas/Counted"}
        live: {$ref: "#/components/schemas/Counted"}
        held: {$ref: "#/components/schemas/Counted"}
        held_because: {type: string}
        rejects: {type: array, items: {$ref: "#/components/schemas/Reject"}}
    Undone:
      type: object
      properties:
        dataset: {type: string}
        source: {type: string}
        undone: {$ref: "#/components/schemas/Batch"}
        live: {$ref: "#/components/schemas/Counted"}
        held: {$ref: "#/components/schemas/Counted"}
    Reject:
      type: object
      properties:
        file: {type: string}
        position: {type: string}
        cause: {type: string}
    Dropped:
      type: object
      properties:
        dropped: {type: string}
    Submitted:
      type: object
      properties:
        job: {type: string}
    Jobs:
      type: object
      properties:
        jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
    Job:
      type: object
      properties:
        job: {type: string}
        dataset: {type: string}
        state: {$ref: "#/components/schemas/State"}
        error: {type: [string, "null"]}
        submitted: {type: string}
        seconds: {type: [number, "null"]}
    Status:
      type: object
      properties:
        job: {type: string}
        dataset: {type: string}
        state: {$ref: "#/components/schemas/State"}
        error: {type: [string, "null"]}
        waiting_for: {type: [string, "null"]}
        phase: {type: string}
        progress: {type: number}
        comparisons_done: {type: integer, description: "Like comparisons, 0 once the job has ended. See the report then."}
        comparisons: {type: integer}
        seconds: {type: number}
        seconds_left: {type: [number, "null"]}
    Report:
      type: object
      properties:
        job: {type: string}
        dataset: {type: string}
        state: {$ref: "#/components/schemas/State"}
        error: {type: [string, "null"]}
        phase: {type: string}
        progress: {type: number}
        waiting_for: {type: [string, "null"]}
        threshold: {type: number, description: "The job file's threshold, once committed."}
        submitted_at: {type: integer}
        parent: {type: [string, "null"], description: "The job that it built on, once committed."}
        changed_records:
          type: [integer, "null"]
          description: The records that were added, changed or deleted since the parent. Null without a parent.
        full_because: {type: [string, "null"], description: Why a committed job has no parent.}
        records: {type: integer}
        pairs: {type: integer}
        comparisons: {type: integer, description: The pairs that this job's workers have scored.}
        workers_used: {type: integer, description: "All workers for a full job, and otherwise those that scored pairs. The balance holds among them."}
        result_bytes: {type: integer}
        stored_bytes: {type: integer}
        seconds: {$ref: "#/components/schemas/Seconds"}
        scores: {type: array, items: {$ref: "#/components/schemas/Score"}}
        score_bin_width:
          type: number
          description: >-
            0, unless the result has over 65,536 distinct scores. Then each entry of `scores` counts
            the pairs from its score up to that plus this width.
        heavy_copies:
          type: integer
          description: >-
            Let M be the mean pairs of a worker. This covers the blocks whose n records make over M/64 pairs,
            and counts each of their records once for every worker that gathered it, counted it or used it
            in an accepted task. The store's copies and relays do not count.
        heavy_copies_lower_bound:
          type: integer
          description: The sum of max(n, P * sqrt(2 / M)) over those blocks, where P is the pairs that a block owns.
        planned_heavy_copies: {type: integer}
        planned_balance: {type: number}
        fields: {type: array, items: {$ref: "#/components/schemas/FieldCounts"}}
        rules: {type: array, items: {$ref: "#/components/schemas/RuleCounts"}}
        warnings: {type: array, items: {type: string}}
        workers: {type: array, items: {$ref: "#/components/schemas/Worker"}}
        stages: {type: array, items: {$ref: "#/components/schemas/Stage"}}
        timeline: {type: array, items: {$ref: "#/components/schemas/Event"}}
    Seconds:
      type: object
      properties:
        total: {type: number}
        analysis: {type: number}
        plan: {type: number}
        match: {type: number}
        commit: {type: number}
    Score:
      type: object
      properties:
        score: {type: number}
        pairs: {type: integer}
    RuleCounts:
      type: object
      properties:
        rule: {type: integer, description: Counts from 1}
        records: {type: integer, description: The records that it gives a key}
    FieldCounts:
      type: object
      properties:
        name: {type: string}
        missing: {type: integer}
        not_numbers: {type: integer}
    Worker:
      type: object
      properties:
        name: {type: string}
        comparisons: {type: integer, description: "The pairs that it scored, also in cancelled or lost attempts. A dead worker keeps its last figures."}
        busy_seconds: {type: number, description: "Time with a task in flight, fetching and saving included, as a mean over its threads."}
        bytes_sent: {type: integer, description: "All that the node sent while the job lasted, for other runs and loads too."}
        peers: {type: integer, description: The nodes that it exchanged bytes with during the job.}
    Stage:
      type: object
      properties:
        name: {type: string}
        tasks_done: {type: integer}
        tasks: {type: integer}
        comparisons_done: {type: integer}
        comparisons: {type: integer}
        cost_done: {type: number}
        cost: {type: number}
    Event:
      type: object
      properties:
        time: {type: integer}
        type: {enum: [phase, stage_started, stage_ended, retry]}
        text: {type: string}
        takeover: {type: boolean, description: Only on the retry by which a new leader goes on.}
    Evaluation:
      type: object
      properties:
        precision: {type: number}
        recall: {type: number}
        f1: {type: number}
        true_positives: {type: integer}
        false_positives: {type: integer}
        false_negatives: {type: integer}
        unlabelled_matches: {type: integer}
        absent_pairs: {type: integer, description: True pairs with a record that the job lacks. No other figure counts them.}
        lost_in_blocking: {type: integer, description: Only with `sweep`.}
        lost_in_scoring: {type: integer, description: Only with `sweep`.}
        entities:
          type: object
          properties:
            precision: {type: number}
            recall: {type: number}
            f1: {type: number}
            true_positives: {type: integer}
            false_positives: {type: integer}
            false_negatives: {type: integer}
            largest: {type: integer}
            largest_id: {type: string}
        best: {$ref: "#/components/schemas/QualityAtThreshold"}
        sweep: {type: array, items: {$ref: "#/components/schemas/QualityAtThreshold"}}
    QualityAtThreshold:
      type: object
      properties:
        threshold: {type: number}
        precision: {type: number}
        recall: {type: number}
        f1: {type: number}
        true_positives: {type: integer}
        false_positives: {type: integer}
        false_negatives: {type: integer}
    Training:
      type: object
      properties:
        job_file: {type: string}
        records: {type: integer}
        pairs: {type: integer, description: The sampled pairs that training learned from.}
        matches: {type: integer, description: The labelled or estimated matches among those pairs.}
        within_sources: {type: integer, description: Those of the matches whose records have the same source.}
        partners: {type: number, description: How many of those matches the record of a match has on average.}
        prior: {type: number}
        threshold: {type: number}
        apart_below: {type: number}
        one_per_source: {type: boolean}
        levels:
          type: array
          items:
            type: object
            properties:
              field: {type: string}
              level: {type: string}
              m: {type: number, description: The level's share among matches.}
              u: {type: number, description: The level's share among random pairs.}
              weight: {type: number}
              fixed: {type: boolean}
        warnings: {type: array, items: {type: string}}
    Preview:
      type: object
      properties:
        records: {type: integer}
        blocks: {type: integer}
        pairs: {type: integer}
        pairs_at_most: {type: integer}
        split_blocks: {type: integer}
        tasks: {type: integer}
        workers: {type: integer}
        bytes_to_move: {type: integer}
        bytes_to_store: {type: integer, description: In a preview an estimate from a sample.}
        planned_balance: {type: number}
        planned_heavy_copies: {type: integer}
        heavy_copies_lower_bound: {type: integer}
        fields: {type: array, items: {$ref: "#/components/schemas/FieldCounts"}}
        rules: {type: array, items: {$ref: "#/components/schemas/RuleCounts"}}
        warnings: {type: array, items: {type: string}}
        largest_blocks: {type: array, items: {$ref: "#/components/schemas/Block"}}
        matrix: {type: [array, "null"], description: Null unless asked for, items: {$ref: "#/components/schemas/MatrixRow"}}
    MatrixRow:
      type: object
      description: A split block's records in each input partition that has any
      properties:
        key: {$ref: "#/components/schemas/Key"}
        partitions: {type: array, items: {type: integer}}
        records: {type: array, items: {type: integer}}
    Block:
      type: object
      properties:
        key: {$ref: "#/components/schemas/Key"}
        records: {type: integer}
        pairs: {type: integer}
        owned_pairs: {type: integer}
        sub_blocks: {type: integer}
        tiles: {type: integer}
        workers: {type: integer}
    Key:
      type: object
      description: In the plan of an earlier release's job, a key that today's normalizers do not make has rule 0 and empty lists.
      properties:
        rule: {type: integer}
        fields: {type: array, items: {type: string}}
        values: {type: array, items: {type: string}}
    Publications:
      type: object
      properties:
        publications: {type: array, items: {$ref: "#/components/schemas/Publication"}}
    Publication:
      type: object
      properties:
        publication: {type: integer, format: int64}
        time: {type: string, format: date-time}
        job: {type: string}
        reverts: {type: [integer, "null"], format: int64}
        records: {type: integer, format: int64}
        entities: {type: integer, format: int64}
        added: {type: integer, format: int64}
        removed: {type: integer, format: int64}
        edited: {type: integer, format: int64, description: Records whose content differs.}
        moved: {type: integer, format: int64, description: Records whose entity id differs.}
        sources: {type: array, items: {$ref: "#/components/schemas/SourceChanges"}}
    SourceChanges:
      type: object
      properties:
        source: {type: [string, "null"]}
        added: {type: integer, format: int64}
        removed: {type: integer, format: int64}
        edited: {type: integer, format: int64, description: Records whose content differs.}
        moved: {type: integer, format: int64, description: Records whose entity id differs.}
    Order:
      type: object
      properties:
        dataset: {type: string}
        order: {type: integer, format: int64}
    Sources:
      type: object
      properties:
        sources:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              live: {type: [integer, "null"], format: int64}
              last_load: {type: [string, "null"], format: date-time, description: Its last load or deletion that was saved and not undone.}
              rejected: {type: integer, format: int64, description: The rejects of its last load.}
              held: {type: integer, format: int64}
              survey:
                type: [object, "null"]
                properties:
                  records: {type: integer, format: int64}
                  duplicates: {type: integer, format: int64, description: Its records beyond its first in each entity.}
                  missing: {type: object, additionalProperties: {type: integer, format: int64}, description: "Its records without each field that the job reads, and that half of all records have."}
        surveyed:
          type: [object, "null"]
          properties:
            publication: {type: integer, format: int64}
            time: {type: string, format: date-time}
    OldIds:
      type: object
      properties:
        kept: {type: integer, format: int64, description: "The old ids whose records are in one entity, which has that id."}
        forwarded: {type: integer, format: int64, description: "Those whose records are in one entity, which has another id."}
        split: {type: integer, format: int64, description: Those whose records are in several entities.}
        unknown: {type: integer, format: int64, description: Those of which the job has no record.}
        rows: {type: integer, format: int64}
        unknown_rows: {type: integer, format: int64, description: The rows whose record the job lacks.}
    FirstPublication:
      type: object
      properties:
        publication: {type: [integer, "null"], format: int64, description: Null while it is under way.}
    Following:
      type: object
      properties:
        dataset: {type: string}
        publication: {type: integer, format: int64, description: "The order's latest, or 0."}
        halted: {type: boolean}
        reason: {type: [string, "null"], description: Why it is halted.}
        wrong_answers: {type: [string, "null"], description: "When and how a full job last differed from the rounds that had been published, if one did."}
        seconds_behind: {type: number, description: The age of the oldest saved change that is not published.}
        job: {type: [string, "null"]}
        new_rules_wait: {type: boolean}
        max_churn: {type: number}
        keep: {type: number}
    WatchedOrder:
      type: object
      properties:
        order: {$ref: "#/components/schemas/Following"}
        change: {type: integer, format: int64}
        published: {type: boolean}
    Stopped:
      type: object
      properties:
        stopped: {type: string}
    Trimmed:
      type: object
      properties:
        oldest: {type: integer, format: int64}
    PublishedLayout:
      type: object
      properties:
        export: {type: [string, "null"], description: Null without a reader.}
        publication: {type: integer, format: int64}
        threads: {type: integer}
        parts: {type: array, items: {$ref: "#/components/schemas/Part"}}
    LargestEntities:
      type: object
      properties:
        entities: {type: array, items: {$ref: "#/components/schemas/SizedEntity"}}
    SizedEntity:
      type: object
      properties:
        entity_id: {type: string}
        size: {type: integer}
    NearestPairs:
      type: object
      properties:
        threshold: {type: number}
        pairs: {type: array, items: {$ref: "#/components/schemas/NearPair"}}
        complete: {type: boolean, description: False if only a sample was searched.}
    NearPair:
      type: object
      properties:
        id_l: {type: string}
        id_r: {type: string}
        score: {type: number}
    PublishedSummary:
      type: object
      properties:
        publication: {type: integer}
        job: {type: string}
        records: {type: integer}
        entities: {type: integer}
        fields: {type: array, items: {type: string}}
    ShownRecords:
      type: object
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/ShownRecord"}}
    ShownRecord:
      type: object
      properties:
        id: {type: string}
        entity_id: {type: string}
        fields: {type: object, additionalProperties: {type: array, items: {type: string}}}
        marc: {type: [array, "null"], items: {$ref: "#/components/schemas/MarcLine"}}
        cut: {type: boolean, description: Whether the record was too long to give whole.}
    MarcLine:
      type: object
      properties:
        tag: {type: string, description: LDR for the leader.}
        indicators: {type: string}
        text: {type: string, description: That of the leader or a control field.}
        subfields: {type: array, items: {$ref: "#/components/schemas/Subfield"}}
    Subfield:
      type: object
      properties:
        code: {type: string}
        text: {type: string}
    PairReasons:
      type: object
      properties:
        compared: {type: boolean, description: Whether the records share a blocking key.}
        score: {type: number}
        prior: {type: number}
        threshold: {type: number}
        reasons: {type: array, items: {$ref: "#/components/schemas/Reason"}}
    Reason:
      type: object
      properties:
        comparison: {type: string}
        fields: {type: array, items: {type: string}}
        weight: {type: number}
    LargestPublished:
      type: object
      properties:
        total: {type: integer}
        entities: {type: array, items: {$ref: "#/components/schemas/LargeEntity"}}
    LargeEntity:
      type: object
      properties:
        entity_id: {type: string}
        size: {type: integer}
        first: {type: string}
    ChangePage:
      type: object
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/ChangedRecord"}}
        next: {type: [integer, "null"]}
    ChangedRecord:
      type: object
      properties:
        id: {type: string}
        old_entity_id: {type: [string, "null"]}
        new_entity_id: {type: [string, "null"]}
        edited: {type: boolean}
    OverridePage:
      type: object
      properties:
        total: {type: integer}
        decisions: {type: array, items: {$ref: "#/components/schemas/ListedOverride"}}
    ListedOverride:
      type: object
      properties:
        decision: {enum: [together, move, apart, split]}
        ids_l: {type: array, maxItems: 5, items: {type: string}}
        ids_r: {type: array, maxItems: 5, items: {type: string}}
        count_l: {type: integer}
        count_r: {type: integer}
        time: {type: string, format: date-time}
        by: {type: string}
        reason: {type: string}
    MemberPage:
      type: object
      properties:
        entity_id: {type: string}
        size: {type: integer, description: Only a lower bound if it is above a million.}
        first: {type: string}
        members: {type: array, items: {type: string}}
    PublishedEntity:
      type: object
      properties:
        entity_id: {type: string}
        members: {type: array, items: {type: string}}
    Layout:
      type: object
      properties:
        threads: {type: integer}
        parts: {type: array, items: {$ref: "#/components/schemas/Part"}}
    Part:
      type: object
      properties:
        nodes: {type: array, items: {type: string}}
    Entity:
      type: object
      properties:
        id: {type: string}
        size: {type: integer}
        members: {type: array, items: {type: string}}
    Neighbours:
      type: object
      properties:
        pairs: {type: integer}
        best: {type: array, items: {$ref: "#/components/schemas/Neighbour"}}
    Neighbour:
      type: object
      properties:
        id: {type: string}
        score: {type: number}
    Explanation:
      type: object
      properties:
        id_l: {type: string}
        id_r: {type: string}
        compared: {type: boolean}
        reason: {type: [string, "null"]}
        shared_keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        keys_l: {type: array, items: {$ref: "#/components/schemas/Key"}}
        keys_r: {type: array, items: {$ref: "#/components/schemas/Key"}}
        shared_key_count: {type: integer, description: A list of keys ends after 10000 keys or a million characters.}
        key_count_l: {type: integer}
        key_count_r: {type: integer}
        prior: {type: number}
        fields: {type: array, items: {$ref: "#/components/schemas/Comparison"}}
        score: {type: number}
        threshold: {type: number}
        match: {type: boolean}
        entities:
          type: [object, "null"]
          description: Null with pair_only.
          properties:
            entity_id_l: {type: string}
            entity_id_r: {type: string}
            together: {type: boolean}
            connected: {type: boolean, description: Whether any chain of matches connects them.}
            matches:
              type: array
              description: A chain from id_l to id_r. Empty if there is none. One that is too long for an answer ends early; explain its last record and id_r for the rest.
              items:
                type: object
                properties:
                  from: {type: string}
                  to: {type: string}
                  score: {type: [number, "null"], description: Null if an override makes this step.}
                  override: {$ref: "#/components/schemas/Override"}
            kept_apart:
              type: [object, "null"]
              description: The rule that parted two connected records, and a pair that it forbids.
              properties:
                rule: {enum: [apart_below, one_per_source, override]}
                override: {$ref: "#/components/schemas/Override"}
                id_l: {type: [string, "null"], description: Null if only the rule is known.}
                id_r: {type: [string, "null"]}
                score: {type: [number, "null"]}
                source: {type: [string, "null"]}
    Override:
      type: object
      properties:
        decision: {enum: [together, move, apart, split]}
        time: {type: string, format: date-time}
        by: {type: string}
        reason: {type: string}
    Comparison:
      type: object
      properties:
        field: {type: string}
        values_l: {type: array, items: {type: string}}
        values_r: {type: array, items: {type: string}}
        as_loaded:
          type: boolean
          description: Left out unless true. The values are not normalized, as the earlier release that ran the job did that differently.
        level: {type: string}
        weight: {type: number}
    Verdict:
      type: object
      properties:
        job: {type: string}
        ok: {type: boolean}
        files: {type: integer}
        pairs: {type: integer}
        rescored_pairs: {type: integer}
        faults: {type: array, items: {type: string}}
        copy_faults: {type: array, items: {type: string}}
