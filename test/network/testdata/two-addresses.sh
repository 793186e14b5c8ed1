#!/bin/bash
# The only entry publishes an address that is not its default source. The wallet's firewall admits only replies.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 3 4 9; do add_host $index 4; done
ip -n host1 addr add 10.201.1.3/24 dev eth0
add_filter wallet 'ip daddr 10.201.9.2 ct state new' 'tcp dport 7400'
create_network 10.201.1.3:7400 10.201.{2,3,4}.2:7400
start_network 4
start_paying_wallet
pay_recipient 9 wallet second-address 90 || report_failure "the payment is not confirmed"
report_pass "the entry replies from the address that was used"
