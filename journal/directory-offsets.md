# Directory offsets

## Problem

An offset was the index of an entry, and each descriptor kept its last 16,384 entries. A seek further back counted entries from the start, so it
skipped 50 names after 50 others had been removed. And 200 descriptors on 17,000 long names grew a mount by 1,031 MiB.

## Options

A shard is stored in the order of its names, which must not change. An offset has 63 bits, and a name up to 255 bytes.

| design | outcome |
|---|---|
| the old window, with a total limit | A seek is wrong sooner. |
| stored order; an offset is the hash of the last name, which a table or a scan maps back to it | Once that name is removed and the table has dropped it, nothing says where it was. |
| stored order; an offset is a prefix of the name | Frames differ only in their last bytes. |
| **hash order within each shard** | Chosen. An offset is a position, with or without a name at it, as on ext4. |

The offset is the shard, 47 to 54 bits of the name's hash, and a [selector](bugs/listing-skips-colliding-name.md) among the names that agree in both.
A million names in one shard have such a pair with a probability of 3 in 100,000.

What a descriptor holds is now only a cache, so one budget bounds it. Evicting whole listings would make nine readers of large directories scan a
shard for each `getdents`. The budget shortens the largest caches instead. Two large loads run at a time, since each holds up to half the budget.

## Cost

The first entry needs a scan of its whole shard, and a shard above 64 MiB needs several. A gateway that opens the directory for each
request, as nfsd does, gets right answers but scans a shard each time; it should keep its `DirectoryListing`.

On 20,000 names, `ls -f` took 0.08 to 0.13 s (before: 0.07 to 0.11), and `ls -l` 1.5 to 1.7 s (1.7 to 2.0), three runs each on a busy machine. The 200 descriptors now take 137 MiB.
