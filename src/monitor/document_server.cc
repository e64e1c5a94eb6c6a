#include "monitor/document_server.h"

#include <httplib.h>

#include "runtime/address.h"

namespace mendfs {
namespace {

constexpr size_t kThreadCount = 8;
constexpr int kNotFound = 404;
constexpr int kMethodNotAllowed = 405;

}  // namespace

DocumentServer::DocumentServer() : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  // An idle connection would occupy a thread.
  server_->set_keep_alive_max_count(1);
  // The default, SO_REUSEPORT, would let a second process share the port unnoticed.
  server_->set_socket_options([](int descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  server_->set_default_headers({{"Cache-Control", "no-store"},
                                {"Content-Security-Policy", "default-src 'self'; img-src data:"},
                                {"X-Content-Type-Options", "nosniff"}});
  server_->set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
    if (request.method != "GET" && request.method != "HEAD") {
      response.status = kMethodNotAllowed;
    } else if (const auto document = FindDocument(request.path)) {
      // A content provider bypasses httplib's Brotli compression, which takes seconds for a large cluster.
      response.set_content_provider(document->content.size(), document->content_type,
                                    [document](size_t offset, size_t length, httplib::DataSink& sink) {
                                      return offset <= document->content.size() &&
                                             length <= document->content.size() - offset &&
                                             sink.write(document->content.data() + offset, length);
                                    });
    } else {
      response.status = kNotFound;
    }
    return httplib::Server::HandlerResponse::Handled;
  });
}

DocumentServer::~DocumentServer() {
  if (!thread_.joinable()) return;
  server_->stop();
  thread_.join();
}

Result<uint16_t> DocumentServer::Listen(const std::string& address) {
  ASSIGN_OR_RETURN(const Address parsed, ParseAddress(address));
  int port = parsed.port;
  errno = EADDRNOTAVAIL;  // A failed name resolution sets none.
  if (port == 0) {
    port = server_->bind_to_any_port(parsed.host);
  } else if (!server_->bind_to_port(parsed.host, port)) {
    port = -1;
  }
  if (port < 0) return MakeError(errno, "cannot listen on {}", address);
  thread_ = std::thread([this] { MENDFS_CHECK(server_->listen_after_bind()); });
  // Until then, stop() would have no effect.
  while (!server_->is_running()) std::this_thread::yield();
  return static_cast<uint16_t>(port);
}

void DocumentServer::SetDocument(const std::string& path, std::string content_type, std::string content) {
  auto document = std::make_shared<const Document>(std::move(content_type), std::move(content));
  const std::scoped_lock lock(mutex_);
  documents_[path] = std::move(document);
}

std::shared_ptr<const DocumentServer::Document> DocumentServer::FindDocument(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  const auto document = documents_.find(path);
  return document == documents_.end() ? nullptr : document->second;
}

}  // namespace mendfs
