# An earlier release took a newer store for corrupt

**Found by** an independent model-run test of the operator's tools: after a downgrade, the server called its store corrupt and waited to discard it.

**Cause.** Only the replica format had been raised. A server checks that after the replay, which already fails on a table or record that it does not know.

**Fix.** The disk format is 2. A server rewrites an older superblock before it writes anything else, and every earlier release refuses that version first.

**Tests.** `EarlierFormatVersionIsRaised`; `test_released_format_opens` checks the version of each converted fixture.

**A regression of the first version.** The new superblock needed a free block, so an independent model-run test saw an upgraded set without a quorum on full disks. It is now
overwritten in place then (`test_superblock_is_rewritten_without_a_free_block`).

**Cost.** No downgrade once a server has started.
