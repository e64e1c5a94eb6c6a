add_module(register mendfs_rpc)
