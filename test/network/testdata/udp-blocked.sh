#!/bin/bash
# The wallet's network blocks UDP, and later allows it.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 3 4 9; do add_host $index 4; done
add_filter wallet 'ip saddr 10.201.9.2 ip protocol udp'
create_network 10.201.{1,2,3,4}.2:7400
start_network 4
start_paying_wallet
pay_recipient 9 wallet over-websocket 90 || report_failure "the payment without UDP is not confirmed"
has_connections() { get_status 1 | grep -q "WebSocket ($1 connections)"; }
has_connections 1 || report_failure "the entry does not show one WebSocket connection"
nft delete table inet wallet
wait_until 240 has_connections 0 || report_failure "the wallet does not return to UDP"
pay_recipient 9 wallet over-udp 60 && has_connections 0 || report_failure "the payment over UDP is not confirmed"
report_pass "the wallet falls back to WebSocket and returns to UDP"
