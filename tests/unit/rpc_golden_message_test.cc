// Pins the bytes of every request and reply to the lines of golden_messages.txt. See docs/upgrades.md.
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <boost/core/demangle.hpp>
#include <cstdlib>
#include <fstream>
#include <map>
#include <set>

#include "base/checksum.h"
#include "rpc/envelope.h"

namespace mendfs::rpc_golden_message_test {
namespace {

constexpr std::string_view kMembersSuffix = ".members";

template <typename T>
std::string GetTypeName() {
  const std::string name = boost::core::demangle(typeid(T).name());
  return name.substr(name.rfind(':') + 1);
}

// The bytes alone would not show that two members of one type have been exchanged.
template <typename T>
std::string ListMemberNames(const T& value) {
  std::string names;
  const auto add_name = [&](const char* /*format*/, auto... arguments) {
    // For a member, these are its indentation, type and name.
    if constexpr (sizeof...(arguments) >= 3) {
      const std::tuple values{arguments...};
      const std::string_view name = std::get<2>(values);
      if (std::string_view(std::get<0>(values)) == "  " && name != "unknown_fields")
        names += fmt::format("{},", name);
    }
  };
  __builtin_dump_struct(&value, add_name);
  return names;
}

// Gives every field a value other than its default. The values depend only on the path to the field.
class SampleFiller {
 public:
  explicit SampleFiller(std::set<std::string>& lines) : lines_(lines) {}

  template <typename T>
  T MakeSample() {
    T value{};
    Fill(value, 1);
    return value;
  }

 private:
  static void Fill(UnknownFields& /*fields*/, uint8_t /*seed*/) {}
  static void Fill(std::string& text, uint8_t seed) { text = fmt::format("s{}", seed); }
  static void Fill(BlobBytes& blob, uint8_t /*seed*/) {
    blob = BlobBytes::ComputeChecksums("key", Buffer::Copy("blob"));
  }

  template <typename T>
  void Fill(T& value, uint8_t seed) {
    if constexpr (std::is_enum_v<T> || std::is_same_v<T, bool>) {
      value = static_cast<T>(1);
    } else if constexpr (std::is_arithmetic_v<T>) {
      value = static_cast<T>((seed % 127) + 1);
    } else if constexpr (requires { value.has_value(); }) {
      Fill(value.emplace(), seed);
    } else if constexpr (requires { value.index(); }) {
      Fill(value.template emplace<1>(), seed);
    } else if constexpr (requires { value.emplace_back(); }) {
      Fill(value.emplace_back(), seed);
    } else if constexpr (std::ranges::range<T>) {
      for (auto& element : value) Fill(element, ++seed);
    } else if constexpr (!std::is_empty_v<T>) {
      lines_.insert(fmt::format("{}{} {}", GetTypeName<T>(), kMembersSuffix, ListMemberNames(value)));
      boost::pfr::for_each_field(value,
                                 [&](auto& member, size_t index) { Fill(member, (7 * seed) + index); });
    }
  }

  std::set<std::string>& lines_;
};

std::string FormatHex(const Fragments& fragments) {
  std::string bytes;
  for (const Buffer& fragment : fragments) bytes += fragment.GetView();
  return absl::BytesToHexString(bytes);
}

class GoldenMessageTest : public testing::Test {
 protected:
  GoldenMessageTest() {
    AddReply<ReplyHeader>("ReplyHeader");
    AddRequests(Request());
    std::ifstream file(MENDFS_GOLDEN_MESSAGES_PATH);
    for (std::string line; std::getline(file, line);) golden_lines_.insert(line);
  }

  // Each line is a name and a value.
  std::set<std::string> golden_lines_;
  std::set<std::string> current_lines_;
  // By name. Decodes a message and encodes it again.
  std::map<std::string, std::function<Result<Fragments>(const Buffer&)>> transcoders_;

 private:
  template <typename Reply>
  void AddReply(const std::string& name) {
    current_lines_.insert(name + " " +
                          FormatHex(EncodeMessage(SampleFiller(current_lines_).MakeSample<Reply>())));
    transcoders_[name] = [](const Buffer& message) {
      return OpenMessage(message).DecodeNext<Reply>().map(
          [](const Reply& reply) { return EncodeMessage(reply); });
    };
  }

  template <typename RequestType>
  void AddRequest() {
    const std::string name = GetTypeName<RequestType>();
    current_lines_.insert(
        name + " " + FormatHex(EncodeRequest(2, SampleFiller(current_lines_).MakeSample<RequestType>())));
    transcoders_[name] = [](const Buffer& message) -> Result<Fragments> {
      ASSIGN_OR_RETURN(const RequestEnvelope envelope, DecodeRequest(message));
      if (!std::holds_alternative<RequestType>(envelope.request))
        return MakeError(EBADMSG, "the code has changed");
      return EncodeRequest(envelope.id, envelope.request);
    };
    AddReply<typename RequestType::Reply>(name + ".reply");
  }

  template <typename... RequestTypes>
  void AddRequests(const std::variant<RequestTypes...>& /*request_types*/) {
    (AddRequest<RequestTypes>(), ...);
  }
};

TEST_F(GoldenMessageTest, TheFileHasEveryCurrentMessage) {
  std::vector<std::string> missing_lines;
  std::ranges::set_difference(current_lines_, golden_lines_, std::back_inserter(missing_lines));
  if (secure_getenv("MENDFS_ADD_GOLDEN_MESSAGES") != nullptr) {
    golden_lines_.merge(current_lines_);
    std::ofstream(MENDFS_GOLDEN_MESSAGES_PATH) << fmt::format("{}\n", fmt::join(golden_lines_, "\n"));
    return;
  }
  EXPECT_TRUE(missing_lines.empty()) << "MENDFS_ADD_GOLDEN_MESSAGES=1 makes this test add these lines:\n"
                                     << fmt::to_string(fmt::join(missing_lines, "\n"));
}

// A line of a released message must stay. Delete only one that no release has had.
TEST_F(GoldenMessageTest, EveryEarlierMessageKeepsItsMeaning) {
  for (const std::string& line : golden_lines_) {
    const auto [name, value] = std::pair<std::string, std::string>(absl::StrSplit(line, ' '));
    if (name.ends_with(kMembersSuffix)) {
      const auto current = current_lines_.lower_bound(line);
      EXPECT_TRUE(current != current_lines_.end() && current->starts_with(line))
          << "members have changed: " << line;
    } else if (const auto transcoder = transcoders_.find(name); transcoder == transcoders_.end()) {
      ADD_FAILURE() << "no such message: " << name;
    } else {
      const Result<Fragments> message = transcoder->second(Buffer::Adopt(absl::HexStringToBytes(value)));
      EXPECT_EQ(message ? FormatHex(*message) : message.error().message, value) << name;
    }
  }
}

// An enumerator that is inserted before these changes their codes.
TEST_F(GoldenMessageTest, EnumerationsKeepTheirCodes) {
  EXPECT_EQ(static_cast<int>(Status::kBusy), 5);
  EXPECT_EQ(static_cast<int>(Status::kOutdatedProgram), 13);
  EXPECT_EQ(static_cast<int>(Status::kLacksPrefix), 14);
  EXPECT_EQ(static_cast<int>(Status::kUnsent), 250);
  EXPECT_EQ(static_cast<int>(ReplicaState::kRetired), 6);
  EXPECT_EQ(static_cast<int>(LeaseCondition::kIfIdle), 3);
  EXPECT_EQ(static_cast<int>(AddressState::kAbandoned), 2);
  EXPECT_EQ(static_cast<int>(HealStage::kBlobs), 1);
}

TEST_F(GoldenMessageTest, TheHeaderExtensionTakesNoBytesAtLevel0) {
  EXPECT_EQ(FormatHex(EncodeRequest(2, PingRequest{})).substr(16),
            "0a00000000000000"
            "0200000000000000"
            "0000");
  const Fragments message = EncodeRequest(2, PingRequest{}, {.required = 2, .usable = 1});
  EXPECT_EQ(FormatHex(message).substr(16),
            "1200008000000000"
            "0200000000000000"
            "0000"
            "08021001"
            "04000000");
  EXPECT_EQ(DecodeRequest(message.front()).value().extension.GetLevels(), (FeatureLevels{2, 1}));
}

TEST_F(GoldenMessageTest, AHeaderExtensionThatExceedsItsMessageIsRefused) {
  for (const std::string& fields :
       {std::string(), std::string("\x01"), Encode(uint32_t{1}), Encode(UINT32_MAX)}) {
    std::string message =
        Encode(MessageHeader{.field_bytes = kHeaderExtensionFlag | static_cast<uint32_t>(fields.size())}) +
        fields;
    message.replace(0, sizeof(uint64_t),
                    Encode(ComputeChecksum(std::string_view(message).substr(sizeof(uint64_t)), 0)));
    EXPECT_TRUE(HasErrorCode(DecodeRequest(Buffer::Copy(message)), kCorruptionCode)) << fields.size();
  }
}

}  // namespace
}  // namespace mendfs::rpc_golden_message_test
