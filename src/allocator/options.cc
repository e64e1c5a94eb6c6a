// The options of jemalloc. See journal/publish-cpu.md.
#include <jemalloc/jemalloc.h>

// A thread returns freed memory within two seconds. Buffers of large batches are reused like all others.
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,dirty_decay_ms:2000,oversize_threshold:0";
