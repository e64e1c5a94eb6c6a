#include "tools/monitor/document_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <chrono>
#include <map>
#include <thread>

#include "runtime/address.h"

namespace mendfs {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;
using Stream = boost::beast::tcp_stream;
using Response = http::response<http::span_body<const char>>;

constexpr size_t kMaxHeaderBytes = size_t{32} << 10U;
// A further connection closes the oldest one, so that idle connections cannot exclude a scrape.
constexpr size_t kMaxConnectionCount = 256;
constexpr std::chrono::seconds kRequestTimeout{10};
constexpr std::chrono::seconds kResponseTimeout{60};
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

struct Document {
  std::string content_type;
  std::string content;
};

// `document` is null if the path names none, and must outlive the response.
Response MakeResponse(http::verb method, const Document* document) {
  Response response;
  response.keep_alive(false);
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy", "default-src 'self'; img-src data:");
  response.set("X-Content-Type-Options", "nosniff");
  response.content_length(0);
  if (method != http::verb::get && method != http::verb::head) {
    response.result(http::status::method_not_allowed);
  } else if (document == nullptr) {
    response.result(http::status::not_found);
  } else {
    response.set(http::field::content_type, document->content_type);
    response.content_length(document->content.size());
    if (method == http::verb::get) response.body() = {document->content.data(), document->content.size()};
  }
  return response;
}

}  // namespace

// Only `thread_` uses the members once it runs.
class DocumentServer::Implementation {
 public:
  ~Implementation() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  Result<uint16_t> Listen(const std::string& address) {
    MENDFS_CHECK(!thread_.joinable());
    ASSIGN_OR_RETURN(const Address parsed, ParseAddress(address));
    boost::system::error_code error;
    const auto endpoints = Tcp::resolver(context_).resolve(parsed.host, std::to_string(parsed.port), error);
    if (error) return MakeError(EADDRNOTAVAIL, "cannot listen on {}: {}", address, error.message());
    try {
      acceptor_ = Tcp::acceptor(context_, *endpoints.begin());
    } catch (const boost::system::system_error& failure) {
      return MakeError(failure.code().value(), "cannot listen on {}", address);
    }
    const uint16_t port = acceptor_.local_endpoint().port();
    asio::co_spawn(context_, AcceptConnections(), asio::detached);
    thread_ = std::thread([this] { context_.run(); });
    return port;
  }

  void SetDocument(std::string path, std::shared_ptr<const Document> document) {
    asio::post(context_, [this, path = std::move(path), document = std::move(document)] {
      documents_[path] = document;
    });
  }

 private:
  asio::awaitable<void> AcceptConnections() {
    for (uint64_t number = 0;; ++number) {
      boost::system::error_code error;
      Tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (!streams_.empty() &&
          (streams_.size() >= kMaxConnectionCount || error == asio::error::no_descriptors))
        streams_.extract(streams_.begin()).mapped()->close();
      if (error) {
        asio::steady_timer timer(context_, kAcceptRetryDelay);
        co_await timer.async_wait(asio::use_awaitable);
        continue;
      }
      const auto stream = streams_[number] = std::make_shared<Stream>(std::move(socket));
      // An exception means a timeout, a limit or a closed connection, and only ends this connection.
      asio::co_spawn(context_, AnswerRequest(stream),
                     [this, number](const std::exception_ptr& /*failure*/) { streams_.erase(number); });
    }
  }

  asio::awaitable<void> AnswerRequest(std::shared_ptr<Stream> stream) {
    boost::beast::flat_buffer buffer(kMaxHeaderBytes);
    http::request_parser<http::empty_body> parser;
    parser.header_limit(kMaxHeaderBytes);
    stream->expires_after(kRequestTimeout);
    co_await http::async_read_header(*stream, buffer, parser, asio::use_awaitable);
    const std::string_view target = parser.get().target();
    const auto entry = documents_.find(target.substr(0, target.find('?')));
    const std::shared_ptr<const Document> document = entry == documents_.end() ? nullptr : entry->second;
    Response response = MakeResponse(parser.get().method(), document.get());
    stream->expires_after(kResponseTimeout);
    co_await http::async_write(*stream, response, asio::use_awaitable);
  }

  asio::io_context context_{1};
  Tcp::acceptor acceptor_{context_};
  std::map<std::string, std::shared_ptr<const Document>, std::less<>> documents_;
  std::map<uint64_t, std::shared_ptr<Stream>> streams_;  // In the order of their arrival.
  std::thread thread_;
};

DocumentServer::DocumentServer() : implementation_(std::make_unique<Implementation>()) {}

DocumentServer::~DocumentServer() = default;

Result<uint16_t> DocumentServer::Listen(const std::string& address) {
  return implementation_->Listen(address);
}

void DocumentServer::SetDocument(std::string path, std::string content_type, std::string content) {
  implementation_->SetDocument(std::move(path),
                               std::make_shared<const Document>(std::move(content_type), std::move(content)));
}

}  // namespace mendfs
