// How the executable mendfs_next differs from mendfs, as a later release might:
// - It has the next feature level.
// - Each message has one more field in its header extension, and one at its end.
// - A read has a new request code once that level is usable.
// - A reachability report, which may fail, has a new request code at any level.
#include <spdlog/spdlog.h>

#include <mutex>

#include "protocol/assigned_numbers.h"
#include "protocol/request_codes.h"
#include "rpc/envelope.h"

namespace mendfs {

// The functions of envelope.cc, which CMakeLists.txt renames.
Fragments FinishCurrentMessage(Encoder& encoder);
Result<RequestEnvelope> DecodeCurrentRequest(const Buffer& message);

namespace {

constexpr FeatureLevel kLevel = kNextFeatureLevel + 1;
constexpr RequestCode kNewReadCode = 1000;
constexpr RequestCode kNewReportCode = 1001;
constexpr std::string_view kNewField = "\xc0\x3e\x07";  // Field 1000 with the value 7.

template <typename RequestType>
RequestCode SelectCode(const FeatureLevels& levels) {
  if (std::is_same_v<RequestType, ReadRequest> && levels.usable >= kLevel) return kNewReadCode;
  return std::is_same_v<RequestType, ReachabilityReport> ? kNewReportCode : kRequestCode<RequestType>;
}

template <typename RequestType>
Result<RequestEnvelope> DecodeNewRequest(RequestId id, RequestCode code, Decoder& decoder) {
  ASSIGN_OR_RETURN(RequestType request, decoder.DecodeNext<RequestType>());
  ASSIGN_OR_RETURN(HeaderExtension extension, decoder.DecodeNext<HeaderExtension>());
  MENDFS_CHECK(extension.unknown_fields.GetBytes() == kNewField && decoder.TakeRemainingBytes() == kNewField);
  static std::once_flag log_flag;
  std::call_once(log_flag, [code] { spdlog::info("received a request with code {}", code); });
  return RequestEnvelope{id, std::move(request), std::move(extension)};
}

}  // namespace

ProgramInfo GetBuildInfo() { return {.release = "99.0.0", .max_feature_level = kLevel}; }

Fragments FinishMessage(Encoder& encoder) {
  encoder.header_extension += kNewField;
  encoder.WriteBytes(kNewField.data(), kNewField.size());
  return FinishCurrentMessage(encoder);
}

Fragments EncodeRequest(RequestId id, const Request& request, const FeatureLevels& levels,
                        RequestFlags flags) {
  return std::visit(
      [&]<typename RequestType>(const RequestType& body) {
        return EncodeMessage(id, SelectCode<RequestType>(levels), body, HeaderExtension::Make(levels, flags));
      },
      request);
}

Result<RequestEnvelope> DecodeRequest(const Buffer& message) {
  Decoder decoder = OpenMessage(message);
  const RequestId id = decoder.DecodeNext<RequestId>().value_or(kUnsolicitedId);
  const RequestCode code = decoder.DecodeNext<RequestCode>().value_or(0);
  if (code == kNewReadCode) return DecodeNewRequest<ReadRequest>(id, code, decoder);
  if (code == kNewReportCode) return DecodeNewRequest<ReachabilityReport>(id, code, decoder);
  return DecodeCurrentRequest(message);
}

}  // namespace mendfs
