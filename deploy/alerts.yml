# Example Prometheus alert rules. They assume a scrape job named mixledger.
# "for" starts again whenever a fault pauses, so the rules with count_over_time add up its samples of 15 s instead.
groups:
  - name: mixledger
    rules:
      - alert: MixledgerValidatorDown
        expr: up{job="mixledger"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The validator does not answer."}
      - alert: MixledgerValidatorNotReady
        expr: mixledger_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The validator is cut off, degraded, catching up or abstaining, or blocks or payments have stopped. /readyz says which."}
      - alert: MixledgerValidatorUnstable
        expr: count_over_time((max without () (up{job="mixledger"} == 0 or mixledger_ready == 0))[15m:15s]) > 8
        labels: {severity: warning}
        annotations: {summary: "The validator was down or not ready for over 2 of the last 15 minutes. Check its power supply and link."}
      - alert: MixledgerBlocksStopped
        expr: mixledger_halted == 1
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "This validator has seen no block for four and a half slots. Payments are delayed, not lost."}
      - alert: MixledgerMemberDown
        expr: count_over_time((max without (state) (mixledger_member_down))[15m:15s]) > 8
        labels: {severity: warning}
        annotations: {summary: "Validator {{ $labels.member }} was unreachable, abstaining or degraded for over 2 of the last 15 minutes."}
      - alert: MixledgerQuorumMarginLow
        expr: mixledger_tolerated_failures < 1 or mixledger_quorum_margin_ratio < 0.1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "One more validator, or another tenth of the stake, can stop blocks."}
      - alert: MixledgerLayerDegraded
        expr: mixledger_layer_live / mixledger_layer_members < 0.8
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Less than 80% of layer {{ $labels.layer }} is live."}
      - alert: MixledgerLoopsFailing
        expr: mixledger_loop_failure_ratio > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A mix or a link drops or delays packets, which can be an attack on senders."}
      - alert: MixledgerMemberDegraded
        expr: count_over_time((mixledger_degraded_members > 0)[15m:15s]) > 8
        labels: {severity: warning}
        annotations: {summary: "A validator answers but loses, delays or drops traffic. The status page names it."}
      - alert: MixledgerDroppers
        expr: count_over_time((mixledger_bypassed_mixes > 0)[15m:15s]) > 4
        labels: {severity: warning}
        annotations: {summary: "A mix of the next layer loses this validator's test packets. The status names it under Droppers."}
      - alert: MixledgerHostUnsafe
        expr: mixledger_host_warnings > 0
        labels: {severity: warning}
        annotations: {summary: "The socket buffer is small, or keys can reach swap. The status says what to change."}
      - alert: MixledgerSocketOverflows
        expr: increase(mixledger_drops_total{reason="socket/socket_receive_overflow"}[15m]) > 100
        labels: {severity: warning}
        annotations: {summary: "The kernel discards datagrams before the validator reads them. Check the CPU and the socket buffer."}
      - alert: MixledgerMixLate
        expr: mixledger_mix_lateness_p99_seconds > 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Mix packets leave late. Check the CPU and uplink_mbit_s."}
      - alert: MixledgerPhonePortClosed
        expr: mixledger_phone_port_closed == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Phones cannot reach this entry. Forward its UDP and TCP port."}
      - alert: MixledgerEntryOverloaded
        expr: mixledger_phones_waiting > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "This entry's phones take turns. See the status row Capacity."}
      - alert: MixledgerClockOffset
        expr: abs(mixledger_clock_offset_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The wall clock differs from network time."}
      - alert: MixledgerDiskLow
        expr: mixledger_disk_free_bytes < 10 * 2^30
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Less than 10 GiB is left. Free space or move to a larger disk."}
      - alert: MixledgerDiskFillsSoon
        expr: mixledger_disk_days_until_full < 30
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The disk will be full within 30 days."}
      - alert: MixledgerHistoryAtRisk
        expr: mixledger_history_at_risk_segments > 0
        for: 2h
        labels: {severity: critical}
        annotations: {summary: "Too few validators hold some old blocks. Restart or replace the unreachable ones."}
      - alert: MixledgerProposalOpen
        expr: mixledger_unapproved_proposals > 0
        for: 10m
        labels: {severity: info}
        annotations: {summary: "A proposal awaits your decision. The page /network shows its effect."}
      - alert: MixledgerEquivocation
        expr: mixledger_equivocations > 0
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "A validator signed two conflicting votes."}
