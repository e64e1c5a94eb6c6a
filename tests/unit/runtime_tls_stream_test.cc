// TlsStream against libssl's record layer, and the two implementations of AesGcm against each other.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <random>

#include "runtime/tls_handshake.h"

namespace mendfs::runtime_tls_stream_test {
namespace {

using testing::HasSubstr;

constexpr SecretKey kKey{7};
constexpr size_t kKeyUpdateInterval = 3;

std::string MakeRandomText(size_t size) {
  std::string text(size, 0);
  std::ranges::generate(text, std::minstd_rand(size + 1));
  return text;
}

// The parameter is the side of the TlsStream. libssl is the other side, and writes to memory.
class TlsStreamTest : public testing::TestWithParam<TlsSide> {
 public:
  TlsStreamTest() {
    MENDFS_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    SSL_set_ciphersuites(peer.get(), "TLS_AES_128_GCM_SHA256");
    SSL_set1_groups_list(peer.get(), "X25519");
    SSL_set_num_tickets(peer.get(), 0);
    SSL_set_psk_client_callback(
        peer.get(), [](SSL*, const char*, char* identity, unsigned limit, uint8_t* key, unsigned) {
          std::strncpy(identity, "mendfs/client/studio", limit);
          return CopyKey(key);
        });
    SSL_set_psk_server_callback(peer.get(),
                                [](SSL*, const char*, uint8_t* key, unsigned) { return CopyKey(key); });
    SSL_set_bio(peer.get(), BIO_new_socket(sockets[1], BIO_NOCLOSE), BIO_new(BIO_s_mem()));
    (GetParam() == TlsSide::kConnector ? SSL_set_accept_state : SSL_set_connect_state)(peer.get());
    const TlsContext context;
    const NetworkOptions options{.cluster_id = "studio", .client_key = kKey};
    TlsHandshake handshake(context, options, sockets[0], GetParam());
    for (bool is_complete = false; !is_complete;) {
      is_complete = handshake.ContinueHandshake().value();
      SSL_do_handshake(peer.get());
      SendToStream(TakePeerOutput());
    }
    secrets = handshake.GetSecrets();
    ResetStream();
  }
  ~TlsStreamTest() override { std::ranges::for_each(sockets, close); }

  static unsigned CopyKey(uint8_t* output) { return std::ranges::copy(kKey, output).out - output; }

  // Returns to the state after the handshake.
  void ResetStream() {
    while (recv(sockets[0], buffer.data(), buffer.size(), 0) > 0) continue;
    stream.emplace(sockets[0], secrets, kKeyUpdateInterval);
    stream->EnableBatching();
    received.clear();
  }

  std::string TakePeerOutput() const {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(peer.get())), 0);
    BIO_read(SSL_get_wbio(peer.get()), bytes.data(), bytes.size());
    return bytes;
  }

  std::string EncryptWithPeer(std::string_view text) const {
    EXPECT_EQ(SSL_write(peer.get(), text.data(), text.size()), text.size());
    return TakePeerOutput();
  }

  std::string ReadWithPeer() {
    std::string text;
    for (size_t count = 0; SSL_read_ex(peer.get(), buffer.data(), buffer.size(), &count) == 1;)
      text.append(buffer.data(), count);
    EXPECT_EQ(SSL_get_error(peer.get(), 0), SSL_ERROR_WANT_READ);
    return text;
  }

  void SendToStream(std::string_view bytes) const {
    EXPECT_EQ(send(sockets[1], bytes.data(), bytes.size(), 0), bytes.size());
  }

  // Appends to `received` until the socket is drained.
  Result<> ReadAvailableBytes() {
    while (true) {
      ASSIGN_OR_RETURN(const ReadOutput output, stream->Read(buffer));
      received.append(buffer.data(), output.byte_count);
      if (output.is_drained) return {};
    }
  }

  Result<> DeliverInPieces(std::string_view bytes, size_t piece_bytes = 50'000) {
    for (size_t offset = 0; offset < bytes.size(); offset += piece_bytes) {
      SendToStream(bytes.substr(offset, piece_bytes));
      RETURN_IF_ERROR(ReadAvailableBytes());
    }
    return {};
  }

  // Returns what libssl has received.
  std::string WriteToPeer(const std::vector<std::string>& segments) {
    SendQueue queue;
    for (const std::string& segment : segments) queue.AppendSegment(Buffer::Copy(segment));
    std::string text;
    for (bool is_sent = false; !is_sent && !HasFailure();) {
      is_sent = stream->Write(queue).value();
      text += ReadWithPeer();
    }
    return text;
  }

  void CountKeyUpdatesOfStream() {
    SSL_set_msg_callback_arg(peer.get(), &key_update_count);
    SSL_set_msg_callback(peer.get(),
                         [](int is_sent, int, int type, const void* message, size_t, SSL*, void* count) {
                           if (is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
                               *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
                             ++*static_cast<size_t*>(count);
                           }
                         });
  }

  // The first record of a peer that has the key and breaks the protocol.
  std::string EncryptFirstRecord(uint8_t type, std::string_view content) const {
    std::string record(content.size() + kTlsOverheadBytes, 0);
    TlsRecordKey(secrets.read_secret).EncryptRecord(TlsContentType{type}, {&content, 1}, record.data());
    return record;
  }

  std::array<int, 2> sockets{};
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> peer_context{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> peer{SSL_new(peer_context.get()), SSL_free};
  TrafficSecrets secrets;
  std::optional<TlsStream> stream;
  std::vector<char> buffer = std::vector<char>(kMinReadBufferBytes);
  std::string received;
  size_t key_update_count = 0;
};

TEST_P(TlsStreamTest, LibsslReadsSegmentsOfAllSizesAcrossKeyUpdatesAndBlockedWrites) {
  CountKeyUpdatesOfStream();
  std::vector<std::string> segments;
  for (const size_t size : {1, 15, 16, 17, 16383, 16384, 16385, 1 << 20}) {
    EXPECT_TRUE(WriteToPeer({MakeRandomText(size)}) == MakeRandomText(size)) << size;
  }
  // 72 records so far.
  EXPECT_EQ(key_update_count, 71 / kKeyUpdateInterval);
  std::string expected;
  for (size_t index = 0; index < 600; ++index)
    expected += segments.emplace_back(MakeRandomText(index < 100 ? 1 + index : 1 + index * 97 % 20'000));
  EXPECT_TRUE(WriteToPeer(segments) == expected);
}

TEST_P(TlsStreamTest, ReadsLibsslWithPaddingKeyUpdatesAndShortReads) {
  for (const size_t padding_block_bytes : {0, 512, 16384}) {
    ASSERT_EQ(SSL_set_block_padding(peer.get(), padding_block_bytes), 1);
    for (const size_t piece_bytes : {3, 1000, 16406, 100'000}) {
      std::string expected;
      std::string ciphertext;
      for (const size_t size : {1, 300, 16383, 16384, 16385, 70'000}) {
        // Zeros at the end of the content are no padding.
        const std::string text = MakeRandomText(size / 2) + std::string(size - size / 2, 0);
        if (size % 2 == 0) ASSERT_EQ(SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
        expected += text;
        ciphertext += EncryptWithPeer(text);
      }
      ASSERT_TRUE(DeliverInPieces(ciphertext, piece_bytes));
      EXPECT_TRUE(std::exchange(received, {}) == expected) << padding_block_bytes << " " << piece_bytes;
    }
  }
}

TEST_P(TlsStreamTest, AnswersARequestedKeyUpdateBeforeItsNextData) {
  CountKeyUpdatesOfStream();
  ASSERT_EQ(SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  ASSERT_TRUE(DeliverInPieces(EncryptWithPeer("request")));
  EXPECT_EQ(received, "request");
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(WriteToPeer({"reply"}), "reply");
    EXPECT_EQ(key_update_count, 1);
  }
}

TEST_P(TlsStreamTest, KeepsRecordBordersUntilBatchingIsEnabled) {
  stream.emplace(sockets[0], secrets);
  SendToStream(EncryptWithPeer("first"));
  SendToStream(EncryptWithPeer("second") + "plain");
  EXPECT_EQ(stream->Read(buffer).value().byte_count, 5);
  EXPECT_EQ(stream->Read(buffer).value().byte_count, 6);
  EXPECT_EQ(recv(sockets[0], buffer.data(), buffer.size(), 0), 5);
  SendQueue queue;
  for (const char* segment : {"first", "second"}) queue.AppendSegment(Buffer::Copy(segment));
  ASSERT_EQ(stream->Write(queue), true);
  EXPECT_EQ(SSL_read(peer.get(), buffer.data(), buffer.size()), 5);
  EXPECT_EQ(SSL_read(peer.get(), buffer.data(), buffer.size()), 6);
}

TEST_P(TlsStreamTest, DeliversNothingFromARecordWithAFlippedBitOrAfterIt) {
  const std::string first = EncryptWithPeer("first");
  const std::string second = EncryptWithPeer(MakeRandomText(100));
  // Completes the second record if its length grows.
  const std::string third = EncryptWithPeer(MakeRandomText(kMaxTlsContentBytes));
  const std::string ciphertext = first + second + third;
  for (size_t bit_index = 0; bit_index < 8 * second.size(); ++bit_index) {
    ResetStream();
    std::string damaged = ciphertext;
    damaged[first.size() + bit_index / 8] ^= static_cast<char>(1U << (bit_index % 8));
    const Result<> status = DeliverInPieces(damaged);
    ASSERT_FALSE(status) << bit_index;
    if (bit_index >= 8 * kTlsHeaderBytes) EXPECT_EQ(status.error().code, kCorruptionCode);
    EXPECT_FALSE(DeliverInPieces(second));
    ASSERT_EQ(received, "first") << bit_index;
  }
}

TEST_P(TlsStreamTest, RejectsRepeatedOmittedAndReflectedRecords) {
  const std::string first = EncryptWithPeer("first");
  const std::string second = EncryptWithPeer("second");
  EXPECT_TRUE(HasErrorCode(DeliverInPieces(first + first), kCorruptionCode));
  EXPECT_EQ(received, "first");
  ResetStream();
  EXPECT_TRUE(HasErrorCode(DeliverInPieces(second), kCorruptionCode));
  ResetStream();
  SendQueue queue;
  queue.AppendSegment(Buffer::Copy("own"));
  ASSERT_EQ(stream->Write(queue), true);
  const std::string own_record(buffer.data(), recv(sockets[1], buffer.data(), buffer.size(), 0));
  EXPECT_TRUE(HasErrorCode(DeliverInPieces(own_record), kCorruptionCode));
  EXPECT_EQ(received, "");
}

TEST_P(TlsStreamTest, DeliversNothingFromATruncatedRecord) {
  const std::string first = EncryptWithPeer("first");
  const std::string second = EncryptWithPeer("second");
  for (size_t size = 0; size < second.size(); ++size) {
    ResetStream();
    EXPECT_TRUE(DeliverInPieces(first + second.substr(0, size)));
    EXPECT_EQ(received, "first");
  }
  shutdown(sockets[1], SHUT_WR);
  EXPECT_TRUE(HasErrorCode(ReadAvailableBytes(), ECONNRESET));
  EXPECT_EQ(received, "first");
}

TEST_P(TlsStreamTest, EndsAtCloseNotify) {
  const std::string record = EncryptWithPeer("last");
  SSL_shutdown(peer.get());
  EXPECT_TRUE(HasErrorCode(DeliverInPieces(record + TakePeerOutput()), ECONNRESET));
  EXPECT_EQ(received, "last");
}

TEST_P(TlsStreamTest, RejectsInvalidSizesAndMessages) {
  using std::string_literals::operator""s;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\x17\x03\x03\x40\x12"s, "a record has 16407 bytes"},
      {"\x17\x03\x03\xff\xff"s, "a record has 65540 bytes"},
      {"\x17\x03\x03\0\x10"s, "a record has 21 bytes"},
      {"\x15\x03\x03\0\x02\x01\0"s, "no protected TLS 1.3 record"},
      {EncryptFirstRecord(0, "\0\0\0"s), "no content type"},
      {EncryptFirstRecord(20, "\x01"), "content type 20"},
      {EncryptFirstRecord(21, "\x02\x14"), "alert 20"},
      {EncryptFirstRecord(21, ""), "content type 21 and 0 bytes"},
      {EncryptFirstRecord(22, "\x18\0\0\x01\x02"s), "content type 22"},
      {EncryptFirstRecord(22, "\x18\0\0\x01\0\x18"s), "content type 22 and 6 bytes"},
  };
  for (const auto& [input, expected_message] : cases) {
    ResetStream();
    const Result<> status = DeliverInPieces(input);
    ASSERT_TRUE(HasErrorCode(status, EPROTO)) << expected_message;
    EXPECT_THAT(status.error().message, HasSubstr(expected_message));
    EXPECT_EQ(received, "");
  }
}

INSTANTIATE_TEST_SUITE_P(Sides, TlsStreamTest, testing::Values(TlsSide::kConnector, TlsSide::kAcceptor));

// The assembly code has a separate path for almost every number of blocks.
TEST(AesGcmTest, ImplementationsAgreeForAllSizesAndSplits) {
  const std::array ciphers = {CreateAesGcm({1, 2, 3}), CreateOpenSslAesGcm({1, 2, 3})};
  const std::string random_text = MakeRandomText(kMaxTlsContentBytes + 1);
  std::minstd_rand generator(random_text.size());
  for (size_t size = 1; size <= random_text.size(); size += size < 4096 ? 1 : 17) {
    const std::string_view text = std::string_view(random_text).substr(0, size);
    const size_t split = generator() % size;
    const std::array parts = {text.substr(0, split / 3), text.substr(split / 3, split - split / 3),
                              text.substr(split)};
    const AesGcm::Nonce nonce{static_cast<uint8_t>(size)};
    std::array<std::string, 2> outputs;
    for (size_t index = 0; index < ciphers.size(); ++index) {
      std::string& output = outputs[index];
      output.resize(size + AesGcm::kTagBytes);
      ciphers[index]->Encrypt(nonce, "header", parts, output.data());
      std::string plaintext(size, 0);
      ASSERT_FALSE(ciphers[index]->Decrypt(nonce, "Header", output, plaintext.data())) << size;
      ASSERT_TRUE(ciphers[index]->Decrypt(nonce, "header", output, plaintext.data())) << size;
      ASSERT_TRUE(plaintext == text) << size;
    }
    ASSERT_TRUE(outputs[0] == outputs[1]) << size << " " << split;
  }
}

}  // namespace
}  // namespace mendfs::runtime_tls_stream_test
