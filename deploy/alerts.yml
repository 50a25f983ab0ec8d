# Each node that is scraped reports every series, hence the "without (instance)" throughout.

groups:
  - name: cairn
    rules:
      - alert: CairnSilent
        expr: max(up{job="cairn"}) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No node gives metrics. Run cairn status on one of the machines.

      - alert: CairnNotServing
        expr: min without (instance) (cairn_unserved_shards) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no owner. cairn status says what is being waited for."

      - alert: CairnNodeDown
        expr: max without (instance) (cairn_node_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down. Start it, or use cairn node replace."

      - alert: CairnCannotLoseANode
        expr: >
          max without (instance) (cairn_can_lose_nodes) == 0
          and (max without (instance) (cairn_ready) == 0
          or min without (node) (max without (instance) (cairn_node_up)) == 0)
        for: 15m
        labels: {severity: page}
        annotations:
          summary: One more failure may stop the server. Bring back or replace the missing nodes.

      - alert: CairnBudgetSpent
        expr: max without (instance) (cairn_budget_pressure) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Uploads or sends are refused. Use cairn budget set, or lower history.min_age.

      - alert: CairnBudgetRunningOut
        expr: max without (instance) (cairn_floor_full_in_seconds) < 30 * 86400
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: What must be kept fills the budget in {{ $value | humanizeDuration }}. Raise it.

      - alert: CairnCompactionNear
        expr: >
          sum without (node, part) (max without (instance) (cairn_disk_bytes))
          > 0.9 * max without (instance) (cairn_usable_bytes)
          unless max without (instance) (cairn_budget_cut_timestamp_seconds) > time() - 14 * 86400
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Old messages will soon be dropped for good. To keep them, use cairn budget set.

      - alert: CairnCompactionStarted
        expr: >
          max without (instance) (cairn_budget_cut_timestamp_seconds) > time() - 6 * 3600
          unless max without (instance)
          (max_over_time(cairn_budget_cut_timestamp_seconds[1d] offset 6h)) > time() - 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: Old messages are being dropped for good. cairn budget show says why.

      - alert: CairnHistoryShrinking
        expr: >
          time() - max without (instance) (cairn_history_start_timestamp_seconds)
          < 0.8 * (time() - 7 * 86400
          - max without (instance) (cairn_history_start_timestamp_seconds offset 7d))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: History is down to {{ $value | humanizeDuration }}, a fifth less than a week ago.

      - alert: CairnRoomFrozen
        expr: max without (instance) (cairn_frozen_rooms) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} rooms grew too much and take no events. cairn status names them."

      - alert: CairnRoomsUnsound
        expr: >
          max without (instance) (cairn_healthy) == 0 and max without (instance) (cairn_ready) == 1
          and min without (node) (max without (instance) (cairn_node_up)) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Some rooms are damaged, or have unverified state. cairn status names them.

      - alert: CairnDiskNearlyFull
        expr: max without (instance) (cairn_node_free_bytes) < 2e9
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full. Make room, or lower the budget."

      - alert: CairnBackupBehind
        expr: min without (instance) (cairn_backup_lag_seconds) > 15
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The continuous backup is {{ $value | humanizeDuration }} behind. Check its log.

      - alert: CairnSlowSends
        expr: >
          histogram_quantile(0.99, sum without (node) (max without (instance)
          (rate(cairn_request_seconds_bucket{kind="send"}[5m])))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The slowest sends take over a second. Look for a slow disk, or add a node.

      - alert: CairnFailingRequests
        expr: sum without (node) (max without (instance) (rate(cairn_failed_requests_total[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Requests of the kind {{ $labels.kind }} are failing. See the process logs."

      - alert: CairnFederationBehind
        expr: max without (instance) (cairn_federation_lag_seconds) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A server that answers is over five minutes behind. The dashboard names it.
