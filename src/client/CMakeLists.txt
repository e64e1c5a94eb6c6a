add_module(client mendfs_register absl::cleanup)
