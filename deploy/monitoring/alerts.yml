# Prometheus alert rules. They expect every nestsig process in a scrape job named "nestsig".
# docs/runbook.md has a response to each, and alerts.test.yml the tests.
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
      - alert: NestsigChildQuarantined
        expr: nestsig_child_quarantined == 1 or increase(nestsig_quarantines_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} quarantined {{ $labels.child }} at {{ $labels.address }}"
      - alert: NestsigSignerFaulty
        expr: increase(nestsig_signer_faulty_batches_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.instance }} computed an invalid partial signature"
      - alert: NestsigRecordsMissing
        expr: nestsig_store_refused == 1 or nestsig_raft_diverged == 1
        labels: { severity: critical }
        annotations:
          summary: "The record store of {{ $labels.instance }} lacks or contradicts acknowledged records"
      - alert: NestsigStoreDamaged
        expr: nestsig_store_damaged == 1
        labels: { severity: critical }
        annotations:
          summary: "The record store of {{ $labels.instance }} has a corrupt block, and may keep erased signatures"
      - alert: NestsigFaultInjectionBuild
        expr: nestsig_build_info{fault_injection="true"}
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} accepts fault injection on its metrics port"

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
      - alert: NestsigStoreUnavailable
        expr: nestsig_store_ready == 0 or increase(nestsig_store_failed_syncs_total[5m]) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The record store of {{ $labels.instance }} cannot commit"
      - alert: NestsigSessionsFailing
        expr: >
          sum(rate(nestsig_sessions_total{outcome="failed"}[5m]))
          / sum(rate(nestsig_sessions_total[5m])) > 0.001
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of signing sessions fail"
      - alert: NestsigLatencyObjectiveMissed
        expr: >
          1 - sum(rate(nestsig_session_duration_seconds_bucket{outcome="signed", le=~"2(\\.0)?"}[5m]))
          / sum(rate(nestsig_session_duration_seconds_count[5m])) > 0.0001
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of signing calls get no signature within 2 s"
      # The second clause covers a series that appears with its first error.
      - alert: NestsigOutcomeUnknown
        expr: >
          increase(nestsig_client_errors_total{code="outcome_unknown"}[5m]) > 0
          or (nestsig_client_errors_total{code="outcome_unknown"}
            unless last_over_time(nestsig_client_errors_total[1h] offset 5m))
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.client }} got outcome_unknown from {{ $labels.instance }}"
      - alert: NestsigWitnessOnSignerHost
        expr: nestsig_signer_witness_local == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} refuses {{ $labels.witness }}, which runs on its own host"
      - alert: NestsigSignerFrozen
        expr: min by (node) (nestsig_signer_frozen) == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is frozen, so none of its trees can sign"
      - alert: NestsigSignerPartlyFrozen
        expr: max by (node) (nestsig_signer_frozen) > min by (node) (nestsig_signer_frozen)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Only some replicas of {{ $labels.node }} are frozen, and the others still sign"
      - alert: NestsigApproverFailing
        expr: nestsig_signer_approver_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.instance }} refuses requests because its approver does not answer"
      - alert: NestsigReservationsLost
        expr: >
          increase(nestsig_signer_lost_reservations_total[15m]) > 0
          or increase(nestsig_lost_reservations_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} reports {{ $value | humanize }} lost reservations"
      - alert: NestsigReservationRedundancyLost
        expr: nestsig_signer_table_members < 3
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.instance }} sees its reservations at {{ $value }} of 3 replicas"
      - alert: NestsigReplicaStillCordoned
        expr: nestsig_cordoned == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.instance }} has been cordoned for 6 hours"
      - alert: NestsigAuditLogFailing
        expr: nestsig_audit_log_failing == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log"
      - alert: NestsigNoLeader
        expr: nestsig_raft_leader_id == -1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no contact with a leader of the replicated store"
      - alert: NestsigLeaderUnstable
        expr: increase(nestsig_raft_leader_changes_total[15m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} saw {{ $value | humanize }} leader changes in 15 minutes"
      - alert: NestsigMemberLagging
        expr: nestsig_raft_apply_lag_seconds > 0.5 or nestsig_raft_replication_lag_entries > 10000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reports a lagging member of the replicated store"
      - alert: NestsigChildDisconnected
        expr: nestsig_child_connected == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no link to {{ $labels.child }} at {{ $labels.address }}"
      - alert: NestsigWitnessDisconnected
        expr: nestsig_signer_witness_connected == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no link to {{ $labels.witness }}"
      - alert: NestsigStoreWitnessDown
        expr: nestsig_store_witness_up == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets no vote from the store witness {{ $labels.witness }}"
      # A quorum of n witnesses is ceil(n / 2) + 1.
      - alert: NestsigStoreWitnessQuorumLost
        expr: >
          sum by (instance) (nestsig_store_witness_up)
          < ceil(count by (instance) (nestsig_store_witness_up) / 2) + 1
          and on (instance) nestsig_store_witness_up == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} store witnesses vote for {{ $labels.instance }}, which answers nothing"
      - alert: NestsigReloadFailed
        expr: nestsig_config_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} rejected its configuration"
      - alert: NestsigLogBlocked
        expr: increase(nestsig_log_lines_dropped_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops log lines because nothing reads its standard error"

  - name: nestsig-certificates
    rules:
      - alert: NestsigCertificateExpiring
        expr: nestsig_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "tls.{{ $labels.file }} of {{ $labels.node }} expires in {{ $value | humanizeDuration }}"
      - alert: NestsigCertificateExpiryImminent
        expr: nestsig_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: critical }
        annotations:
          summary: "tls.{{ $labels.file }} of {{ $labels.node }} expires in {{ $value | humanizeDuration }}"
      # Only for peers that export no expiry of their own: clients, approvers, PostgreSQL, and nodes
      # that another Prometheus scrapes.
      - alert: NestsigPeerCertificateExpiring
        expr: >
          min by (peer) (nestsig_peer_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
          unless on (peer) label_replace(nestsig_certificate_expiry_timestamp_seconds, "peer", "$1", "node", "(.*)")
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.peer }} expires in {{ $value | humanizeDuration }}"

  - name: nestsig-capacity
    rules:
      - alert: NestsigStoreDiskFilling
        expr: >
          nestsig_store_free_bytes / nestsig_store_capacity_bytes < 0.1
          or predict_linear(nestsig_store_free_bytes[6h], 4 * 86400) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The store's disk on {{ $labels.instance }} is 90% full, or will be full within 4 days"
      - alert: NestsigReservationQuotaFilling
        # Other trees' guarantees and other clients' shares can refuse a client from 7/8 * 15/16 = 82% on.
        expr: nestsig_issued_nonces{kind="reserved"} > 0.8 * nestsig_nonce_quota{kind="reserved"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.instance }} has used 80% of its quota of reserved nonces"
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
      - alert: NestsigSlowSyncs
        expr: histogram_quantile(0.99, rate(nestsig_store_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 commit on {{ $labels.instance }} takes {{ $value | humanizeDuration }}"
