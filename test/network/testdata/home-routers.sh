#!/bin/bash
# v4's port forward comes after its peers' first datagrams, whose flow entries then hide it. v5 and v6 share a router
# without hairpinning. v7 and v8 are each behind a carrier-grade NAT. v9 sends from an address that it has not published.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 3 9; do add_host $index 4; done
add_home_router 40 4
add_home_router 50 5 6
forward_port 50 5 7405
forward_port 50 6 7406
MASQUERADE_FLAGS=fully-random add_home_router 70 7
MASQUERADE_FLAGS=fully-random add_home_router 80 8
# v9 never answers, so the chain starts only if the others are up before the first slot ends.
START_DELAY_SECONDS=60 create_network 10.201.{1,2,3,40}.2:7400 10.201.50.2:{7405,7406} 10.201.{70,80}.2:7400 10.201.9.3:7400
for index in 1 2 3 5 6 9; do start_validator $index; done
wait_until 60 has_status 1 'Unreachable *v4, v7, v8, v9 ' || report_failure "v1 does not reach exactly the others: $(get_status 1)"
forward_port 40 4 7400
for index in 4 7 8; do start_validator $index; done

# require_status INDEX PATTERN
require_status() { wait_until 90 has_status "$1" "$2" || report_failure "v$1's status lacks '$2': $(get_status "$1")"; }
wait_until 150 has_status 1 'Height *[0-9]' || report_failure "the chain has not started: $(get_status 1)"
require_status 4 'Unreachable *v9 '
require_status 5 'no link to v6: .*hairpinning'
require_status 7 "a NAT changes this validator's source port"
require_status 7 'no link to v8: both are behind a NAT'
require_status 1 'no link to v9: it sends from 10.201.9.2'
require_status 9 "cut off.*NAT"
has_status 1 'source port' && report_failure "v1, which has a public address, names a NAT"

echo "lan_addresses = { v6 = '192.168.6.2:7406' }" >>v5/config.toml
echo "lan_addresses = { v5 = '192.168.5.2:7405' }" >>v6/config.toml
for index in 5 6; do stop_process v$index && start_validator $index; done
require_status 5 'Unreachable *v9 '
require_status 6 'Unreachable *v9 '
report_pass "each link works, or the status names the cause"
