// A read-only HTTP server for prepared documents. It runs on a thread of its own, and bounds the size and the
// duration of each request and the number of connections.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"

namespace mendfs {

class DocumentServer {
 public:
  DocumentServer();
  ~DocumentServer();

  // Returns the port, which is chosen freely if the address has port 0. REQUIRES: called at most once.
  Result<uint16_t> Listen(const std::string& address);
  void SetDocument(std::string path, std::string content_type, std::string content);

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace mendfs
