// The request handlers, by topic. A request without a handler gets ENOSYS, after which the kernel stops
// sending it. That is the intent for fsync and fsyncdir, unless the mount buffers writes.
#pragma once

#include <fuse_lowlevel.h>

namespace mendfs::fuse {

void AddNameHandlers(fuse_lowlevel_ops& operations);
void AddAttributeHandlers(fuse_lowlevel_ops& operations);
void AddExtendedAttributeHandlers(fuse_lowlevel_ops& operations);
void AddSpaceHandlers(fuse_lowlevel_ops& operations);
void AddFileHandlers(fuse_lowlevel_ops& operations);
void AddReadHandlers(fuse_lowlevel_ops& operations);
void AddWriteHandlers(fuse_lowlevel_ops& operations);
void AddDirectoryHandlers(fuse_lowlevel_ops& operations);
// Must follow AddNameHandlers, whose lookup handler it wraps.
void AddReloadHandlers(fuse_lowlevel_ops& operations);

}  // namespace mendfs::fuse
