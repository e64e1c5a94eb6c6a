// Prints the size and the CPU time of each candidate encoding, summed over the five values of a publish.
#include <ctime>
#include <functional>

#include "archive_codec.h"
#include "protobuf_codec.h"

namespace mendfs {
namespace {

constexpr int kIterationCount = 20000;
constexpr int kRepetitionCount = 25;

struct Candidate {
  std::string_view name;
  std::function<std::string(const Value&)> encode;
  std::function<Value(const std::string&)> decode;
};

// Of the create, the write, the commit of the rename, and the two settlements.
std::vector<Value> MakePublishValues() {
  constexpr WallTime kTime = 1'800'000'000'000'000'000;
  constexpr Clock kClock = 86'400'000'000'000;
  constexpr OperationId kId{kClock, 0x9e3779b97f4a7c15};
  constexpr Ballot kBallot{3, kId.clock, kId.proposer};
  constexpr BlobId kBlob{{kBallot, 1}, 0, 4096};
  const Link link{MakeFileId(1'000'000'000, 1, 0), kId, S_IFREG};
  const Inode created{S_IFREG | 0644, 1000, 1000, 0, 0, kTime, kTime, kTime, {kId}};
  Inode written = created;
  written.size = kBlob.size;
  written.extent_map.edits = {{{0, kBlob.size}, kBlob}};
  const Intent intent{kId, MakeEntryKey(kRootId, "frame.000123.exr")};
  const Receipt receipt{kId, kTime, {MakeEntryKey(kRootId, "frame.000123.exr.tmp1")}};
  return {{Entry{link, Creation{created, kBallot}, {}, kTime}, intent, kClock, {kId}, kClock},
          {written, {}, kClock, {kId}, kClock, {kBlob}},
          {Entry{link, {}, {receipt}, kTime}, {}, kClock, {kId}, kClock},
          {Entry{.change_time = kTime}, {}, kClock, {kId}, kClock},
          {Entry{link, {}, {}, kTime}, {}, kClock, {kId}, kClock}};
}

std::string EncodePositional(const Value& value) {
  Encoder encoder;
  encoder(value);
  return std::string(encoder.GetFields());
}

Candidate MakeProtobufCandidate(std::string_view name, bool uses_arena) {
  using protobuf_codec::RunWithMessage;
  return {name,
          [=](const Value& value) {
            return RunWithMessage(uses_arena,
                                  [&](auto& message) { return protobuf_codec::EncodeValue(value, message); });
          },
          [=](const std::string& bytes) {
            return RunWithMessage(uses_arena,
                                  [&](auto& message) { return protobuf_codec::DecodeValue(bytes, message); });
          }};
}

std::vector<Candidate> MakeCandidates() {
  const auto encode_with_headers = [](const Value& value) {
    Encoder encoder;
    archive_codec::Write(encoder, value);
    return std::string(encoder.GetFields());
  };
  const auto decode_with_headers = [](const std::string& bytes) {
    Decoder decoder(bytes);
    Value value;
    archive_codec::Read(decoder, value);
    return value;
  };
  return {{"positional", EncodePositional,
           [](const std::string& bytes) { return Decoder(bytes).DecodeNext<Value>().value(); }},
          {"tags in the archive", encode_with_headers, decode_with_headers},
          {"protozero (in use)", Encode<Value>, DecodeTrusted<Value>},
          MakeProtobufCandidate("libprotobuf-lite", false),
          MakeProtobufCandidate("libprotobuf-lite, arena", true)};
}

double MeasureNanoseconds(const auto& inputs, const auto& function) {
  const std::clock_t start_time = std::clock();
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    for (const auto& input : inputs) function(input);
  }
  return static_cast<double>(std::clock() - start_time) * 1e9 / CLOCKS_PER_SEC / kIterationCount;
}

void MeasureCandidate(const Candidate& candidate, const std::vector<Value>& values) {
  std::vector<std::string> encodings;
  size_t byte_count = 0;
  for (const Value& value : values) {
    byte_count += encodings.emplace_back(candidate.encode(value)).size();
    MENDFS_CHECK(Encode(candidate.decode(encodings.back())) == Encode(value));
  }
  std::vector<double> encode_times;
  std::vector<double> decode_times;
  for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
    encode_times.push_back(MeasureNanoseconds(values, candidate.encode));
    decode_times.push_back(MeasureNanoseconds(encodings, candidate.decode));
  }
  const auto [min_encode, max_encode] = std::ranges::minmax(encode_times);
  const auto [min_decode, max_decode] = std::ranges::minmax(decode_times);
  fmt::print("{:<24} {:>4} B, encode {:>5.0f} to {:>5.0f} ns, decode {:>5.0f} to {:>5.0f} ns\n",
             candidate.name, byte_count, min_encode, max_encode, min_decode, max_decode);
}

void RunBenchmark() {
  const std::vector<Value> values = MakePublishValues();
  // After its marker, a stored value is what libprotobuf writes.
  for (const Value& value : values)
    MENDFS_CHECK(Encode(value).substr(1) == MakeProtobufCandidate("", false).encode(value));
  for (const Candidate& candidate : MakeCandidates()) MeasureCandidate(candidate, values);
}

}  // namespace
}  // namespace mendfs

int main() { mendfs::RunBenchmark(); }
