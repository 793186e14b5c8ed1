#!/bin/bash
# The only entry's IP address changes, and its host name follows at once. A running wallet must pay again.
source "$(dirname "$(realpath "$0")")/lib.sh"
for index in 1 2 3 4 9; do add_host $index 4; done
for index in 1 2 3 4; do echo "10.201.$index.2 v$index.test" >>hosts; done
create_network v{1,2,3,4}.test:7400
start_network 4
start_paying_wallet
pay_recipient 9 wallet before-change 60 || abort_setup "the payment before the change is not confirmed"

ip -n host1 addr flush dev eth0
ip -n host1 addr add 10.201.1.3/24 dev eth0
ip -n host1 route add default via 10.201.1.1
updated_hosts=$(sed 's/^10.201.1.2 /10.201.1.3 /' hosts) && echo "$updated_hosts" >hosts # in place: it is bind-mounted
pay_recipient 9 wallet after-change 120 || report_failure "the wallet keeps the old address"
report_pass "the wallet follows the entry's new address"
