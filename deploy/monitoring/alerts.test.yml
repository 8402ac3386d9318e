# Run with `promtool test rules alerts.test.yml`. It covers the rules that are more than a threshold.
rule_files: [alerts.yml]
tests:
  - name: Late and unsigned sessions miss the objective, and timely ones do not
    interval: 1m
    input_series:
      - series: nestsig_session_duration_seconds_bucket{outcome="signed", le="2"}
        values: 0+1000x10 10990+990x9 20900+1000x19
      - series: nestsig_session_duration_seconds_count{outcome="signed"}
        values: 0+1000x40
      - series: nestsig_session_duration_seconds_count{outcome="unsigned"}
        values: 0+0x30 1+1x9
    promql_expr_test:
      - { expr: &firing 'count by (alertname, peer) (ALERTS{alertstate="firing"})', eval_time: 10m }
      - expr: *firing
        eval_time: 20m
        exp_samples: &missed [{ labels: '{alertname="NestsigLatencyObjectiveMissed"}', value: 1 }]
      - { expr: *firing, eval_time: 30m }
      - { expr: *firing, eval_time: 40m, exp_samples: *missed }

  - name: The first unknown outcome raises the alert, like a later one
    interval: 1m
    input_series:
      - series: nestsig_client_errors_total{client="payments", code="outcome_unknown"}
        values: _ _ 1+0x15 2+0x5
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: &unknown [{ labels: '{alertname="NestsigOutcomeUnknown"}', value: 1 }]
      - { expr: *firing, eval_time: 15m }
      - { expr: *firing, eval_time: 20m, exp_samples: *unknown }

  - name: Certificates alert 30 days ahead, and a node's own metric overrides its peers' view
    interval: 1m
    input_series:
      - series: nestsig_certificate_expiry_timestamp_seconds{node="alice", file="certificate"}
        values: &expiry 2592300+0x10
      - series: nestsig_peer_certificate_expiry_timestamp_seconds{node="coordinator", peer="alice"}
        values: *expiry
      - series: nestsig_peer_certificate_expiry_timestamp_seconds{node="coordinator", peer="payments"}
        values: *expiry
    promql_expr_test:
      - { expr: *firing, eval_time: 4m }
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="NestsigCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="NestsigPeerCertificateExpiring", peer="payments"}', value: 1 }

  - name: A freeze counts only when every replica has it
    interval: 1m
    input_series:
      - { series: 'nestsig_signer_frozen{node="alice", instance="a"}', values: 1+0x10 }
      - { series: 'nestsig_signer_frozen{node="alice", instance="b"}', values: 0+0x5 1+0x4 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="NestsigSignerPartlyFrozen"}', value: 1 }]
      - expr: *firing
        eval_time: 8m
        exp_samples: [{ labels: '{alertname="NestsigSignerFrozen"}', value: 1 }]

  - name: A quota of reserved nonces alerts at 80%, unless it is 0
    interval: 1m
    input_series:
      - { series: 'nestsig_nonce_quota{node="alice", kind="reserved"}', values: 100+0x20 }
      - { series: 'nestsig_issued_nonces{node="alice", kind="reserved"}', values: 80+0x9 81+0x10 }
      - { series: 'nestsig_nonce_quota{node="bob", kind="reserved"}', values: 0+0x20 }
      - { series: 'nestsig_issued_nonces{node="bob", kind="reserved"}', values: 0+0x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m }
      - expr: *firing
        eval_time: 16m
        exp_samples: [{ labels: '{alertname="NestsigReservationQuotaFilling"}', value: 1 }]

  - name: One of four store witnesses is a warning, and two are the quorum's loss
    interval: 1m
    input_series:
      - { series: 'nestsig_store_witness_up{instance="a", witness="1"}', values: 1+0x20 }
      - { series: 'nestsig_store_witness_up{instance="a", witness="2"}', values: 1+0x20 }
      - { series: 'nestsig_store_witness_up{instance="a", witness="3"}', values: 1+0x9 0+0x10 }
      - { series: 'nestsig_store_witness_up{instance="a", witness="4"}', values: 1+0x2 0+0x17 }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m }
      - expr: *firing
        eval_time: 9m
        exp_samples: [{ labels: '{alertname="NestsigStoreWitnessDown"}', value: 1 }]
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="NestsigStoreWitnessDown"}', value: 2 }
          - { labels: '{alertname="NestsigStoreWitnessQuorumLost"}', value: 1 }
