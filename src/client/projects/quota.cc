#include "client/projects/quota.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/saturating.h"
#include "base/test_hooks.h"
#include "client/inodes.h"

namespace mendfs {
namespace {

uint64_t CountQuotaFiles(const UsageCounts& counts) { return counts.file_count + counts.directory_count; }

tl::unexpected<Error> MakeQuotaError(const ProjectSettings& settings, bool is_about_bytes) {
  return MakeError(EDQUOT, "the project has reached its limit of {} {}",
                   is_about_bytes ? settings.max_bytes : settings.max_files,
                   is_about_bytes ? "bytes" : "files");
}

Task<> RefreshProject(Session& session, FileId project_id, CachedProject& project) {
  project.is_refreshing = true;
  std::ignore = co_await LoadProject(session, project_id);
  project.is_refreshing = false;
}

// A set without a quorum counts as empty, so an outage refuses nothing.
Task<Result<QuotaAllowance>> FetchAllowance(Session& session, QuotaCharge charge,
                                            const CachedProject& project, UsageAccuracy accuracy) {
  const auto is_uncounted = [&](const auto& item) {
    return !item.second.is_materialized && item.second.creation.inode.project_id == charge.project_id;
  };
  const auto new_file_count =
      static_cast<uint64_t>(std::ranges::count_if(session.local_creations, is_uncounted));
  const Timing& timing = session.cluster.timing;
  const ClusterUsage usage = co_await FetchUsage(
      session, {charge.project_id}, std::max(timing.operation_timeout, timing.outage_timeout), accuracy);
  if (HasErrorCode(usage.result, EAGAIN))
    co_return MakeError(EBUSY, "the project's quota cannot be checked: {}", usage.result.error().message);
  const UsageCounts counts = usage.SumProject(charge.project_id);
  co_return QuotaAllowance{
      static_cast<int64_t>(SubtractSaturating(project.settings.max_bytes, counts.used_bytes)),
      static_cast<int64_t>(
          SubtractSaturating(project.settings.max_files, CountQuotaFiles(counts) + new_file_count))};
}

bool HasReachedLimit(const ProjectSettings& settings, const QuotaAllowance& allowance,
                     const QuotaCharge& charge) {
  return (settings.max_bytes != 0 && std::cmp_less_equal(allowance.byte_count, charge.uncounted_bytes)) ||
         (settings.max_files != 0 && allowance.file_count == 0);
}

// An upper bound of the usage may admit changes, but only the current usage may refuse them.
Task<> MeasureAllowance(Session& session, QuotaCharge charge, CachedProject& project) {
  CountBranch("client measures its quota");
  project.is_measuring = true;
  project.concurrent_charges = {};
  Result<QuotaAllowance> allowance =
      co_await FetchAllowance(session, charge, project, UsageAccuracy::kUpperBound);
  const bool is_exact = allowance && HasReachedLimit(project.settings, *allowance, charge);
  if (is_exact) allowance = co_await FetchAllowance(session, charge, project, UsageAccuracy::kCurrent);
  if (allowance) {
    project.measured_allowance = *allowance;
    project.is_measurement_exact = is_exact;
    project.allowance = {allowance->byte_count - project.concurrent_charges.byte_count,
                         allowance->file_count - project.concurrent_charges.file_count};
    project.measurement_time = session.scheduler.GetTime();
    project.measurement_result = {};
  } else {
    project.measurement_result = tl::unexpected(allowance.error());
  }
  project.is_measuring = false;
  project.measured.NotifyAll();
}

Result<> ChargeProject(Session& session, CachedProject& project, const QuotaCharge& charge) {
  const ProjectSettings& settings = project.settings;
  const bool charges_bytes = charge.byte_count != 0 && settings.max_bytes != 0;
  const bool charges_files = charge.file_count != 0 && settings.max_files != 0;
  // Refusals that follow each other share a measurement.
  const bool is_measured =
      project.is_measurement_exact &&
      project.measurement_time > session.scheduler.GetTime() - session.cluster.timing.lease_duration / 4;
  if (charges_bytes &&
      (settings.available_bytes == 0 ||
       (is_measured && std::cmp_less_equal(project.measured_allowance.byte_count, charge.uncounted_bytes))))
    return MakeQuotaError(settings, /*is_about_bytes=*/true);
  if (charges_files &&
      (settings.available_files == 0 || (is_measured && project.measured_allowance.file_count == 0)))
    return MakeQuotaError(settings, /*is_about_bytes=*/false);
  if ((charges_bytes && std::cmp_less_equal(project.allowance.byte_count, charge.uncounted_bytes)) ||
      (charges_files && project.allowance.file_count <= 0))
    return MakeError(kNeedsQuotaCheck);
  const int64_t byte_count = charges_bytes ? static_cast<int64_t>(std::min(charge.byte_count, kMaxQuota)) : 0;
  const int64_t file_count = charges_files ? static_cast<int64_t>(charge.file_count) : 0;
  project.allowance.byte_count -= byte_count;
  project.allowance.file_count -= file_count;
  if (project.is_measuring) {
    project.concurrent_charges.byte_count += byte_count;
    project.concurrent_charges.file_count += file_count;
  }
  return {};
}

uint64_t RoundAvailableAmount(uint64_t published_count, uint64_t available_count, bool is_complete) {
  const bool has_grown = is_complete && available_count / 4 >= published_count;
  return available_count < published_count || has_grown ? std::bit_floor(available_count) : published_count;
}

}  // namespace

QuotaCharge MakeWriteCharge(const Inode& inode, ByteRange range) {
  if (inode.project_id == 0) return {};
  const uint64_t allocated_bytes = inode.GetAllocatedBytes();
  const uint64_t begin = allocated_bytes == inode.size ? std::max(range.begin, inode.size) : range.begin;
  return {.project_id = inode.project_id,
          .byte_count = SubtractSaturating(range.end, begin),
          .uncounted_bytes = inode.CountNames() == 0 && !inode.awaits_first_link ? allocated_bytes : 0};
}

Result<> TryChargeQuota(Session& session, const QuotaCharge& charge) {
  if (charge.project_id == 0 || (charge.byte_count == 0 && charge.file_count == 0)) return {};
  if (CachedProject* project = FindCurrentProject(session, charge.project_id))
    return ChargeProject(session, *project, charge);
  // Expired settings may admit a change, so that the writes to an open file do not wait for the root's set.
  const auto expired = session.projects->projects.find(charge.project_id);
  if (expired == session.projects->projects.end() || !ChargeProject(session, expired->second, charge))
    return MakeError(kNeedsQuotaCheck);
  if (!expired->second.is_refreshing)
    session.background_tasks.Spawn(RefreshProject(session, charge.project_id, expired->second));
  return {};
}

bool IsQuotaKnownToAdmit(Session& session, FileId project_id, uint64_t byte_count) {
  if (project_id == 0) return true;
  const auto project = session.projects->projects.find(project_id);
  return project != session.projects->projects.end() &&
         (project->second.settings.max_bytes == 0 ||
          std::cmp_greater(project->second.allowance.byte_count, byte_count));
}

Task<Result<>> ChargeQuota(Session& session, QuotaCharge charge) {
  Result<> result = TryChargeQuota(session, charge);
  if (!HasErrorCode(result, kNeedsQuotaCheck)) co_return result;
  CO_ASSIGN_OR_RETURN(CachedProject* const project, co_await LoadProject(session, charge.project_id));
  while (true) {
    result = ChargeProject(session, *project, charge);
    if (!HasErrorCode(result, kNeedsQuotaCheck)) co_return result;
    if (!project->is_measuring) session.background_tasks.Spawn(MeasureAllowance(session, charge, *project));
    if (project->is_measuring) co_await project->measured.Wait();
    CO_RETURN_IF_ERROR(project->measurement_result);
  }
}

Task<Result<>> CheckQuotaHasBytes(Session& session, FileId project_id, uint64_t byte_count) {
  CO_ASSIGN_OR_RETURN(const CachedProject* const project, co_await LoadProject(session, project_id));
  const ProjectSettings settings = project->settings;
  if (settings.max_bytes == 0 || byte_count <= settings.available_bytes) co_return {};
  if (settings.available_bytes == 0) co_return MakeQuotaError(settings, /*is_about_bytes=*/true);
  const ClusterUsage usage =
      co_await FetchUsage(session, {project_id}, session.cluster.timing.lease_duration);
  const uint64_t free_bytes = SubtractSaturating(settings.max_bytes, usage.SumProject(project_id).used_bytes);
  if (byte_count <= free_bytes) co_return {};
  co_return MakeError(EDQUOT, "the range needs {} bytes, and the project has {} left", byte_count,
                      free_bytes);
}

void UpdateAvailableAmounts(ProjectSettings& settings, FileId project_id, const ClusterUsage& usage) {
  const UsageCounts counts = usage.SumProject(project_id);
  const bool is_complete = usage.result.has_value();
  settings.available_bytes = RoundAvailableAmount(
      settings.available_bytes, SubtractSaturating(settings.max_bytes, counts.used_bytes), is_complete);
  settings.available_files = RoundAvailableAmount(
      settings.available_files, SubtractSaturating(settings.max_files, CountQuotaFiles(counts)), is_complete);
}

Task<Result<Capacity>> GetCapacityAt(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(Capacity capacity, co_await GetCapacity(session));
  const Result<InodePointer> inode = co_await ReadInode(session, file_id);
  if (HasErrorCode(inode, ESTALE)) co_return capacity;
  CO_RETURN_IF_ERROR(inode);
  const FileId project_id = (*inode)->project_id;
  if (project_id == 0) co_return capacity;
  CO_ASSIGN_OR_RETURN(const CachedProject* const project, co_await LoadProject(session, project_id));
  const ProjectSettings settings = project->settings;
  if (!settings.HasQuota()) co_return capacity;
  const ClusterUsage usage =
      co_await FetchUsage(session, {project_id}, session.cluster.timing.operation_timeout);
  CO_RETURN_IF_ERROR(usage.result);
  const UsageCounts counts = usage.SumProject(project_id);
  if (settings.max_bytes != 0) {
    capacity.free_bytes =
        std::min(capacity.free_bytes, SubtractSaturating(settings.max_bytes, counts.used_bytes));
    capacity.total_bytes = std::min(settings.max_bytes, counts.used_bytes + capacity.free_bytes);
  }
  capacity.total_file_count = settings.max_files;
  capacity.free_file_count = SubtractSaturating(settings.max_files, CountQuotaFiles(counts));
  co_return capacity;
}

}  // namespace mendfs
