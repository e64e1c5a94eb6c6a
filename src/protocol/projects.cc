#include "protocol/projects.h"

#include "base/tagged_codec.h"

namespace mendfs {

template <>
inline constexpr auto kFields<ProjectSettings> = std::tuple{
    Field{1, &ProjectSettings::max_bytes},
    Field{2, &ProjectSettings::max_files},
    Field{3, &ProjectSettings::available_bytes},
    Field{4, &ProjectSettings::available_files},
    Field{5, &ProjectSettings::trash_seconds},
    Field{6, &ProjectSettings::keeps_replaced_files},
    Field{7, &ProjectSettings::trash_directory_id},
    Field{8, &ProjectSettings::is_labeling},
    Field{9, &ProjectSettings::unlabeled_move_count},
};

template <>
inline constexpr auto kFields<RootAncestor> = std::tuple{
    Field{1, &RootAncestor::directory_id},
    Field{2, &RootAncestor::name},
    Field{3, &RootAncestor::directory},
};

template <>
inline constexpr auto kFields<Removal> = std::tuple{
    Field{1, &Removal::directory_id},
    Field{2, &Removal::name},
    Field{3, &Removal::file_id},
    Field{4, &Removal::link_id},
    Field{5, &Removal::clock},
    Field{6, &Removal::time},
    Field{7, &Removal::user_id},
    Field{8, &Removal::host_name},
    Field{9, &Removal::is_replacement},
    Field{10, &Removal::trash_seconds},
    Field{11, &Removal::directory_modification_time},
    Field{12, &Removal::removed_directory},
    Field{13, &Removal::pinned_file_type},
    Field{14, &Removal::is_pin},
    Field{15, &Removal::remover_id},
    Field{16, &Removal::is_by_creator},
    Field{17, &Removal::is_last_name},
    Field{18, &Removal::ancestors},
};

std::string EncodeProjectSettings(const ProjectSettings& settings) {
  std::string bytes;
  AppendTagged(settings, bytes);
  return bytes;
}

Result<ProjectSettings> DecodeProjectSettings(std::string_view bytes) {
  ASSIGN_OR_RETURN(ProjectSettings settings, DecodeTagged<ProjectSettings>(bytes));
  if (std::max({settings.max_bytes, settings.max_files, settings.available_bytes, settings.available_files}) >
          kMaxQuota ||
      settings.trash_seconds > kMaxTrashSeconds)
    return MakeError(EBADMSG, "a quota or trash_seconds of the project exceeds its limit");
  return settings;
}

std::string EncodeRemoval(const Removal& removal) {
  std::string bytes;
  AppendTagged(removal, bytes);
  return bytes;
}

Result<Removal> DecodeRemoval(std::string_view bytes) {
  ASSIGN_OR_RETURN(Removal removal, DecodeTagged<Removal>(bytes));
  const auto is_invalid = [](const std::string& name) { return !CheckName(name) || IsDotName(name); };
  if (is_invalid(removal.name) || std::ranges::any_of(removal.ancestors, is_invalid, &RootAncestor::name) ||
      removal.trash_seconds > kMaxTrashSeconds || S_ISDIR(removal.pinned_file_type))
    return MakeError(EBADMSG, "a removal in the trash has an invalid name, type or trash_seconds");
  return removal;
}

}  // namespace mendfs
