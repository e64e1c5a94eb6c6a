add_module(rpc mendfs_protocol)
