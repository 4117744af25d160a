# In each test all is well, at the very edge, for ten minutes. Then one thing goes wrong, and only its alert fires,
# once it has lasted long enough.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: CustodyHalted
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_halted{job="custody-x",instance="a"}', values: 0x9 1x1 }
    promql_expr_test:
      - { expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyHalted"}', value: 1 }] }

  - name: CustodyBooksUnbalanced
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_books_balanced{job="custody-x",instance="a"}', values: 1x9 0x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyBooksUnbalanced"}', value: 1 }] }

  - name: CustodyLogStalled
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_log_age_seconds{job="custody-x",instance="a"}', values: 30x9 31x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyLogStalled"}', value: 1 }] }

  - name: CustodyUnconfirmed
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'gateway_unconfirmed{job="custody-x",instance="a"}', values: 1x12 }
      - { series: 'gateway_unconfirmed{job="custody-x",instance="b"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyUnconfirmed"}', value: 1 }] }

  - name: CustodyLogForked
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_alarm{code="log_forked",job="custody-x",instance="a"}', values: 0x9 1x1 }
      - { series: 'signer_log_forked{job="custody-x",instance="b"}', values: 0x9 1x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyLogForked"}', value: 2 }] }

  - name: CustodyLogCongested
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x14 }
      - { series: 'bulletin_queued_bytes{job="custody-x",instance="a"}', values: 100000x9 100001x4 }
    promql_expr_test:
      - { expr: *firing, eval_time: 12m, exp_samples: [] }
      - { expr: *firing, eval_time: 13m, exp_samples: [{ labels: '{alertname="CustodyLogCongested"}', value: 1 }] }

  - name: CustodyLeaderSlow
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x30 }
      - { series: 'bulletin_entry_wait_seconds_count{leader="b0",job="custody-x",instance="a"}', values: 0+60x30 }
      - { series: 'bulletin_entry_wait_seconds_sum{leader="b0",job="custody-x",instance="a"}', values: 0+24x15 420+60x14 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 28m, exp_samples: [{ labels: '{alertname="CustodyLeaderSlow"}', value: 1 }] }

  - name: CustodyNoGateway
    interval: 1m
    input_series:
      - { series: 'federation_position{job="custody-x",instance="a"}', values: 1x9 stale }
    promql_expr_test:
      - { expr: *firing, eval_time: 14m, exp_samples: [] }
      - { expr: *firing, eval_time: 15m, exp_samples: [{ labels: '{alertname="CustodyNoGateway"}', value: 1 }] }

  - name: CustodyKeyFrozen
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_key_margin{epoch="1",job="custody-x",instance="a"}', values: 1x9 -1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyKeyFrozen"}', value: 1 }] }

  - name: CustodyBadShare
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_cheating_dealers{job="custody-x",instance="a"}', values: 0x9 1x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyBadShare"}', value: 1 }] }

  - name: CustodyFalseComplaint
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_alarm{code="false_complaint",job="custody-x",instance="a"}', values: 0x9 1x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyFalseComplaint"}', value: 1 }] }

  - name: CustodyKeysExpiring
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_alarm{code="keys_expiring",job="custody-x",instance="a"}', values: 0x9 1x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyKeysExpiring"}', value: 1 }] }

  - name: CustodyPayoutsBehind
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_oldest_unrelayed_payout_seconds{job="custody-x",instance="a"}', values: 60x9 61x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyPayoutsBehind"}', value: 1 }] }

  - name: CustodyReserveLow
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="reserve_low",job="custody-x",instance="a"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyReserveLow"}', value: 1 }] }

  - name: CustodyStateDiffers
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_alarm{code="state_differs",job="custody-x",instance="a"}', values: 0x9 1x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyStateDiffers"}', value: 1 }] }

  - name: CustodyCoinsOrphaned
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x131 }
      - { series: 'federation_alarm{code="coins_orphaned",job="custody-x",instance="a"}', values: 0x9 1x121 }
    promql_expr_test:
      - { expr: *firing, eval_time: 129m, exp_samples: [] }
      - { expr: *firing, eval_time: 130m, exp_samples: [{ labels: '{alertname="CustodyCoinsOrphaned"}', value: 1 }] }

  - name: CustodyFeesTooHigh
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{job="custody-x",instance="a",code="fees_too_high"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyFeesTooHigh"}', value: 1 }] }

  - name: CustodyLedgerStalled
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{job="custody-x",instance="a",code="ledger_stalled"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyLedgerStalled"}', value: 1 }] }

  - name: CustodyFeeRateUnknown
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'federation_alarm{job="custody-x",instance="a",code="fee_rate_unknown"}', values: 0x9 1x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyFeeRateUnknown"}', value: 1 }] }

  - name: CustodyCoinsFrozen
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{job="custody-x",instance="a",code="coins_frozen"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyCoinsFrozen"}', value: 1 }] }

  - name: CustodyNoMargin
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x16 }
      - { series: 'federation_key_margin{epoch="1",job="custody-x",instance="a"}', values: 1x9 0x6 }
    promql_expr_test:
      - { expr: *firing, eval_time: 14m, exp_samples: [] }
      - { expr: *firing, eval_time: 15m, exp_samples: [{ labels: '{alertname="CustodyNoMargin"}', value: 1 }] }

  - name: CustodyLiquidityShort
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="liquidity_short",job="custody-x",instance="a"}', values: 0x9 1 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyLiquidityShort"}', value: 1 }] }

  - name: CustodyPaused
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="paused",job="custody-x",instance="a"}', values: 0x9 1 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyPaused"}', value: 1 }] }

  - name: CustodyPauseWanted
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="pause_wanted",job="custody-x",instance="a"}', values: 0x9 1 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyPauseWanted"}', value: 1 }] }

  - name: CustodyOutflowHigh
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="outflow_high",job="custody-x",instance="a"}', values: 0x9 1 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyOutflowHigh"}', value: 1 }] }

  - name: CustodyReserveShort
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'federation_alarm{code="reserve_short",job="custody-x",instance="a"}', values: 0x9 1x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyReserveShort"}', value: 1 }] }

  - name: CustodyNoReplicaMargin
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x16 }
      - { series: 'federation_replica_margin{job="custody-x",instance="a"}', values: 1x9 0x6 }
    promql_expr_test:
      - { expr: *firing, eval_time: 14m, exp_samples: [] }
      - { expr: *firing, eval_time: 15m, exp_samples: [{ labels: '{alertname="CustodyNoReplicaMargin"}', value: 1 }] }

  - name: CustodyReserveDraining
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="reserve_draining",job="custody-x",instance="a"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyReserveDraining"}', value: 1 }] }

  - name: CustodyMemberAbsent
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'federation_member_present{member="dave",job="custody-x",instance="a"}', values: 1x9 0x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyMemberAbsent"}', value: 1 }] }

  - name: CustodyMemberUnable
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'federation_alarm{code="members_absent",job="custody-x",instance="a"}', values: 0x9 1x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyMemberUnable"}', value: 1 }] }

  - name: CustodyReplicaAbsent
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'federation_alarm{code="replicas_absent",job="custody-x",instance="a"}', values: 0x9 1x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyReplicaAbsent"}', value: 1 }] }

  - name: CustodyWithdrawalsSlow
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="withdrawals_slow",job="custody-x",instance="a"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyWithdrawalsSlow"}', value: 1 }] }

  - name: CustodyNodesSlow
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'federation_alarm{code="nodes_slow",job="custody-x",instance="a"}', values: 0x9 1x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyNodesSlow"}', value: 1 }] }

  - name: CustodyMemberLedgerBehind
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'federation_member_tip_height{member="dave",job="custody-x",instance="a"}', values: 97x9 96x16 }
      - { series: 'federation_tip_height{job="custody-x",instance="a"}', values: 100x9 100x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyMemberLedgerBehind"}', value: 1 }] }

  - name: CustodySettlementBehind
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x21 }
      - { series: 'federation_settlement_lag_blocks{job="custody-x",instance="a"}', values: 2x9 3x11 }
    promql_expr_test:
      - { expr: *firing, eval_time: 19m, exp_samples: [] }
      - { expr: *firing, eval_time: 20m, exp_samples: [{ labels: '{alertname="CustodySettlementBehind"}', value: 1 }] }

  - name: CustodyCeremonyStalled
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x16 }
      - { series: 'federation_ceremony_running{job="custody-x",instance="a"}', values: 0x9 1x6 }
    promql_expr_test:
      - { expr: *firing, eval_time: 14m, exp_samples: [] }
      - { expr: *firing, eval_time: 15m, exp_samples: [{ labels: '{alertname="CustodyCeremonyStalled"}', value: 1 }] }

  - name: CustodyCeremonyAborted
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_ceremony_aborted{job="custody-x",instance="a"}', values: 0x9 1x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyCeremonyAborted"}', value: 1 }] }

  - name: CustodyHandoverOverdue
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_handover_age_seconds{job="custody-x",instance="a"}', values: 691200x9 691201x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyHandoverOverdue"}', value: 1 }] }

  - name: CustodyRetirementStalled
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="retirement_stalled",job="custody-x",instance="a"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyRetirementStalled"}', value: 1 }] }

  - name: CustodyDepositsStranded
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="deposits_stranded",job="custody-x",instance="a"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyDepositsStranded"}', value: 1 }] }

  - name: CustodyBequestFailed
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="bequest_failed",job="custody-x",instance="a"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyBequestFailed"}', value: 1 }] }

  - name: CustodyHistoryAtRisk
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x21 }
      - { series: 'federation_alarm{code="history_at_risk",job="custody-x",instance="a"}', values: 0x9 1x11 }
    promql_expr_test:
      - { expr: *firing, eval_time: 19m, exp_samples: [] }
      - { expr: *firing, eval_time: 20m, exp_samples: [{ labels: '{alertname="CustodyHistoryAtRisk"}', value: 1 }] }

  - name: CustodyTransactionStuck
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'federation_alarm{code="transaction_stuck",job="custody-x",instance="a"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyTransactionStuck"}', value: 1 }] }

  - name: CustodyTransactionUnsettled
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_oldest_flight_seconds{job="custody-x",instance="a"}', values: 14400x9 14401x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyTransactionUnsettled"}', value: 1 }] }

  - name: CustodyDepositsHeld
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'federation_held_deposits{job="custody-x",instance="a"}', values: 5x9 6x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyDepositsHeld"}', value: 1 }] }

  - name: CustodyNodeDown
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x13 }
      - { series: 'up{job="custody-x",instance="a"}', values: 1x9 0x3 }
    promql_expr_test:
      - { expr: *firing, eval_time: 11m, exp_samples: [] }
      - { expr: *firing, eval_time: 12m, exp_samples: [{ labels: '{alertname="CustodyNodeDown"}', value: 1 }] }

  - name: CustodySponsorNotReady
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x21 }
      - { series: 'sponsor_ready{job="custody-x",instance="a"}', values: 1x9 0x11 }
    promql_expr_test:
      - { expr: *firing, eval_time: 19m, exp_samples: [] }
      - { expr: *firing, eval_time: 20m, exp_samples: [{ labels: '{alertname="CustodySponsorNotReady"}', value: 1 }] }

  - name: CustodySponsorWalletLow
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'sponsor_balance_sats{job="custody-x",instance="a"}', values: 500x9 499x2 }
      - { series: 'sponsor_low_balance_sats{job="custody-x",instance="a"}', values: 500x12 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodySponsorWalletLow"}', value: 1 }] }

  - name: CustodyPayoutWithoutChild
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'sponsor_unhelped_transactions{job="custody-x",instance="a",kind="reshape"}', values: 5x26 }
      - { series: 'sponsor_unhelped_transactions{job="custody-x",instance="a",kind="payout"}', values: 0x9 2x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyPayoutWithoutChild"}', value: 1 }] }

  - name: CustodyReplicaWaits
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x12 }
      - { series: 'bulletin_awaited_replicas{job="custody-x",instance="a"}', values: 0x9 1x2 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - { expr: *firing, eval_time: 11m, exp_samples: [{ labels: '{alertname="CustodyReplicaWaits"}', value: 1 }] }

  - name: CustodyReplicaNotVoting
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x26 }
      - { series: 'bulletin_voting{job="custody-x",instance="a"}', values: 1x9 0x16 }
    promql_expr_test:
      - { expr: *firing, eval_time: 24m, exp_samples: [] }
      - { expr: *firing, eval_time: 25m, exp_samples: [{ labels: '{alertname="CustodyReplicaNotVoting"}', value: 1 }] }

  - name: CustodyDiskUnbounded
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x41 }
      - { series: 'node_disk_unbounded{job="custody-x",instance="a"}', values: 0x9 1x31 }
    promql_expr_test:
      - { expr: *firing, eval_time: 39m, exp_samples: [] }
      - { expr: *firing, eval_time: 40m, exp_samples: [{ labels: '{alertname="CustodyDiskUnbounded"}', value: 1 }] }

  - name: CustodyForgedBlocks
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x11 }
      - { series: 'bulletin_reader_forgeries_total{job="custody-x",instance="a"}', values: 0x9 1x1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - { expr: *firing, eval_time: 10m, exp_samples: [{ labels: '{alertname="CustodyForgedBlocks"}', value: 1 }] }

  - name: one stale gateway is no stalled log, and two that see a frozen key raise one alert
    interval: 1m
    input_series:
      - { series: federation_position, values: 1x10 }
      - { series: 'federation_log_age_seconds{instance="a"}', values: 0+60x10 }
      - { series: 'federation_log_age_seconds{instance="b"}', values: 0x10 }
      - { series: 'federation_key_margin{instance="a",epoch="3"}', values: -1x10 }
      - { series: 'federation_key_margin{instance="b",epoch="3"}', values: -1x10 }
    alert_rule_test:
      - { alertname: CustodyLogStalled, eval_time: 10m, exp_alerts: [] }
      - alertname: CustodyKeyFrozen
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, epoch: "3" }
            exp_annotations:
              summary: Epoch 3 has too few members to sign.
              runbook: docs/runbook.md#a-member-is-absent
