#include "runtime/tls_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace mendfs {
namespace {

// The ciphertext of one system call: 16 records. It is on the stack, so all streams of a thread share it.
using CiphertextBuffer = std::array<char, 257 * 1024>;

// The message type, a 24-bit length, and whether the peer must update its key too.
constexpr std::string_view kKeyUpdate("\x18\0\0\x01\0", 5);
constexpr std::string_view kKeyUpdateWithRequest("\x18\0\0\x01\x01", 5);
constexpr size_t kKeyUpdateRecordBytes = kKeyUpdate.size() + kTlsOverheadBytes;
constexpr char kCloseNotifyAlert = 0;

static_assert(kMinReadBufferBytes >= kMaxTlsRecordBytes);

}  // namespace

TlsStream::TlsStream(int socket, const TrafficSecrets& secrets, uint64_t max_records_under_key)
    : socket_(socket),
      max_records_under_key_(max_records_under_key),
      read_key_(secrets.read_secret),
      write_key_(secrets.write_secret) {}

Result<ReadOutput> TlsStream::Read(std::span<char> output) {
  MENDFS_CHECK(output.size() >= kMinReadBufferBytes);
  if (read_error_) return tl::unexpected(*read_error_);
  CiphertextBuffer buffer;
  size_t size = incomplete_record_.copy(buffer.data(), buffer.size());
  // Plaintext is shorter than its ciphertext, so every complete record fits `output`.
  const Result<bool> is_drained =
      ReceiveCiphertext(std::span(buffer).first(std::min(buffer.size(), output.size())), size);
  std::string_view input(buffer.data(), size);
  size_t byte_count = 0;
  Result<> status = DecryptRecords(input, output.data(), byte_count);
  if (status && !is_drained) status = tl::unexpected(is_drained.error());
  std::string(input).swap(incomplete_record_);  // An assignment would keep the allocation.
  if (status) return ReadOutput{byte_count, *is_drained};
  read_error_ = status.error();
  if (byte_count == 0) return tl::unexpected(*read_error_);
  return ReadOutput{byte_count, false};
}

Result<bool> TlsStream::ReceiveCiphertext(std::span<char> buffer, size_t& size) const {
  while (true) {
    size_t limit = buffer.size();
    if (!is_batching_) {
      ASSIGN_OR_RETURN(limit, GetTlsRecordSize({buffer.data(), size}));
    }
    ASSIGN_OR_RETURN(const ReadOutput output, PlainStream(socket_).Read(buffer.first(limit).subspan(size)));
    size += output.byte_count;
    if (output.is_drained || limit > kTlsHeaderBytes) return output.is_drained;
  }
}

Result<> TlsStream::DecryptRecords(std::string_view& input, char* output, size_t& byte_count) {
  while (true) {
    ASSIGN_OR_RETURN(const size_t record_bytes, GetTlsRecordSize(input));
    if (record_bytes > input.size()) return {};
    ASSIGN_OR_RETURN(const TlsContent content,
                     read_key_.DecryptRecord(input.substr(0, record_bytes), output + byte_count));
    input.remove_prefix(record_bytes);
    if (content.type == TlsContentType::kApplicationData) {
      byte_count += content.bytes.size();
    } else {
      RETURN_IF_ERROR(HandleControlMessage(content));
    }
  }
}

// No peer sends session tickets, or divides a KeyUpdate between records.
Result<> TlsStream::HandleControlMessage(const TlsContent& content) {
  const std::string_view bytes = content.bytes;
  if (content.type == TlsContentType::kHandshake && (bytes == kKeyUpdate || bytes == kKeyUpdateWithRequest)) {
    if (bytes == kKeyUpdateWithRequest) is_key_update_requested_ = true;
    read_key_.UpdateKey();
    return {};
  }
  if (content.type == TlsContentType::kAlert && bytes.size() == 2) {
    if (bytes[1] == kCloseNotifyAlert) return MakeEndOfStreamError();
    return MakeError(EPROTO, "TLS failure: the peer sent alert {}", uint8_t(bytes[1]));
  }
  return MakeError(EPROTO, "TLS failure: an unexpected message has content type {} and {} bytes",
                   uint8_t(content.type), bytes.size());
}

Result<bool> TlsStream::Write(SendQueue& queue) {
  CiphertextBuffer buffer;
  while (unsent_ciphertext_.GetSize() > 0 || queue.GetSize() > 0) {
    const Buffer unsent = std::exchange(unsent_ciphertext_, {});
    const bool is_resumed = unsent.GetSize() > 0;
    const std::string_view bytes =
        is_resumed ? unsent.GetView() : std::string_view(buffer.data(), EncryptBatch(queue, buffer));
    ASSIGN_OR_RETURN(const size_t sent_bytes,
                     GetSentBytes(send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL)));
    if (sent_bytes < bytes.size()) {
      unsent_ciphertext_ = is_resumed ? unsent.Slice(sent_bytes) : Buffer::Copy(bytes.substr(sent_bytes));
      return false;
    }
  }
  return true;
}

size_t TlsStream::EncryptBatch(SendQueue& queue, std::span<char> output) {
  size_t size = 0;
  while (queue.GetSize() > 0) {
    const size_t record_bytes = std::min(queue.GetSize(), kMaxTlsContentBytes) + kTlsOverheadBytes;
    if (size + kKeyUpdateRecordBytes + record_bytes > output.size()) break;
    if (is_key_update_requested_ || write_key_.GetRecordCount() >= max_records_under_key_) {
      is_key_update_requested_ = false;
      size += write_key_.EncryptRecord(TlsContentType::kHandshake, {&kKeyUpdate, 1}, &output[size]);
      write_key_.UpdateKey();
    }
    size += EncryptDataRecord(queue, &output[size]);
  }
  return size;
}

size_t TlsStream::EncryptDataRecord(SendQueue& queue, char* output) {
  std::array<std::string_view, kMaxTlsPartCount> parts;
  size_t part_count = 0;
  size_t content_bytes = 0;
  for (const Buffer& segment : queue.GetSegments()) {
    parts[part_count] = segment.GetView().substr(0, kMaxTlsContentBytes - content_bytes);
    content_bytes += parts[part_count++].size();
    if (!is_batching_ || part_count == parts.size() || content_bytes == kMaxTlsContentBytes) break;
  }
  const size_t record_bytes =
      write_key_.EncryptRecord(TlsContentType::kApplicationData, std::span(parts).first(part_count), output);
  queue.RemovePrefix(content_bytes);
  return record_bytes;
}

}  // namespace mendfs
