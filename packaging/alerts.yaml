# Alerts for Prometheus. Name this file in its rule_files.
groups:
  - name: evenmatch
    rules:
      - alert: EvenmatchNoLeader
        expr: absent(evenmatch_leader == 1)
        for: 5m
        annotations: {summary: "The cluster has no leader."}
      - alert: EvenmatchHealingStuck
        expr: evenmatch_files{state="short_of_copies"} > 0
        for: 30m
        annotations: {summary: "Files stay short of copies."}
      - alert: EvenmatchNodeDown
        expr: evenmatch_nodes{state="down"} > 0
        for: 10m
        annotations: {summary: "A node is down."}
      - alert: EvenmatchNodeSlow
        expr: evenmatch_slow_node
        for: 15m
        annotations: {summary: "{{ $labels.node }} is slow."}
      # Put your number of storage nodes here.
      - alert: EvenmatchNodesGone
        expr: max(evenmatch_storage_nodes{state="up"}) < 5
        for: 10m
        annotations: {summary: "Storage nodes have gone, or have expired."}
      - alert: EvenmatchFewLossesSurvived
        expr: evenmatch_survives{unit="machines"} < 2
        for: 10m
        annotations: {summary: "Two losses would lose data or stop the cluster."}
      # Remove this rule unless you have three zones.
      - alert: EvenmatchZoneMissing
        expr: evenmatch_survives{unit="zones"} == 0
        for: 10m
        annotations: {summary: "The loss of a zone would lose data or stop the cluster."}
      - alert: EvenmatchDiskFillsUp
        expr: predict_linear(evenmatch_disk_free_bytes[2d], 86400) < 0
        for: 30m
        annotations: {summary: "A disk will be full within a day."}
      - alert: EvenmatchJobStuck
        expr: sum(evenmatch_jobs{state="running"}) > 0 and sum(rate(evenmatch_tasks_total[5m])) == 0
        for: 10m
        annotations: {summary: "A job finishes no tasks."}
      - alert: EvenmatchFollowingBehind
        expr: evenmatch_follow_halted == 1 or evenmatch_follow_behind_seconds > 60
        for: 5m
        annotations: {summary: "The standing order of {{ $labels.dataset }} is halted or behind."}
      - alert: EvenmatchWrongAnswers
        expr: time() - evenmatch_follow_wrong_answers_timestamp_seconds < 86400
        annotations: {summary: "A full job of {{ $labels.dataset }} differs from what was published. `cluster status` says how."}
      # The ranges keep the wait going through a change of leader.
      - alert: EvenmatchPublicationStale
        expr: >-
          max by (dataset) (max_over_time(evenmatch_dataset_last_load_timestamp_seconds[1h]))
          > max by (dataset) (max_over_time(evenmatch_publication_timestamp_seconds[1h]))
          and time() - max by (dataset) (max_over_time(evenmatch_publication_timestamp_seconds[1h])) > 3600
        for: 36h
        annotations: {summary: "{{ $labels.dataset }} has loads that no publication has followed."}
      # This suits monthly feeds. Add a rule with a shorter time for your daily sources.
      - alert: EvenmatchSourceStale
        expr: time() - max by (dataset, source) (evenmatch_source_last_load_timestamp_seconds) > 35 * 86400
        for: 1h
        annotations: {summary: "{{ $labels.source }} has loaded nothing into {{ $labels.dataset }} for 35 days."}
      - alert: EvenmatchDumpsDoubtful
        expr: evenmatch_held_age_seconds > 7 * 86400
        for: 1h
        annotations: {summary: "The dumps of {{ $labels.source }} stay doubtful."}
