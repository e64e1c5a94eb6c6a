#include "register/authors.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "protocol/limits.h"

namespace mendfs {
namespace {

// A value that changes rarely keeps up to this many old entries.
constexpr Clock kMinGapsPerLifetime = 6;

}  // namespace

void AddAuthor(Value& value, OperationId author, Duration history_lifetime) {
  auto& authors = value.authors;
  std::erase_if(authors, [author](OperationId other) { return other.proposer == author.proposer; });
  authors.push_back(author);
  const auto lifetime = static_cast<Clock>(history_lifetime.count());
  const Clock max_gap =
      IsEnabled(SafetyRule::kAuthorsOutlastOutages) ? lifetime / kMinGapsPerLifetime : kMaxClock;
  auto first_kept = authors.end() - 1;
  for (Clock age = 0;
       first_kept != authors.begin() && std::cmp_less(authors.end() - first_kept, kMaxAuthorCount);
       --first_kept) {
    age += std::min(first_kept->clock - std::min(first_kept->clock, std::prev(first_kept)->clock), max_gap);
    if (age > lifetime) break;
  }
  for (auto trimmed = authors.begin(); trimmed != first_kept; ++trimmed)
    value.horizon = std::max(value.horizon, trimmed->clock);
  authors.erase(authors.begin(), first_kept);
}

bool WouldDisplaceAuthor(const Value& value, ProposerId proposer, Clock clock) {
  return value.authors.size() >= kMaxAuthorCount && value.authors.front().clock < clock &&
         std::ranges::count(value.authors, proposer, &OperationId::proposer) == 0;
}

}  // namespace mendfs
