// mendfs ls.
#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>

#include "base/task_group.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "tools/cli/file_client.h"
#include "tools/cli/local_file.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentReads = 256;

struct ListArguments {
  std::string path = "/";
  bool is_long = false;
  bool prints_raw_names = false;
};

std::string FormatMode(uint32_t mode) {
  constexpr std::string_view kTypeLetters = "?pc?d?b?-?l?s???";
  constexpr uint32_t kTypeShift = 12;
  std::string text = kTypeLetters[(mode & S_IFMT) >> kTypeShift] + std::string("rwxrwxrwx");
  for (size_t index = 1; index < text.size(); ++index) {
    if ((mode & (S_IRUSR >> (index - 1))) == 0) text[index] = '-';
  }
  if ((mode & S_ISUID) != 0) text[3] = text[3] == 'x' ? 's' : 'S';
  if ((mode & S_ISGID) != 0) text[6] = text[6] == 'x' ? 's' : 'S';
  if ((mode & S_ISVTX) != 0) text[9] = text[9] == 'x' ? 't' : 'T';
  return text;
}

Task<Result<>> FormatLongLine(Session& session, const DirectoryEntry& entry, std::string& line) {
  const Result<Attributes> attributes = co_await GetAttributes(session, entry.file_id);
  CO_RETURN_IF_ERROR(attributes);
  std::string target;
  if (S_ISLNK(entry.type)) {
    CO_ASSIGN_OR_RETURN(target, co_await ReadSymlink(session, entry.file_id));
    target = " -> " + EscapeName(target);
  }
  line = fmt::format("{} {:>3} {:>5} {:>5} {:>12} {:%F %T} {}{}\n", FormatMode(attributes->mode),
                     attributes->link_count, attributes->user_id, attributes->group_id, attributes->size,
                     fmt::localtime(attributes->modification_time / std::nano::den), EscapeName(entry.name),
                     target);
  co_return {};
}

Task<Result<std::string>> FormatLongLines(FileClient& client, FileId directory_id,
                                          const std::vector<DirectoryEntry>& entries) {
  Session& session = client.session;
  std::vector<std::string> lines(entries.size());
  TaskGroup reads(session.scheduler);
  for (size_t index = 0; index < entries.size() && !reads.HasFailed(); ++index) {
    co_await reads.WaitUntilBelow(kMaxConcurrentReads);
    reads.Spawn(ApplyToListedName(
        client, directory_id, entries[index],
        [&, index](const DirectoryEntry& entry) { return FormatLongLine(session, entry, lines[index]); }));
  }
  CO_RETURN_IF_ERROR(co_await reads.Join());
  co_return fmt::to_string(fmt::join(lines, ""));
}

Task<Result<std::string>> FormatListing(FileClient& client, const ListArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await ResolvePath(client.session, client.credentials, arguments.path,
                                           !arguments.is_long || arguments.path.ends_with('/')));
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                      co_await LookUpEntry(client.session, client.credentials, location));
  std::vector<DirectoryEntry> entries;
  const auto collect = [&](std::vector<DirectoryEntry> page) -> Task<Result<>> {
    std::ranges::move(page, std::back_inserter(entries));
    co_return {};
  };
  if (S_ISDIR(entry.type)) {
    CO_RETURN_IF_ERROR(co_await VisitDirectory(client, entry.file_id, collect));
  } else {
    entries.push_back({arguments.path, entry.file_id, entry.type});
  }
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  std::string text;
  if (arguments.is_long && S_ISDIR(entry.type)) {
    CO_ASSIGN_OR_RETURN(text, co_await FormatLongLines(client, entry.file_id, entries));
  } else if (arguments.is_long) {
    CO_RETURN_IF_ERROR(co_await FormatLongLine(client.session, entries.front(), text));
  } else {
    for (const DirectoryEntry& each : entries)
      text += arguments.prints_raw_names ? each.name + '\0' : EscapeName(each.name) + '\n';
  }
  co_return text;
}

Task<Result<>> ListPath(FileClient& client, const ListArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::string text, co_await RetryWhileStale(arguments.path, [&] {
                        return FormatListing(client, arguments);
                      }));
  CO_ASSIGN_OR_RETURN(const LocalFile output, LocalFile::Duplicate(STDOUT_FILENO, "the standard output"));
  co_return co_await client.RunBlocking([&] { return output.Write(text); });
}

void AddListCommand(CLI::App& app) {
  const auto arguments = std::make_shared<ListArguments>();
  CLI::App& list = *app.add_subcommand("ls", "List a directory, without a mount");
  list.footer("A name with unprintable characters is printed in quotes, with escapes.");
  list.add_option("PATH", arguments->path, "A path from the root of the file system")->capture_default_str();
  CLI::Option* is_long =
      list.add_flag("-l,--long", arguments->is_long, "Show mode, links, owner, group, size and time");
  list.add_flag("--null", arguments->prints_raw_names, "Print names unescaped, each followed by a NUL byte")
      ->excludes(is_long);
  SetFileAction(list, [arguments](FileClient& client) -> Task<Result<>> {
    co_return AddPath(arguments->path, co_await ListPath(client, *arguments));
  });
}

const CommandRegistration kLsRegistration(AddListCommand);

}  // namespace
}  // namespace mendfs
