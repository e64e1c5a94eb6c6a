// A read-only HTTP server for prepared documents. It runs on threads of its own.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/result.h"

namespace httplib {
class Server;
}  // namespace httplib

namespace mendfs {

class DocumentServer {
 public:
  DocumentServer();
  ~DocumentServer();

  // Returns the port, which is chosen freely if the address has port 0. REQUIRES: called at most once.
  Result<uint16_t> Listen(const std::string& address);
  void SetDocument(const std::string& path, std::string content_type, std::string content);

 private:
  struct Document {
    std::string content_type;
    std::string content;
  };

  std::shared_ptr<const Document> FindDocument(const std::string& path);

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const Document>> documents_;
  std::unique_ptr<httplib::Server> server_;
  std::thread thread_;
};

}  // namespace mendfs
