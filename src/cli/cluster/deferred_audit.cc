#include "cli/cluster/deferred_audit.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <vector>

#include "admin/audit_batch.h"
#include "config/cluster_directory.h"
#include "config/files.h"
#include "metadata/audit_log.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

// No certificate's name starts with a period. Each file in it is named by its batch id, which is
// the time in nanoseconds, and has one line.
constexpr const char* kDirectoryName = ".deferred-audit";

std::map<uint64_t, fs::path> ListDeferredFiles(const fs::path& directory) {
  std::map<uint64_t, fs::path> paths;
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(directory / kDirectoryName, ignored)) {
    uint64_t batch_id = 0;
    if (absl::SimpleAtoi(path.filename().string(), &batch_id)) paths.emplace(batch_id, path);
  }
  return paths;
}

}  // namespace

void DeferAuditLine(const fs::path& directory, std::string_view action,
                    const std::vector<std::string>& names) {
  if (names.empty()) return;
  const std::string line = FormatLocalAuditLine(
      "holder of the CA key", fmt::format("{} for {}", action, fmt::join(names, ", ")));
  const auto batch_id = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  const Result<bool> created = CreatePrivateDirectory(directory / kDirectoryName);
  const Status written =
      created
          ? CreatePrivateFile(directory / kDirectoryName / std::to_string(batch_id), line + "\n")
          : std::unexpected(created.error());
  if (!written)
    spdlog::warn("etcd will lack this audit line ({}): {}", written.error().message, line);
}

Task<Status> PublishDeferredAuditLines(KeyValueStore& store, fs::path directory) {
  for (const auto& [batch_id, path] : ListDeferredFiles(directory)) {
    Result<std::string> line = ReadTextFile(path);
    if (!line && line.error().code == ErrorCode::kNotFound) continue;
    if (!line) co_return std::unexpected(line.error());
    if (!line->ends_with('\n')) continue;  // Its command is still writing it.
    line->pop_back();
    const Status written = co_await WriteAuditLines(store, batch_id, std::vector(1, *line));
    if (!written) co_return written;
    std::error_code ignored;  // The next call replaces the line by itself.
    fs::remove(path, ignored);
  }
  co_return Status();
}

}  // namespace walbd
