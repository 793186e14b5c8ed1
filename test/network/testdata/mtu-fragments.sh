#!/bin/bash
# The link to v3 has an MTU of 1,420 B, and ICMP works. v1 uses IPv4 and v2 IPv6. No size probe may pass as fragments.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 3; do add_host $index; done
ip link set link3 mtu 1420
ip -n host3 link set eth0 mtu 1420
create_network 10.201.1.2:7400 '[fd20:2::2]:7400' 10.201.3.2:7400
start_network 3
wait_until 60 is_ready 3 || abort_setup "v3 is not ready"
counters=$(run_on_host 3 nstat -as IpFragOKs IpReasmReqds Ip6FragOKs Ip6ReasmReqds) || abort_setup "nstat failed"
grep Ip <<<"$counters" && report_failure "v3 sent or received fragments"
report_pass "no datagram is fragmented"
