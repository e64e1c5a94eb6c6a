# `read` into a shared mapping left pages empty

Found by an independent model-run test of the mount.

**Symptom.** Four processes read tiles into mappings of one output. Every call succeeded, and 51 to 751 of 16,384 pages stayed zeros.

**Cause.** The kernel pins the buffer of a direct read, and each `mmap` of a `direct_io` file detaches all its pages, pinned or not.

**Fix.** The mount looks the buffer up in `/proc/TID/maps`, and writes the bytes to a mapped file itself. A pin dirties its page, so no page is detached without a writeback.
The mount therefore looks only if it has served a page read or a writeback of an `O_RDWR` file within 10 s before the request.

**Test.** `test_read_into_a_mapping_is_saved_beside_other_mappings`.

**Cost.** Within those 10 s, every `read` on the mount parses the mappings of its caller, in a pooled thread. The bytes of a `read` into a mapping are stored at once.
A cached read of 100 bytes by Python then took 416, 454 and 418 µs instead of 14, 17 and 17 (medians of alternating runs, on an overloaded machine).
In a process with 20,000 mappings, it took 33 ms. From Linux 6.11 on, the mount now asks for the buffer's addresses with `PROCMAP_QUERY`: 0.32 ms, and 0.17 ms without any lookup (one run).

The first version passed a temporary `Credentials` to a lazy task, and crashed the mount. The mixed load of the same test found that within seconds:
`test_read_into_a_mapping_keeps_set_id_bits`. That version also saved the pinned pages again, one by one, and the script took 362 s instead of 44. A page that the mount has overwritten completely is now skipped.
