#!/bin/bash
# The link to v4 silently drops IP packets above 1,420 B. v4 must keep up through a block of several datagrams.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 3 4; do
	add_host $index 4
	ip -n host$index link set eth0 gso_max_segs 1 # segment before the veth, as a real interface does
done
ip -n host4 link set eth0 mtu 1420 # the router's end keeps 1,500, so it sends no ICMP
create_network 10.201.{1,2,3,4}.2:7400
start_network 4
wait_until 60 is_ready 4 || abort_setup "v4 is not ready on an idle chain"

enrolment_pids=()
for index in $(seq 50); do create_key account$index.key; done
for index in $(seq 50); do
	"$BINARY" registrar enrol-key "$("$BINARY" key show account$index.key)" --key registrar.key --timeout 60s >>office.log 2>&1 &
	enrolment_pids+=($!)
done
for pid in "${enrolment_pids[@]}"; do wait "$pid" || abort_setup "$(tail -n 3 office.log)"; done

get_height() { get_status "$1" | awk '$1 == "Height" { print $2 + 0 }'; }
target_height=$(($(get_height 1) + 2))
has_caught_up() { [ "$(get_height 4)" -ge $target_height ]; }
wait_until 60 has_caught_up || report_failure "v4 is at height $(get_height 4), v1 at $(get_height 1)"
report_pass "v4 keeps up with the default configuration"
