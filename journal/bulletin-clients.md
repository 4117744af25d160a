# Readers and writers that one replica cannot fool or stall

These choices were made by argument; only the chosen ones were built. [Their measurements](bulletin-latency.md) are apart.
On thin links, their resends and timeouts [later had to change](a-log-that-cannot-be-drowned.md).

## Getting an entry to the leader

The leader changes with every block. Sending to one replica, which forwards, adds a hop and lets that replica sit on the
entry until a timeout. So a writer sends to all. It costs four signature checks instead of one (1.6 cores in all at 10,000
entries a second), but a dead replica needs no detecting.

## Telling a resend from a repeat

A slow replica gets an entry after it is already final, and must not order it again. Yet the application appends the same
bytes again on purpose, when a request was deferred. Hashing the contents cannot tell these apart. Sending "the height I
last saw" nearly can, but fails when a second writer is a block behind the first. So each append has an 8-byte tag, kept
in the block, and is known by the hash of tag and entry. The tag alone would let a lying leader settle it with other bytes.

Anyone can then replay public entries under new tags. Were rate limits kept by author alone, that would use up a member's
allowance during a ceremony, so they are kept by author and IP address.

## When a writer stops

A certificate for each append would mean sending each writer the whole block, or a Merkle tree in every block. Instead it
waits for `f + 1` replicas to name the same height. That defeats a lying replica, though not someone who controls the
network; nothing that moves money rests on it, as signers act only on what they read.

## When a reader leaves

A silence timeout misses a replica that sends steadily but late. Comparing timestamps with the reader's clock needs that
clock to be right. Following two replicas doubles the traffic of 130 readers. So a reader asks one replica every 75 ms for
its newest certificate, and a source that has not delivered that block 100 ms later is left. Silence, dripping and lagging
are one case, a liar cannot lure a reader without a certificate, and the same answers give round trips, proof of forks, and
"caught up". What remains: a source can delay every block by just under 100 ms unnoticed.

## Heartbeats

Sixty-four members' heartbeats, spread over a second, would keep an idle log at full pace. At full pace the replicas use
about 0.9 cores, and at the idle pace 0.3. Hence a third class of entry, which waits for the next block.
