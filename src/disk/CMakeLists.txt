find_package(RocksDB REQUIRED)
add_module(disk mendfs_storage $<TARGET_NAME_IF_EXISTS:mendfs_runtime> RocksDB::rocksdb-shared Threads::Threads)
