#include "gateway/process_directory.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "gateway/process_file.h"
#include "gateway/vm_list_conversion.h"

namespace walbd {
namespace {

constexpr std::string_view kCreatorFileName = "creator.json";

Status SaveCreatorStart(const std::filesystem::path& directory, ProcessStart start) {
  return ReplaceStateFile(directory / kCreatorFileName,
                          nlohmann::json::array({start.boot_id, start.ticks}).dump(),
                          /*is_durable=*/true);
}

std::optional<ProcessStart> LoadCreatorStart(const std::filesystem::path& directory) {
  try {
    const auto json = nlohmann::json::parse(ReadStateFile(directory / kCreatorFileName).value());
    return ProcessStart{json.at(0), json.at(1)};
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

// Without a readable list the directory stays empty, because it is older than the list.
Status ConvertListToFiles(EventLoop& loop, const std::filesystem::path& directory,
                          const std::filesystem::path& list_path) {
  const Result<std::string> text = ReadStateFile(list_path);
  if (!text && text.error().code == ErrorCode::kNotFound) return {};
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  const Result<ProcessDirectory> converted =
      text ? ConvertVmList(*text, loop) : std::unexpected(text.error());
  if (converted) {
    for (const ProcessState& state : converted->processes) {
      Status saved = ReplaceStateFile(GetProcessFilePath(directory, state.vm),
                                      EncodeProcessState(state), /*is_durable=*/true);
      if (!saved) return saved;
    }
    if (Status saved = SaveCreatorStart(directory, converted->creator_start); !saved) return saved;
  } else {
    spdlog::warn("ignoring '{}': {}", list_path.native(), converted.error().message);
  }
  std::filesystem::remove(list_path, error);
  if (!error) return {};
  return MakeError(ErrorCode::kIo, "cannot remove '{}': {}", list_path.native(), error.message());
}

}  // namespace

std::filesystem::path GetProcessFilePath(const std::filesystem::path& directory,
                                         const VmIdentity& vm) {
  return directory /
         fmt::format("{}-{:x}-{:016x}.json", vm.process_id, vm.process_token, vm.boot_id);
}

Result<ProcessDirectory> OpenProcessDirectory(EventLoop& loop,
                                              const std::filesystem::path& directory,
                                              const std::filesystem::path& list_path,
                                              ProcessStart gateway_start) {
  if (Status converted = ConvertListToFiles(loop, directory, list_path); !converted) {
    return std::unexpected(std::move(converted.error()));
  }
  std::optional<ProcessStart> creator_start = LoadCreatorStart(directory);
  std::vector<ProcessState> processes;
  std::vector<std::filesystem::path> damaged_paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    if (path.extension() != ".json" || path.filename() == kCreatorFileName) continue;
    const Result<std::string> text = ReadStateFile(path);
    Result<ProcessState> state = text ? DecodeProcessState(*text) : std::unexpected(text.error());
    if (state) {
      processes.push_back(std::move(*state));
    } else {
      spdlog::warn("ignoring '{}': {}", path.native(), state.error().message);
      damaged_paths.push_back(path);
    }
  }
  if (creator_start && damaged_paths.empty() && !error) {
    return ProcessDirectory{std::move(processes), *creator_start};
  }
  if (const Status saved = SaveCreatorStart(directory, gateway_start); !saved) {
    spdlog::warn("{}", saved.error().message);
  } else {
    for (const std::filesystem::path& path : damaged_paths) std::filesystem::remove(path, error);
  }
  return ProcessDirectory{std::move(processes), gateway_start};
}

}  // namespace walbd
