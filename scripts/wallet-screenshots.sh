#!/usr/bin/env bash
# Regenerates the screenshots in docs/images from a sale on a temporary localnet. Needs chromium.
set -euo pipefail
cd "$(dirname "$0")/.."
output_directory=$PWD/docs/images
work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work_directory"' EXIT
go build -o "$work_directory/mixledger" ./cmd/mixledger
cd "$work_directory"

# wait_for_line prints the lines of the log file $1 that match the pattern $2, with a timeout of 120 s.
wait_for_line() {
  for _ in {1..120}; do
    grep -s "$2" "$1" && return
    sleep 1
  done
  echo "$1 has no line that matches $2" >&2
  return 1
}

# take_screenshot saves the URL $2 at a phone's size as the file $1 in output_directory.
take_screenshot() {
  chromium --headless --no-sandbox --disable-gpu --disable-background-networking --disable-component-update --hide-scrollbars \
    --user-data-dir=profile --window-size=360,640 --screenshot="$output_directory/$1" "$2" 2>chromium.log
}

./mixledger localnet >localnet.log &
eval "$(wait_for_line localnet.log '^  export')"
./mixledger wallet run >buyer.log &
./mixledger wallet run --wallet localnet/wallet-2 >seller.log &
buyer_url=$(wait_for_line buyer.log '^http')
seller_url=$(wait_for_line seller.log '^http')

./mixledger wallet pay 100202 2.50 --id bread
./mixledger wallet balance
take_screenshot wallet-home.png "$buyer_url"

request=$(./mixledger wallet sell 12.50 --wallet localnet/wallet-2)
sale_id=${request#*sale=}
sale_id=${sale_id%%&*}
./mixledger wallet pay "$request" >code.txt
take_screenshot wallet-code.png "${buyer_url}payment?key=sale-$sale_id"
./mixledger wallet collect code.txt --wallet localnet/wallet-2 >receipt.txt
take_screenshot wallet-paid.png "${seller_url}sale?id=$sale_id"
