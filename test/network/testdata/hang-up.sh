#!/bin/bash
# The terminal of a validator closes.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 3; do add_host $index 4; done
create_network 10.201.{1,2,3}.2:7400
start_network 3
kill -HUP "${PROCESS_IDS[v1]}"
get_height() { get_status 1 | awk '$1 == "Height" { print $2 + 0 }'; }
first_height=$(get_height)
has_later_block() { [ "$(get_height)" -gt "$first_height" ]; }
wait_until 60 has_later_block || report_failure "v1 saves no block after SIGHUP"
report_pass "SIGHUP changes nothing"
