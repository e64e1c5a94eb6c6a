# A deeply dotted key crashed every command

**Found by** an independent model-run test of the operator's tools: a key of `cluster.toml` with 200,000 parts gave SIGSEGV.

**Cause.** The TOML library recurses for each part.

**Fix.** A line with more than 10,000 dots is refused before parsing. **Test:** `RefusesADeeplyDottedKey`.

**Cost.** One line cannot list more than about 3,000 IPv4 addresses.
