# Lost slots by cause, and validators with slow uplinks

## Problem

With 15% of the validators on 5 Mbit/s and bursty radio loss, the median was 2 s slower than the design point's, though the commit was only 0.25 s later.
The p99.9 of a healthy network was 21 s. No counter said why a payment had lost its slot.

Each phone now reports the fate of each packet, and the benchmark joins that with its payments. This needs no transaction IDs, so it works with digests.

## What it showed

24 validator processes, 5 of them slow, 6,000 phones with bursts of 300 ms, 300 tx/s for 60 s. One run each on a shared machine at a load average of about 100;
the first had a stall of the phones, which inflates its late frames.

| | hand-offs in | commit | p50 | p99 | late hand-offs | slow replies | late frames |
|---|---|---|---|---|---|---|---|
| before | 1.62 s | 2.27 s | 10.04 s | 21.9 s | 0.67% | 0.37% | 2.3% |
| slow mixes in reserve, 75 ms delays | 1.32 s | 1.96 s | 8.68 s | 14.0 s | 0.03% | 0.09% | 0.64% |

The commit gained 0.3 s and the median 1.4 s. The other 1.1 s is after the commit, where the hop delay plays no part: 750 replies take 0.6 s on a slow
uplink, every middle waits for the slowest exit, and every entry for the slowest middle. I did not run the two changes apart.

## Options for slow uplinks

| option | verdict |
|---|---|
| Weight routes by capacity | A slow entry would hide its phones among 190 and not 750, and every batch would still wait for the slow links' delay and loss. |
| Have peers report slow validators as degraded | No new field, but an excluded entry's phones all go to one backup, and the status would count their stake as unreliable. |
| A signed claim in each block's directory | Automatic, but it changes the header, the actions and the snapshots, for a value that rarely changes. |
| **A flag in the roster; flagged members mix only in reserve** | One spare bit. Home entries and alternatives follow from the roster alone. |

The threshold is fixed at 10 Mbit/s. Against a median, inflated claims could push honest mixes out. The price is that operators must declare a slow link, that
the other mixes carry 18% more, and that an adversary with fast links has 18% more of the traffic.

## Late hand-offs

Three delays of 100 ms and 0.12 s of links outlast 1.15 s in 0.2 to 0.3% of cases. At 75 ms it is 0.01%, and 0.013% was measured in a healthy run with a p99.9 of 14.6 s.
The drain rule would have brought the tail back under load, so its margin rose from two mean delays to five.

## What is left

With 72 validators, 9,000 phones and all faults of the rough scenario, each 3.3 times as large a share as at 240: p50 8.5 s, p99 15.5 s. Late frames cost 0.63% of
the payments a slot, entries that failed holding replies 0.51%, and all other causes 0.17%. On 2G, 3.6% of the frames are late: six shards take 0.3 s to send, as long as
a burst, and a longer lead would cost every 2G payment a second.
