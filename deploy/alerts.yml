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
          and max without (instance) (cairn_healthy) == 0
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

      - alert: CairnDiskNearlyFull
        expr: max without (instance) (cairn_node_free_bytes) < 2e9
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full. Make room, or lower the budget."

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
