# promtool test rules alerts_test.yml
rule_files: [alerts.yml, network-alerts.yml]
evaluation_interval: 15s
tests:
  - name: a member keeps dropping off, and its state changes
    interval: 15s
    input_series:
      - series: 'mixledger_member_down{member="v7",state="unreachable"}'
        values: '1 1 stale _ 1 1 stale _ 1 1 stale _ 1 1 stale _ 1 1 stale _ 1 1 stale _'
      - series: 'mixledger_member_down{member="v7",state="degraded"}'
        values: '_ _ 1 stale _ _ 1 stale _ _ 1 stale _ _ 1 stale _ _ 1 stale _ _ 1 stale'
    alert_rule_test:
      - eval_time: 3m45s
        alertname: MixledgerMemberDown
        exp_alerts:
          - exp_labels: {severity: warning, member: v7}
            exp_annotations: {summary: "Validator v7 was unreachable, abstaining or degraded for over 2 of the last 15 minutes."}
      - eval_time: 5m45s
        alertname: MixledgerMemberDown
        exp_alerts:
          - exp_labels: {severity: warning, member: v7}
            exp_annotations: {summary: "Validator v7 was unreachable, abstaining or degraded for over 2 of the last 15 minutes."}
      - eval_time: 20m
        alertname: MixledgerMemberDown
        exp_alerts: []
  - name: a member stays down, and another restarts once
    interval: 15s
    input_series:
      - series: 'mixledger_member_down{member="v7",state="unreachable"}'
        values: '1x20'
      - series: 'mixledger_member_down{member="v1",state="unreachable"}'
        values: '1x3 stale'
    alert_rule_test:
      - eval_time: 1m30s
        alertname: MixledgerMemberDown
        exp_alerts: []
      - eval_time: 2m15s
        alertname: MixledgerMemberDown
        exp_alerts:
          - exp_labels: {severity: warning, member: v7}
            exp_annotations: {summary: "Validator v7 was unreachable, abstaining or degraded for over 2 of the last 15 minutes."}
  - name: the validator itself keeps dropping off
    interval: 15s
    input_series:
      - series: 'up{job="mixledger"}'
        values: '0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1'
      - series: 'mixledger_ready{job="mixledger"}'
        values: 'stale 0 1 1 stale 0 1 1 stale 0 1 1 stale 0 1 1 stale 0 1 1 stale 0 1 1'
    alert_rule_test:
      - eval_time: 1m
        alertname: MixledgerValidatorUnstable
        exp_alerts: []
      - eval_time: 5m45s
        alertname: MixledgerValidatorUnstable
        exp_alerts:
          - exp_labels: {severity: warning, job: mixledger}
            exp_annotations: {summary: "The validator was down or not ready for over 2 of the last 15 minutes. Check its power supply and link."}
  - name: a mix drops packets
    interval: 15s
    input_series:
      - series: 'mixledger_bypassed_mixes'
        values: '0x7 1x11 0x80'
    alert_rule_test:
      - eval_time: 1m45s
        alertname: MixledgerDroppers
        exp_alerts: []
      - eval_time: 4m
        alertname: MixledgerDroppers
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A mix of the next layer loses this validator's test packets. The status names it under Droppers."}
      - eval_time: 20m
        alertname: MixledgerDroppers
        exp_alerts: []
  - name: the host has a small socket buffer
    interval: 15s
    input_series:
      - series: 'mixledger_host_warnings'
        values: '1x8'
      - series: 'mixledger_drops_total{reason="socket/socket_receive_overflow"}'
        values: '1+50x8'
    alert_rule_test:
      - eval_time: 2m
        alertname: MixledgerHostUnsafe
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The socket buffer is small, or keys can reach swap. The status says what to change."}
      - eval_time: 2m
        alertname: MixledgerSocketOverflows
        exp_alerts:
          - exp_labels: {severity: warning, reason: socket/socket_receive_overflow}
            exp_annotations: {summary: "The kernel discards datagrams before the validator reads them. Check the CPU and the socket buffer."}
  - name: the observer restarts, one member stays silent, and a proposal has no approval yet
    interval: 1m
    input_series:
      - series: mixledger_network_ready_stake_ratio
        values: '0.95 0 0.5 0.95x70 0.7x10'
      - series: 'mixledger_network_member_reporting{member="v7"}'
        values: '0x80'
      - series: 'mixledger_network_member_reporting{member="v8"}'
        values: '1 0 0 1x80'
      - series: 'mixledger_network_proposal_approved_ratio{proposal="3"}'
        values: '0x20'
    alert_rule_test:
      - eval_time: 2m45s
        alertname: MixledgerNetworkMarginLow
        exp_alerts: []
      - eval_time: 80m
        alertname: MixledgerNetworkMarginLow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "One more validator, or another tenth of the stake, can stop blocks."}
      - eval_time: 65m
        alertname: MixledgerNetworkMemberSilent
        exp_alerts:
          - exp_labels: {severity: warning, member: v7}
            exp_annotations: {summary: "Validator v7 has sent no valid summary for an hour."}
      - eval_time: 15m
        alertname: MixledgerNetworkProposalOpen
        exp_alerts:
          - exp_labels: {severity: info, proposal: "3"}
            exp_annotations: {summary: "Proposal 3 awaits the operators' decision."}
