// Construction and propagation of errors, and invariant checks.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <source_location>
#include <string>
#include <utility>

#include "base/error_codes.h"
#include "mendfs/result.h"

namespace mendfs {

inline tl::unexpected<Error> MakeError(int code) { return tl::unexpected(Error{code, {}}); }

template <typename... Arguments>
tl::unexpected<Error> MakeError(int code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns success if `code` is 0.
inline Result<> MakeResult(int code) { return code == 0 ? Result<>() : MakeError(code); }

template <typename T>
bool HasErrorCode(const Result<T>& result, int code) {
  return !result && result.error().code == code;
}

std::string FormatError(const Error& error);

[[noreturn]] void AbortOnInvariant(const char* condition,
                                   std::source_location location = std::source_location::current());

}  // namespace mendfs

// Stops the process if an invariant is broken, in release builds too.
#define MENDFS_CHECK(condition) \
  (static_cast<bool>(condition) ? void() : ::mendfs::AbortOnInvariant(#condition))

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are declarations and keywords.
#define MENDFS_CONCATENATE_TOKENS(left, right) left##right
#define MENDFS_CONCATENATE(left, right) MENDFS_CONCATENATE_TOKENS(left, right)
#define MENDFS_PROPAGATE(return_keyword, result, ...) \
  auto result = (__VA_ARGS__);                        \
  if (!result) return_keyword tl::unexpected(std::move(result.error()))
#define MENDFS_ASSIGN(return_keyword, result, target, ...) \
  MENDFS_PROPAGATE(return_keyword, result, __VA_ARGS__);   \
  target = std::move(*result)

#define RETURN_IF_ERROR(...)                                  \
  {                                                           \
    MENDFS_PROPAGATE(return, propagated_result, __VA_ARGS__); \
  }
#define CO_RETURN_IF_ERROR(...)                                  \
  {                                                              \
    MENDFS_PROPAGATE(co_return, propagated_result, __VA_ARGS__); \
  }
#define ASSIGN_OR_RETURN(target, ...) \
  MENDFS_ASSIGN(return, MENDFS_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  MENDFS_ASSIGN(co_return, MENDFS_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)
