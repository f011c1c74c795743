#include "io/host_identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "base/checksum.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

std::string ReadFirstLine(const fs::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

uint64_t HashText(const std::string& text) {
  const ByteSpan bytes(reinterpret_cast<const uint8_t*>(text.data()), text.size());
  return text.empty() ? 0 : ComputeHash128(bytes).low;
}

// Virtual interfaces and SR-IOV functions come and go, and a random address changes at each boot.
bool HasStableAddress(const fs::path& interface_path) {
  constexpr std::string_view kRandomAssignment = "1";
  std::error_code error;
  return fs::exists(interface_path / "device", error) &&
         !fs::exists(interface_path / "device/physfn", error) &&
         ReadFirstLine(interface_path / "addr_assign_type") != kRandomAssignment;
}

}  // namespace

uint64_t ReadBootId() { return HashText(ReadFirstLine("/proc/sys/kernel/random/boot_id")); }

uint64_t ReadHostId() {
  std::set<std::string> addresses;
  std::error_code error;
  for (fs::directory_iterator entry("/sys/class/net", error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    if (!HasStableAddress(entry->path())) continue;
    // The members of a bond use one address, and the order of their start decides which.
    const std::string own_address = ReadFirstLine(entry->path() / "bonding_slave/perm_hwaddr");
    addresses.insert(own_address.empty() ? ReadFirstLine(entry->path() / "address") : own_address);
  }
  return HashText(fmt::format("{}{}", ReadFirstLine("/etc/machine-id"), fmt::join(addresses, "")));
}

uint64_t HashFileContent(const std::string& path) {
  constexpr size_t kMaxContentSize = 4096;
  std::string content(kMaxContentSize, '\0');
  std::ifstream file(path, std::ios::binary);
  content.resize(file.read(content.data(), kMaxContentSize).gcount());
  return HashText(content);
}

std::string ReadFileId(const std::string& path) {
  const uint64_t boot_id = ReadBootId();
  struct stat file{};
  if (boot_id == 0 || ::stat(path.c_str(), &file) != 0) return "";
  if (S_ISBLK(file.st_mode)) return fmt::format("{:x}/{:x}", boot_id, file.st_rdev);
  return fmt::format("{:x}/{:x}/{:x}", boot_id, file.st_dev, file.st_ino);
}

// A file's st_dev is left out, because it may change whenever its file system is mounted.
FileIdentity ReadFileIdentity(const std::string& path) {
  struct statx file{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO | STATX_BTIME, &file) != 0)
    return {};
  if (S_ISBLK(file.stx_mode)) {
    return {.boot_id = ReadBootId(), .number = makedev(file.stx_rdev_major, file.stx_rdev_minor)};
  }
  FileIdentity identity{.boot_id = ReadBootId(), .number = file.stx_ino};
  if ((file.stx_mask & STATX_BTIME) != 0) {
    identity.creation_time_ns = file.stx_btime.tv_sec * 1'000'000'000 + file.stx_btime.tv_nsec;
  }
  return identity;
}

std::string ReadPidNamespaceId() { return ReadFileId("/proc/self/ns/pid"); }

std::string ReadProcessStartTime(pid_t pid) {
  constexpr int kStateField = 3;
  constexpr int kStartTimeField = 22;
  const std::string line = ReadFirstLine(fmt::format("/proc/{}/stat", pid));
  // The second field is the command's name in parentheses, which may contain anything.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  for (int index = kStateField; index <= kStartTimeField; ++index) {
    if (!(fields >> field) || (index == kStateField && field == "Z")) return "";
  }
  return field;
}

}  // namespace walbd
