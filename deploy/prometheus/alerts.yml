# `without (instance)` makes one alert of what several gateways report.
groups:
  # Money has stopped, or is at risk.
  - name: custody-critical
    rules:
      - alert: CustodyHalted
        expr: max without (instance) (federation_halted) == 1
        labels: { severity: critical }
        annotations:
          summary: "A settled block has left the ledger."
          runbook: docs/runbook.md#deep-reorganisation
      - alert: CustodyPaused
        expr: max without (instance) (federation_alarm{code="paused"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "The members have paused withdrawals and transfers."
          runbook: docs/runbook.md#pausing
      - alert: CustodyBooksUnbalanced
        expr: min without (instance) (federation_books_balanced) == 0
        labels: { severity: critical }
        annotations:
          summary: "The coins do not equal the liabilities and the reserve."
          runbook: docs/runbook.md#the-books-or-the-log-are-wrong
      - alert: CustodyLogStalled
        expr: min without (instance) (federation_log_age_seconds) > 30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No gateway has had a block of the log for {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#the-log-stands-still
      - alert: CustodyUnconfirmed
        expr: min without (instance) (gateway_unconfirmed) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Too few members confirm the log, so requests and reads get 503."
          runbook: docs/runbook.md#nothing-is-confirmed
      - alert: CustodyLogForked
        expr: max without (instance) (federation_alarm{code="log_forked"}) == 1 or signer_log_forked == 1
        labels: { severity: critical }
        annotations:
          summary: "The replicas have certified two branches of the log."
          runbook: docs/runbook.md#the-log-has-forked
      - alert: CustodyNoGateway
        expr: absent(federation_position)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No gateway reports on the federation, so most alerts are blind."
          runbook: docs/runbook.md#the-log-stands-still
      - alert: CustodyStateDiffers
        expr: max without (instance) (federation_alarm{code="state_differs"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "A member's state differs from a gateway's. Stop any upgrade."
          runbook: docs/runbook.md#a-state-differs
      - alert: CustodyKeyFrozen
        expr: min without (instance) (federation_key_margin) < 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Epoch {{ $labels.epoch }} has too few members to sign."
          runbook: docs/runbook.md#a-member-is-absent
      - alert: CustodyBadShare
        expr: max without (instance) (federation_cheating_dealers) > 0
        labels: { severity: warning }
        annotations:
          summary: "A member dealt a bad share of the active key. Replace it."
          runbook: docs/runbook.md#lost-key
      - alert: CustodyFalseComplaint
        expr: max without (instance) (federation_alarm{code="false_complaint"}) > 0
        labels: { severity: critical }
        annotations:
          summary: "A member complained of a good share, so its own share may be public. Rotate now."
          runbook: docs/runbook.md#false-complaint
      - alert: CustodyPayoutsBehind
        expr: max without (instance) (federation_oldest_unrelayed_payout_seconds) > 60
        labels: { severity: critical }
        annotations:
          summary: "A payout has waited {{ $value | humanizeDuration }} to reach the ledger."
          runbook: docs/runbook.md#payouts-are-behind
      - alert: CustodyReserveLow
        expr: max without (instance) (federation_alarm{code="reserve_low"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The reserve is at its floor, so sweeps wait and withdrawals may be refused."
          runbook: docs/runbook.md#the-reserve-is-low
      - alert: CustodyFeesTooHigh
        expr: max without (instance) (federation_alarm{code="fees_too_high"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The ledger asks more than max_fee_rate, so requests are turned away."
          runbook: docs/runbook.md#fees-are-too-high
      - alert: CustodyLedgerStalled
        expr: max without (instance) (federation_alarm{code="ledger_stalled"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No block has settled for twelve block intervals."
          runbook: docs/runbook.md#the-ledger-stands-still
      - alert: CustodyCoinsOrphaned
        expr: max without (instance) (federation_alarm{code="coins_orphaned"}) == 1
        for: 2h
        labels: { severity: critical }
        annotations:
          summary: "Transactions from lost blocks have not come back."
          runbook: docs/runbook.md#deep-reorganisation
      - alert: CustodyCoinsFrozen
        expr: max without (instance) (federation_alarm{code="coins_frozen"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Depositors' money lies under a retired key, whose operators may have left."
          runbook: docs/runbook.md#coins-under-a-retired-key

  # These can wait for working hours.
  - name: custody-warnings
    rules:
      - alert: CustodyNoMargin
        expr: min without (instance) (federation_key_margin) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Epoch {{ $labels.epoch }} cannot stand another failure."
          runbook: docs/runbook.md#a-member-is-absent
      - alert: CustodyNoReplicaMargin
        expr: max without (instance) (federation_replica_margin) <= 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The log cannot stand the failure of another replica."
          runbook: docs/runbook.md#lost-replica-machine
      - alert: CustodyMemberUnable
        expr: max without (instance) (federation_alarm{code="members_absent"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A key cannot count on all its members. `custody status` names them."
          runbook: docs/runbook.md#a-member-is-absent
      - alert: CustodyReplicaAbsent
        expr: max without (instance) (federation_alarm{code="replicas_absent"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A replica does not vote, or lacks a link. `custody status` names it."
          runbook: docs/runbook.md#lost-replica-machine
      - alert: CustodyWithdrawalsSlow
        expr: max without (instance) (federation_alarm{code="withdrawals_slow"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Withdrawals are overdue. `custody status` names the stage and the nodes."
          runbook: docs/runbook.md#withdrawals-are-slow
      - alert: CustodyNodesSlow
        expr: max without (instance) (federation_alarm{code="nodes_slow"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A signer or a replica is slow. `custody status` names it, and the cause."
          runbook: docs/runbook.md#withdrawals-are-slow
      - alert: CustodyPauseWanted
        expr: max without (instance) (federation_alarm{code="pause_wanted"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "A member votes to pause, and waits for others."
          runbook: docs/runbook.md#pausing
      - alert: CustodyOutflowHigh
        expr: max without (instance) (federation_alarm{code="outflow_high"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Withdrawals have used over a third of the outflow limit."
          runbook: docs/runbook.md#outflow-is-high
      - alert: CustodyLiquidityShort
        expr: max without (instance) (federation_alarm{code="liquidity_short"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "Valid requests are being deferred or refused for want of free coins."
          runbook: docs/runbook.md#no-free-coins
      - alert: CustodyFeeRateUnknown
        expr: max without (instance) (federation_alarm{code="fee_rate_unknown"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Too few members have a fee estimate, so the fee rate may be old."
          runbook: docs/runbook.md#the-fee-rate-is-unknown
      - alert: CustodyReserveShort
        expr: max without (instance) (federation_alarm{code="reserve_short"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The reserve cannot pay for a handover at max_fee_rate."
          runbook: docs/runbook.md#the-reserve-is-low
      - alert: CustodyReserveDraining
        expr: max without (instance) (federation_alarm{code="reserve_draining"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "At this rate, ledger fees take the reserve to its floor within three days."
          runbook: docs/runbook.md#the-reserve-is-low
      - alert: CustodyKeysExpiring
        expr: max without (instance) (federation_alarm{code="keys_expiring"}) > 0
        labels: { severity: warning }
        annotations:
          summary: "A member's keys must be renewed by the next rotation."
          runbook: docs/runbook.md#keys-expire
      - alert: CustodyMemberAbsent
        expr: max without (instance) (federation_member_present) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} has stopped reporting."
          runbook: docs/runbook.md#a-member-is-absent
      - alert: CustodyMemberLedgerBehind
        expr: max without (instance) (federation_tip_height - ignoring (member) group_right federation_member_tip_height) > 3
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The ledger node of {{ $labels.member }} is {{ $value }} blocks behind."
          runbook: docs/runbook.md#a-member-is-absent
      - alert: CustodySettlementBehind
        expr: max without (instance) (federation_settlement_lag_blocks) > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} blocks are deep enough, but not settled."
          runbook: docs/runbook.md#a-member-is-absent
      - alert: CustodyCeremonyStalled
        expr: max without (instance) (federation_ceremony_running) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A ceremony has been running for five minutes."
          runbook: docs/runbook.md#stalled-ceremony
      - alert: CustodyCeremonyAborted
        expr: max without (instance) (federation_ceremony_aborted) == 1
        labels: { severity: warning }
        annotations:
          summary: "The last ceremony was aborted."
          runbook: docs/runbook.md#stalled-ceremony
      # For a grace window of a week. Set it to yours, and a day.
      - alert: CustodyHandoverOverdue
        expr: max without (instance) (federation_handover_age_seconds) > 8 * 86400
        labels: { severity: warning }
        annotations:
          summary: "An old epoch has not retired after {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#stalled-sweep
      - alert: CustodyRetirementStalled
        expr: max without (instance) (federation_alarm{code="retirement_stalled"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "What an old epoch must hand over before it retires is not being mined."
          runbook: docs/runbook.md#stalled-sweep
      - alert: CustodyDepositsStranded
        expr: max without (instance) (federation_alarm{code="deposits_stranded"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A deposit to an old address cannot be moved to the active key."
          runbook: docs/runbook.md#a-late-deposit-cannot-move
      - alert: CustodyBequestFailed
        expr: max without (instance) (federation_alarm{code="bequest_failed"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The active committee could not inherit a retired key."
          runbook: docs/runbook.md#a-key-is-not-inherited
      - alert: CustodyHistoryAtRisk
        expr: max without (instance) (federation_alarm{code="history_at_risk"}) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Too few replicas hold a finished segment of the log."
          runbook: docs/runbook.md#history-has-too-few-copies
      - alert: CustodyTransactionStuck
        expr: max without (instance) (federation_alarm{code="transaction_stuck"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A transaction has been left out of more than three blocks."
          runbook: docs/runbook.md#stuck-fees
      - alert: CustodyTransactionUnsettled
        expr: max without (instance) (federation_oldest_flight_seconds) > 4 * 3600
        labels: { severity: warning }
        annotations:
          summary: "A transaction has not settled after {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#stuck-fees
      # Dust may stay held for ever, so only news is worth an alert.
      - alert: CustodyDepositsHeld
        expr: max without (instance) (federation_held_deposits - min_over_time(federation_held_deposits[1d])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} more deposits are held than within the last day."
          runbook: docs/runbook.md#late-deposit

  # Your own nodes.
  - name: custody-nodes
    rules:
      - alert: CustodyNodeDown
        expr: up{job=~"custody-.*"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer."
          runbook: docs/runbook.md#a-node-will-not-start
      - alert: CustodySponsorNotReady
        expr: sponsor_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The sponsor at {{ $labels.instance }} cannot raise fees. Its /readyz says why."
          runbook: docs/runbook.md#a-sponsor-cannot-help
      - alert: CustodySponsorWalletLow
        expr: sponsor_balance_sats < sponsor_low_balance_sats
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The sponsor at {{ $labels.instance }} has only {{ $value }} sat."
          runbook: docs/runbook.md#a-sponsor-cannot-help
      # A wallet may need a block to split its coins.
      - alert: CustodyPayoutWithoutChild
        expr: sponsor_unhelped_transactions{kind="payout"} > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} stuck payouts pay too little, and the sponsor at {{ $labels.instance }} can give them no child."
          runbook: docs/runbook.md#a-sponsor-cannot-help
      - alert: CustodyReplicaWaits
        expr: bulletin_awaited_replicas > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The replica at {{ $labels.instance }} waits for {{ $value }} signers or replicas, which its /readyz names."
          runbook: docs/runbook.md#the-replicas-wait
      - alert: CustodyReplicaNotVoting
        expr: bulletin_voting == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The replica at {{ $labels.instance }} takes no part in consensus."
          runbook: docs/runbook.md#lost-replica-machine
      - alert: CustodyDiskUnbounded
        expr: node_disk_unbounded == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The node at {{ $labels.instance }} cannot archive or prune, so its disk will fill up. Its log says why."
          runbook: docs/runbook.md#disks-fill-up
      - alert: CustodyLogCongested
        expr: bulletin_queued_bytes > 100000 or bulletin_timeout_stretch > 1
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "The log does not keep up at {{ $labels.instance }}: entries queue, or its timeouts fail."
          runbook: docs/runbook.md#the-log-is-congested
      - alert: CustodyLeaderSlow
        expr: rate(bulletin_entry_wait_seconds_sum[5m]) / rate(bulletin_entry_wait_seconds_count[5m]) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Under the log's leader {{ $labels.leader }}, entries wait over half a second at {{ $labels.instance }}."
          runbook: docs/runbook.md#the-log-is-congested
      - alert: CustodyForgedBlocks
        expr: bulletin_reader_forgeries_total > 0
        labels: { severity: warning }
        annotations:
          summary: "A replica has sent {{ $labels.instance }} blocks that do not verify."
          runbook: docs/runbook.md#the-books-or-the-log-are-wrong
