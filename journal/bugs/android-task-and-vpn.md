# Another app could join the wallet's task, and a VPN left stale name servers

**Found by** a language model's design review, by reading. Neither the bugs nor the fixes have run on a device.

| how it would show | cause | fix |
|---|---|---|
| On Android 8 to 10, the wallet's icon opens another app's screen, which can ask for the PIN | The activity had the default task affinity, which any app can declare | It has none |
| After a VPN starts or stops, host names go to the previous name servers | A default `NetworkRequest` excludes VPNs, so no callback fired | The request includes them |

**Test.** The end-to-end test that builds the app checks the attribute in the compiled manifest, and the call in the compiled code.
