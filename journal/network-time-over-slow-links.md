# Network time over slow links

## Problem

A validator discarded every clock sample with a round trip of over 1 s, and mixed only once it had samples from over half of the stake. With 12 of 24 validators 1.2 s away,
nobody had network time after a blackout. Blocks continued, and no payment did.

## Options

A sample gives an interval as wide as its round trip. A queue or a pause in one direction moves the interval's middle by half of the delay.

| option | error with 1.2 s in one direction |
|---|---|
| Take the middle of every sample | 0.6 s, although all clocks are right. A paused process would also move its own network time. |
| Need less than half of the stake | The median could be a faulty validator's. |
| **Keep a recent fast sample, or else the own clock, while it is within the interval** | Built. None if the own clock is right, and 0.6 s if it is wrong by an hour. |

The cost is that an own clock that is wrong by less than half of the round trip is not corrected by distant peers.

**Wrong first.** With all eight validators of a test 2.4 s apart, none got a sample. A validator without network time repeats its requests so fast that the four stored timestamps were gone
before their echo. It stores 16 now.

**Result.** In the case above every payment has an outcome. The median is 14 s and the 99th percentile 62 s over the whole run, since half of the validators stay excluded and rounds are slow.

**Tests.** `TestDistantValidatorsGetNetworkTime` replaces `TestKnownIssueDistantValidatorGetsNoNetworkTime`. `TestSlowRoundTripsDoNotReplacePreciseSamples` is new.
`FuzzHeartbeat` lost its check of the offset, whose function is gone; only an echo of a stored timestamp gives a sample.
