// What a session knows of the projects that it uses.
#pragma once

namespace mendfs {

class ProjectCache {};

}  // namespace mendfs
