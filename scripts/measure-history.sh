#!/bin/sh
# Runs scenarios/ablation/history.toml and prints the number of column files over time and the p99. Needs jq.
# Usage: scripts/measure-history.sh OUTPUT_DIRECTORY
# MIXLEDGER names the executable (default: bin/mixledger).
set -eu
output_directory=$1
mkdir -p "$output_directory"
"${MIXLEDGER:-bin/mixledger}" bench scenarios/ablation/history.toml --out "$output_directory" \
	>"$output_directory/bench.log" 2>&1 &
bench_pid=$!
trap 'kill "$bench_pid"' INT TERM
column_counts=
while kill -0 "$bench_pid" 2>/dev/null; do
	column_counts="$column_counts $(find "$output_directory" -name '*.column-???' 2>/dev/null | wc -l)"
	sleep 5
done
grep -E '^(all payments|blocks:|validators:|phones:|warning|the record)' "$output_directory/bench.log" |
	tr -s ' ' | cut -c 1-200
echo "column files, every 5 s from the start of the process:$column_counts"
jq -r '"bytes in class sync, which carries repairs from peers: \(.counters["bytes/ingress_sync"])"' \
	"$output_directory/summary.json"

jq -r '"\((.final_ms // 1e9) - .offered_ms | floor) \(.offered_ms / 10000 | floor)"' \
	"$output_directory/payments.jsonl" | sort -n | awk '
	function add_latency(group) { latencies[group, ++counts[group]] = $1 }
	function get_p99(group) { return latencies[group, int((counts[group] * 99 + 99) / 100)] / 1000 }
	{ add_latency($2); add_latency($2 < 14 ? "before" : $2 < 35 ? "conversion" : "repair") }
	END {
		printf "p99 by slot of the load:"
		for (slot = 0; slot in counts; slot++) printf " %.2f", get_p99(slot)
		printf "\np99 before 140 s: %.3f\np99 from 140 s to 350 s: %.3f\n", get_p99("before"), get_p99("conversion")
		printf "p99 from 350 s: %.3f\n", get_p99("repair")
	}'
wait "$bench_pid"
