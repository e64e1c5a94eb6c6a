# Freeing overwritten ranges

## Problem

A replica frees a blob only when no byte of it is live. 64 writes of 1 MiB, each 4 KiB further on, left a file of 1.25 MiB with 64 MiB of blobs,
and a truncation to 100 bytes kept 1 MiB. Growing blobs make that common, because small pieces become blobs of 1 MiB too.

## Options

| option | verdict |
|---|---|
| A replica punches holes into its blobs. | No transfer, but every reader, audit and copy would have to know partial blobs, and each replica must prove the version chosen. Not built. |
| A server rewrites the file. | It would preempt the writer that owns the key, and three servers would have to agree on who does it. Not built. |
| The client repacks at each merge and at close. | It misses files with under 24 edits that stay open, and `truncate` by path. The library has no close. |
| **The client notes the ends of its overwrites, and repacks after a pause.** | Chosen. |

A blob that an overwrite cuts contains one of its ends, and lies within 1 MiB of it in the file. So the client needs only the extents of 3 MiB around each end.
For a file without pages the inode decides at once, and a frame with an offset table costs no request.

The repack writes the whole span from the first to the last live byte, including the newer blobs inside it. Writing only the live pieces would move fewer bytes,
but random 4 KiB overwrites leave about 64 of them in a half dead MiB: 64 accepts and index rows instead of one. Holes split the span and stay holes.

The delay is half a lease, so the client still owns the key and needs no prepare. It restarts with each overwrite, for at most 5 s, because a sequential
overwrite passes through the state "mostly dead" on its way to "dead".

## Result

`tests/unit/simulation_repack_test.cc`: the 64 writes keep at most the file's size and 4 KiB, the truncation keeps 100 bytes, and 2,000 random overwrites of 4 MiB keep under 8 MiB.
Without the comparison of the content version, the simulator finds a lost write (`kRepackChecksVersion`).

## Cost

- A repack writes less than twice the bytes that it frees. Endless random 4 KiB overwrites repack a MiB after about 177 of them, which is 1.45 bytes for each written one (computed).
- For a file with pages, each pass reads the inode and the pages around the overwrites.
- To other mounts a repack looks like a merge: it recalls their page leases, and fails a pending compare-and-write once.
- A client that is killed during the delay leaves its garbage, until a later overwrite nearby.
