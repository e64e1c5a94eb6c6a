# What stands between the log and RocksDB

## Problem

One replica makes about 50 row mutations per publish, and has about 12 µs of its scheduler thread for them. A RocksDB
memtable insert alone takes about 1 µs. Most of those rows are rewritten or erased within milliseconds, and their
tombstones would slow the scans of the work tables, which run several times a second.

## Options

Only the last was built; the others were rejected by estimate.

- Write batches into RocksDB's memtable: about 50 µs per publish, and write stalls on the scheduler's thread.
- A B-tree overlay: a descent with string comparisons for every mutation, and tombstones that each scan skips.
- A hash table per table, with rows sorted only when a scan asks and tombstones never sorted.

## Choice

- The caller says whether a row exists. So an insert and its erase cancel out, row counts are exact, and a table whose rows
  are all in the overlay is read without the index.
- A checkpoint is one ingested table file. That is atomic and durable, needs no memtable, and cannot stall a writer. When
  the index falls behind, batches are delayed instead.
- A small work table is copied into the checkpoint row and stays in the overlay, so its rows never become index keys.
- Each table remembers the key before which the index has nothing visible, so that erasing a backlog in key order does not
  make every scan skip what is gone. A checkpoint that adds rows to the table resets this.
- The filters also hold the first 12 bytes of each key, for the scan of one file's blobs.

## Measurements

`store_benchmark`, one run each, on a machine shared with compilers (load average 37 to 80 on 32 AMD EPYC vCPUs). CPU times include
the benchmark's own work and are inflated by that load. Wall times are pessimistic.

| workload | per second | scheduler thread, µs | process, µs | peak RSS, MiB |
|---|---|---|---|---|
| 100,000 publishes of 4 KiB, 64 at a time | 36,140 | 13.8 | 21.3 | 109 |
| 800,000 of them, each with an unlink | 21,427 | 19.3 | 26.5 | 187 |
| 1 million of 256 bytes, compaction included | 21,576 | 25.4 | 48.0 | 487 |
| a record lookup and a blob listing among 3 million files | 14,306 | 33.6 | 90.6 | 467 |
| 5 million rows inserted into a work table | 291,619 | 1.5 | 3.0 | 358 |
| the same rows scanned, looked up and erased | 110,000 | 3.7 | 8.8 | 376 |

Recovery with 3 million files took 350 ms. The slowest scan of the backlog took 1.2 s, on a worker thread, presumably after
a reset. The cost per publish grows with the store; the likely cause is that each of its four lookups of absent keys probes
more files. The lookup row misses its goal of 25,000 a second.

## Wrong guess

Frozen overlays were first freed on a worker thread, to spare the scheduler's. The scheduler's thread then stalled for 64
to 260 ms, most of it outside system calls and next to the allocator's `madvise` calls: mimalloc hands blocks back to the
thread that allocated them, which processes them all at once. Freeing 512 entries per turn on the scheduler's thread brought
the longest stall of the same run from 168 ms to 16 ms, and to 2 ms with less load. Entries now come from large blocks, which
are freed at once (see `publish-cpu.md`).
