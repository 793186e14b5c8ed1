# Input was parsed before it was bounded (E2)

**Found** by a language-model tester of privacy and guards, on real processes (privacy 2, 5, 6 and 8).

| how it showed | cause | fix |
|---|---|---|
| 1.1 GB from WebSockets with 1,950 empty headers | net/http kept each parsed request | 2,560 B for each flight of the setup (`connlimit.Conn`); the header is dropped; 1,024 connections without a session |
| 1.7 GB from client certificates with 80,000 names | crypto/tls parses up to 256 KiB | The same flight limit, until the handshake proves a role key |
| 650 MB for one API request `[0,0,...]` | encoding/json allocates an element for two bytes | Elements are counted first (`jsonlimit`), also on the admin port. All bodies share 32 MiB |
| A 12 kB picture hung the wallet | The search of finder patterns is cubic | The scan ends at 256 candidates |

The same mistake was in five more places, found by reading: a ClientHello with 30,000 protocol names, responses that 256 callers do
not read, drafts in the candidate of `/v3/repeated-payouts`, 1 MB of headers on the admin port, and a JPEG image with thousands of
scans. One 16 MiB `/v1/submit` also checked all its signatures in one step of consensus, and is now split.

**Cost.** A reverse proxy may add about 2 kB of headers. Beyond 32 MiB of bodies, the key that holds the most loses a connection.

**A failed first attempt** reserved each request's declared length, and required 28 kB/s. A language-model tester showed that one stalled
header then blocked all large requests, and that an office at 64 kbit/s could not enrol. The budget now counts bytes that have arrived,
and evicts in place of waiting.

**Replaced tests.** `TestResponseToAnInvalidRequestHasABoundedSize` sent 7,500 B, which is no longer read; it sends 2,200 B against the
same limit of 400 B, and `TestSetupOfAConnectionReadsBoundedFlights` covers longer ones. `TestConnectionWithoutASessionIsEvictedFirst`
fills the new, lower limit; `TestNewConnectionsOfOneHostEvictNoSession` still fills the old one.

**Tests.** Those, internal/office/api/transfer_test.go, `TestPictureWithThousandsOfFinderPatternsIsRefused` and
`TestJPEGWithTooManyScansIsRefused`.
