# Growing blobs: the protocol

## Problem

Programs write a frame in pieces, and each piece was a blob with an edit and an index row: 162 rows for 1.3 MB, and up to 550 GB of index for a server of 25 TB.

## Options

| option | verdict |
|---|---|
| The client or each replica joins the pieces during the write. | Doubles the disk bytes: at 64 KiB, 278 MB/s became 146 or 169 in a prototype. |
| The client rewrites the file at close. | The same bytes twice, and nothing for a file that stays open. |
| **An accept extends the last blob, and carries only the new bytes.** | Chosen. Paxos does not change: a replica that accepts a version still holds its new blobs whole. |

## Decisions

**The id names a prefix.** Keeping the first size in the key would have left all keys as they were, but each user of an id would have needed a second number.
With the size in the id and not in the key, reads, rewrites and audits name what they need, and only listings carry a separate size (`BlobPrefix`).
The top bit of the index marks such an id, so stored keys stay valid.

**The right to extend is a token that a proposal consumes** (`register/open_blobs`). Only a chosen accept returns it, so no path for a failure has to close anything.

| alternative | why not |
|---|---|
| Keep the open blob in the ownership of the key. | That ends after an idle second, and a renderer computes for longer between two writes. |
| Remember only the closed blobs. | After `server recover`, the chosen size can fall back, and the session would send other bytes for the same offsets. |

The token names the exact size, so it also fails on an older value. A session keeps 4,096 tokens.

**No special resend after `kLacksPrefix`.** The plan had the client fetch the prefix and send the same version again. But an accept with one vote is an ordinary unknown outcome,
and the existing rewrite already fetches the new blobs whole. That costs a prepare more, once for each open file when a voter fails while the third replica has a gap.
The refusal must not count as a lack of space beside a full replica: the next attempt has a new blob, which the lagging replica takes.
A client that sees the refusal closes the blob even if the accept is chosen, so that a replica with a gap does not refuse the rest of the MiB.

**Any write that continues the last edit extends it**, not only one at the end of the file, because programs also size a file first.
Such a write changes neither the size nor the number of edits, so the content version has gained the end of the last edit. That also tells a compare-and-write exactly which range has grown.

**A copy by key takes only the missing end.** For a slow writer that cannot reach one replica, heal would otherwise copy the whole blob after each write: 128 times the bytes for 256 pieces.

## Checks

A sixth of the general seeds write in pieces, with gaps, seek-back writes, truncations and other writers. The first failing seed without each rule, with unrestricted faults:

| rule | seed | symptom |
|---|---|---|
| `kAppendNeedsPrefix` | 42 | an acknowledged blob has one copy |
| `kAuditComparesSizes` | 18 | `fsck` finds a short blob |
| `kMergeKeepsGrowingEdit` | 190 | a read misses an append |
| `kComparisonSeesAppends` | scripted | a repack undoes an append |
| `kFailureClosesBlob` | scripted | a read returns the bytes of a failed write |
| `kBlobsNeverShrink` | scripted | a late copy cuts an acknowledged append |

The general faults did not find the last two within a minute. A retry sends the same bytes, so the write must fail for good, and its one holder must then miss the next prepare: that is now a fault of its own.
A shorter write needs a copy that a rewrite overtakes, which `simulation_growing_blob_test.cc` arranges.
Even with that fault, `kFailureClosesBlob` is rare: one schedule needed 535 seeds, another 1,763, and a third found nothing in 9 minutes on 4 threads, so it is scripted. Seed 388 found `kComparisonSeesAppends` once, but a later search of about 2,000 did not, so it is scripted too.

## Cost

- A damaged fragment that the parity cannot restore loses the replica's whole blob, and the rewrite of an undecided append carries up to 1 MiB.
- An append that was never chosen leaves its bytes at the end of the blob, until that is freed.
- Two writers that alternate in one file extend nothing.
