#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <system_error>

#include "admin/doubtful_copies.h"
#include "cli/cluster_command.h"
#include "cli/confirmation.h"
#include "cli/volume/commands.h"

namespace walbd {
namespace {

struct DoubtfulArguments {
  std::string name;
  std::string output_directory;
  std::string node_name;
  std::vector<uint64_t> offsets;
  bool is_confirmed = false;
};

// Fails if `path` exists. The file has guest data, so only its owner may read it.
Status WriteCopyFile(const std::string& path, const DoubtfulCopy& copy) {
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor >= 0) errno = ENOSPC;  // A short write sets none.
  const bool is_written =
      descriptor >= 0 &&
      std::cmp_equal(::write(descriptor, copy.content.data(), copy.content.size()), kBlockSize) &&
      ::fsync(descriptor) == 0;
  const int error_number = errno;
  if (descriptor >= 0) ::close(descriptor);
  if (is_written) return {};
  return MakeError(ErrorCode::kInvalidArgument, "cannot write {}: {}", path,
                   std::generic_category().message(error_number));
}

Status RunExportDoubtful(ClusterClient& client, const DoubtfulArguments& arguments) {
  const Result<std::vector<DoubtfulCopy>> copies = client.Run(ReadDoubtfulCopies, arguments.name);
  if (!copies) return std::unexpected(copies.error());
  Json paths = Json::array();
  for (const DoubtfulCopy& copy : *copies) {
    const std::filesystem::path path =
        std::filesystem::path(arguments.output_directory) /
        fmt::format("{}-{}.block", copy.node_name, copy.block * kBlockSize);
    if (Status written = WriteCopyFile(path, copy); !written) return written;
    fmt::print("{}\n", path.string());
    paths.push_back(path.string());
  }
  PrintResult({{"paths", paths}}, "");
  return {};
}

Status RunAcceptDoubtful(ClusterClient& client, const DoubtfulArguments& arguments) {
  Result<std::vector<DoubtfulCopy>> copies = client.Run(ReadDoubtfulCopies, arguments.name);
  if (!copies) return std::unexpected(copies.error());
  const std::vector<uint64_t>& offsets = arguments.offsets;
  std::erase_if(*copies, [&](const DoubtfulCopy& copy) {
    return copy.node_name != arguments.node_name ||
           (!offsets.empty() && std::ranges::count(offsets, copy.block * kBlockSize) == 0);
  });
  for (const uint64_t offset : offsets) {
    if (offset % kBlockSize != 0 ||
        std::ranges::count(*copies, offset / kBlockSize, &DoubtfulCopy::block) == 0) {
      return MakeError(ErrorCode::kNotFound, "{} has no doubtful block of volume {} at offset {}",
                       arguments.node_name, arguments.name, offset);
    }
  }
  if (copies->empty()) {
    return MakeError(ErrorCode::kNotFound, "{} has no doubtful block of volume {}",
                     arguments.node_name, arguments.name);
  }
  const std::string action = fmt::format("accept {} doubtful blocks of volume {} from {}",
                                         copies->size(), arguments.name, arguments.node_name);
  Status status = Confirm(arguments.is_confirmed, action + ", which may be outdated");
  if (status) status = client.Execute(AcceptDoubtfulCopiesOperation{arguments.name, *copies});
  if (!status) return status;
  PrintResult(
      {{"name", arguments.name}, {"block_count", copies->size()}},
      fmt::format("Accepted {} blocks. The other replicas now copy them\n", copies->size()));
  return {};
}

}  // namespace

void AddDoubtfulCommands(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<DoubtfulArguments>();
  CLI::App& export_command = *volume.add_subcommand(
      "export-doubtful", "Write the doubtful copies of damaged blocks to files");
  SetClusterAction(command_line, export_command, arguments, RunExportDoubtful);
  AddVolumeName(export_command, arguments->name);
  export_command.add_option("DIRECTORY", arguments->output_directory, "Output directory")
      ->required()
      ->check(CLI::ExistingDirectory);

  CLI::App& accept_command = *volume.add_subcommand(
      "accept-doubtful", "Make one node's doubtful copies the content of their blocks");
  SetClusterAction(command_line, accept_command, arguments, RunAcceptDoubtful);
  AddVolumeName(accept_command, arguments->name);
  accept_command.add_option("--from", arguments->node_name, "Node that has the copies")
      ->type_name("NODE")
      ->required();
  accept_command
      .add_option("--offset", arguments->offsets, "Accept only the block at this byte offset")
      ->allow_extra_args(false);
  accept_command.add_flag("-y,--yes", arguments->is_confirmed, "Do not ask for confirmation");
}

}  // namespace walbd
