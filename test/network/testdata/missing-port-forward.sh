#!/bin/bash
# v1, one of two entries, is behind a stateful firewall without a port forward. Validators reach it, because it sends first.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 3 4 5 6 9; do add_host $index 4; done
add_filter firewall 'ip daddr 10.201.1.2 th dport 7400 ct state new'
create_network 10.201.{1,2,3,4,5,6}.2:7400
start_network 6 2
wait_until 90 has_status 1 'phones cannot reach this entry' || report_failure "v1's status has no warning"
grep -q 'phones cannot reach this entry' v1.log || report_failure "v1's log has no warning"
wait_until 60 has_status 2 'Layer 1 *1 of 2 live' || report_failure "the directory still sends phones to v1"
is_ready 1 && report_failure "v1 is ready although it does not mix"
start_paying_wallet
pay_recipient 9 wallet other-entry 90 || report_failure "the payment is not confirmed"
grep -q 'phones cannot reach this entry' v[2-6].log && report_failure "a reachable validator warns"
nft delete table inet firewall
wait_until 90 has_status 2 'Layer 1 *2 of 2 live' || report_failure "v1 does not return once its port is open"
report_pass "the operator is told, and phones use the other entry"
