add_module(admin mendfs_client)
