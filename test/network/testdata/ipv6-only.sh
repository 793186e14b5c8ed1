#!/bin/bash
# Every name has both address families. The wallet and v3, the only exit, have only IPv6.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 4; do add_host $index 46; done
for index in 3 9; do add_host $index 6; done
for index in 1 2 3 4; do printf '%s\n' "10.201.$index.2 v$index.test" "fd20:$index::2 v$index.test" >>hosts; done
add_filter fallback 'tcp dport 7400'
create_network v{1,2,3,4}.test:7400
start_network 4
start_paying_wallet
pay_recipient 9 wallet ipv6 90 || report_failure "the payment is not confirmed"
report_pass "hosts without IPv4 pay and mix"
