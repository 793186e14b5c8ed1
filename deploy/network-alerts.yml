# Example Prometheus alert rules for the whole network. They assume a scrape job named mixledger-network, with the
# metrics_path /network/metrics. alerts.yml has the rules for one's own validator.
groups:
  - name: mixledger-network
    rules:
      - alert: MixledgerNetworkUnobserved
        expr: up{job="mixledger-network"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No validator delivers the network's report."}
      - alert: MixledgerNetworkHalted
        expr: mixledger_network_halted == 1
        labels: {severity: critical}
        annotations: {summary: "The observer has seen no block for four and a half slots. Payments are delayed, not lost."}
      - alert: MixledgerNetworkMarginLow
        expr: mixledger_network_tolerated_failures < 1 or mixledger_network_ready_stake_ratio < 2 / 3 + 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "One more validator, or another tenth of the stake, can stop blocks."}
      - alert: MixledgerNetworkMemberSilent
        expr: mixledger_network_member_reporting == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Validator {{ $labels.member }} has sent no valid summary for an hour."}
      - alert: MixledgerNetworkMemberDiskLow
        expr: mixledger_network_member_disk_days_until_full < 30 or mixledger_network_member_disk_free_bytes < 10e9
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The disk of validator {{ $labels.member }} is nearly full."}
      - alert: MixledgerNetworkMemberLate
        expr: mixledger_network_member_mix_lateness_p99_seconds > 0.2
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The mix packets of validator {{ $labels.member }} leave late."}
      - alert: MixledgerNetworkProposalOpen
        expr: mixledger_network_proposal_approved_ratio
        for: 10m
        labels: {severity: info}
        annotations: {summary: "Proposal {{ $labels.proposal }} awaits the operators' decision."}
