#include "cli/volume/image_integrity.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <sstream>
#include <vector>

#include "base/units.h"
#include "cli/volume/data_file.h"
#include "cli/volume/image_file.h"
#include "cli/volume/qcow_tables.h"
#include "cli/volume/qemu_img.h"
#include "config/files.h"

namespace walbd {
namespace {

// What `qemu-img check` supports, and its exit code if it finds only wasted space.
constexpr auto kCheckableDrivers =
    std::to_array<std::string_view>({"parallels", "qcow2", "qed", "vdi", "vhdx", "vmdk"});
constexpr int kLeakedSpaceExitCode = 3;
constexpr std::streamsize kMaxVmdkDescriptorSize = kMiB;  // qemu-img reads no more.

// One image of a backing chain.
struct ChainedImage {
  std::string path;
  std::string qemu_driver;
  std::map<uint64_t, DataFile> files_by_end_offset;  // The offsets are those of the virtual disk.
};

std::vector<ChainedImage> ParseChain(const nlohmann::json& descriptions,
                                     const std::string& top_path) {
  // qemu-img replaces the bytes of a name that are not UTF-8.
  const auto get_path = [&](const nlohmann::json& name) {
    return name == descriptions.at(0).at("filename") ? top_path : name.get<std::string>();
  };
  std::vector<ChainedImage> chain;
  for (const nlohmann::json& description : descriptions) {
    ChainedImage& image =
        chain.emplace_back(get_path(description.at("filename")), description.at("format"));
    const nlohmann::json details =
        description.value("/format-specific/data"_json_pointer, nlohmann::json::object());
    uint64_t end_offset = 0;
    for (const nlohmann::json& extent : details.value("extents", nlohmann::json::array())) {
      end_offset += extent.at("virtual-size").get<uint64_t>();
      image.files_by_end_offset.emplace(end_offset, MeasureFile(get_path(extent.at("filename"))));
    }
    // A raw backing file may have any size.
    if (end_offset == 0 && image.qemu_driver != "raw") {
      image.files_by_end_offset.emplace(UINT64_MAX,
                                        MeasureFile(details.value("data-file", image.path)));
    }
  }
  return chain;
}

Status RunQemuCheck(const ChainedImage& image) {
  if (std::ranges::count(kCheckableDrivers, image.qemu_driver) == 0) return {};
  const auto process = QemuImg::Start({"check", "-q", "-f", image.qemu_driver, image.path});
  if (!process) return std::unexpected(process.error());
  const Result<int> exit_code = (*process)->WaitForExit();
  if (!exit_code) return std::unexpected(exit_code.error());
  if (*exit_code == 0 || *exit_code == kLeakedSpaceExitCode) return {};
  return MakeQemuImgError("check", image.path, *exit_code);
}

// qemu-img skips the extent lines that it does not support, and reads one twice after a blank line.
// All later data would have a wrong offset.
Status CheckVmdkExtents(const ChainedImage& image) {
  if (image.qemu_driver != "vmdk") return {};
  std::ifstream file(image.path, std::ios::binary);
  std::string descriptor(kMaxVmdkDescriptorSize, '\0');
  file.read(descriptor.data(), kMaxVmdkDescriptorSize);
  if (file.gcount() == 0 || descriptor.starts_with("KDMV") || descriptor.starts_with("COWD"))
    return {};
  std::istringstream lines(descriptor.c_str());
  std::vector<uint64_t> end_offsets;
  bool has_unsupported_extent = false;
  for (std::string line; std::getline(lines, line);) {
    std::string access;
    std::string type;
    uint64_t sector_count = 0;
    std::istringstream(line) >> access >> sector_count >> type;
    if (access != "RW" && access != "RDONLY" && access != "NOACCESS") continue;
    has_unsupported_extent |= access != "RW" || type == "ZERO";
    end_offsets.push_back((end_offsets.empty() ? 0 : end_offsets.back()) + sector_count * 512);
  }
  if (!has_unsupported_extent &&
      std::ranges::equal(end_offsets, image.files_by_end_offset | std::views::keys))
    return {};
  return MakeError(ErrorCode::kUnsupported,
                   "qemu-img misreads the extents of '{}': it supports only RW extents that have a "
                   "file, on consecutive lines",
                   image.path);
}

// `qemu-img check` rounds the file's size up to a sector, and the map of a VHDX has no offsets.
Status CheckVhdxSize(const ChainedImage& image) {
  if (image.qemu_driver != "vhdx") return {};
  const DataFile file = MeasureFile(image.path);
  return CheckRangeExists(file, 0,
                          DivideRoundingUp(file.size_bytes.value_or(0), uint64_t{512}) * 512);
}

// `qemu-img map` joins adjacent ranges only within one file. A compressed cluster has no offset.
// CheckQcowTables covers it, or it has a checksum.
Status CheckMapEntry(const nlohmann::json& entry, const std::vector<ChainedImage>& chain) {
  if (!entry.at("data").get<bool>() || !entry.contains("offset")) return {};
  const auto& files = chain.at(entry.at("depth").get<size_t>()).files_by_end_offset;
  const auto file = files.upper_bound(entry.at("start").get<uint64_t>());
  if (file == files.end()) return {};
  return CheckRangeExists(file->second, entry.at("offset"), entry.at("length"));
}

// The map of a fragmented image is large, so it is parsed in pieces.
Status CheckDataExists(const std::vector<ChainedImage>& chain) {
  const ChainedImage& top = chain.front();
  const auto process = QemuImg::Start(
      {"map", "--output=json", "--image-opts", FormatImageOptions(top.path, top.qemu_driver)});
  if (!process) return std::unexpected(process.error());
  std::vector<uint8_t> bytes(64 * kKiB);
  std::string text;
  while (true) {
    const Result<size_t> size = ReadFully((*process)->GetSocket(), "qemu-img", bytes);
    if (!size) return std::unexpected(size.error());
    if (*size == 0) break;
    text.append(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(*size));
    size_t position = 0;
    for (size_t end = 0; (end = text.find('}', position)) != std::string::npos;) {
      const size_t start = text.find('{', position);
      position = end + 1;
      Status exists =
          CheckMapEntry(nlohmann::json::parse(text.substr(start, position - start)), chain);
      if (!exists) return exists;
    }
    text.erase(0, position);
  }
  return (*process)->WaitForSuccess("map", top.path);
}

Status CheckChain(const std::string& path, const std::string& qemu_driver) {
  const auto process = QemuImg::Start({"info", "--output=json", "--backing-chain", "--image-opts",
                                       FormatImageOptions(path, qemu_driver)});
  if (!process) return std::unexpected(process.error());
  std::string output;
  if (Status exited = (*process)->WaitForSuccess("info", path, &output); !exited) return exited;
  const std::vector<ChainedImage> chain = ParseChain(nlohmann::json::parse(output), path);
  for (const ChainedImage& image : chain) {
    if (Status intact = RunQemuCheck(image); !intact) return intact;
    if (Status intact = CheckQcowTables(image.path, image.qemu_driver); !intact) return intact;
    if (Status intact = CheckVhdxSize(image); !intact) return intact;
    if (Status intact = CheckVmdkExtents(image); !intact) return intact;
  }
  return CheckDataExists(chain);
}

}  // namespace

Status CheckImageIntegrity(const std::string& path, const std::string& qemu_driver) {
  try {
    return CheckChain(path, qemu_driver);
  } catch (const std::exception& exception) {
    return MakeError(ErrorCode::kIo, "cannot parse what qemu-img reports for '{}': {}", path,
                     exception.what());
  }
}

}  // namespace walbd
