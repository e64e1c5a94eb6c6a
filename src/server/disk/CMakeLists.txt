find_package(RocksDB REQUIRED)
add_module(disk mendfs_storage mendfs_runtime aio RocksDB::rocksdb-shared Threads::Threads)
