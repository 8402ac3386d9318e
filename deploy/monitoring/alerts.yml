# Prometheus alert rules. They expect every nestsig process in a scrape job named "nestsig".
groups:
  - name: nestsig-safety
    rules:
      - alert: NestsigSignerRolledBack
        expr: >
          increase(nestsig_witness_conflicts_total[15m]) > 0
          or increase(nestsig_signer_nonce_erasures_total{cause="conflict"}[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} saw a witness conflict"
          description: >
            A signer was restored from a memory snapshot or cloned. The witness stopped it from
            reusing a nonce, but the copy contains the secret key. Find out who made it.
      - alert: NestsigChildQuarantined
        expr: nestsig_child_quarantined == 1 or increase(nestsig_quarantines_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} quarantined replica {{ $labels.replica }} of {{ $labels.child }}"
          description: The replica sent an invalid value, which no honest node does. Contact its owner.

  - name: nestsig-availability
    rules:
      - alert: NestsigProcessDown
        expr: up{job="nestsig"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: NestsigNodeNotReady
        expr: nestsig_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} cannot serve requests"
          description: Check the links to its witnesses or children.
      - alert: NestsigStoreUnavailable
        expr: nestsig_store_ready == 0 or increase(nestsig_store_failed_syncs_total[5m]) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The record store of {{ $labels.instance }} cannot commit"
          description: Check free disk space and, if the store is replicated, the other members.
      - alert: NestsigSessionsFailing
        expr: >
          sum(rate(nestsig_sessions_total{outcome="failed"}[5m]))
          / sum(rate(nestsig_sessions_total[5m])) > 0.001
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of signing sessions fail"
          description: Each failure names its culprits. Run `nestsig status`.
      - alert: NestsigChildDisconnected
        expr: nestsig_child_connected == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no link to replica {{ $labels.replica }} of {{ $labels.child }}"
      - alert: NestsigWitnessDisconnected
        expr: nestsig_signer_witness_connected == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no link to {{ $labels.witness }}"
      - alert: NestsigReloadFailed
        expr: nestsig_config_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} rejected its configuration"
          description: It runs on its previous settings and may fail to restart. The log names the cause.

  - name: nestsig-capacity
    rules:
      - alert: NestsigOverloaded
        expr: rate(nestsig_answers_total{code="overloaded"}[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} rejects {{ $value | humanize }} calls per second"
      - alert: NestsigFrequentHedges
        expr: sum(rate(nestsig_hedges_total[5m])) / sum(rate(nestsig_sessions_total[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Sessions need {{ $value | humanize }} hedges each"
          description: A signer is often slow. Follow the overdue replicas down the tree.
      - alert: NestsigSlowSyncs
        expr: histogram_quantile(0.99, rate(nestsig_store_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 commit on {{ $labels.instance }} takes {{ $value | humanizeDuration }}"
