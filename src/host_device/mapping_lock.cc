#include "host_device/mapping_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <thread>

#include "config/files.h"
#include "io/clock.h"

namespace walbd::host_device {
namespace {

constexpr const char* kLockDirectory = "/run/walbd-map";
constexpr Duration kStopTimeout = 10s;

std::string GetClusterPath(const std::string& volume_name) {
  return fmt::format("{}/{}.cluster", kLockDirectory, volume_name);
}

}  // namespace

Result<MappingLock> MappingLock::Open(const std::string& volume_name) {
  if (::mkdir(kLockDirectory, S_IRWXU) != 0 && errno != EEXIST)
    return MakeFileError("create the directory", kLockDirectory);
  const std::string path = fmt::format("{}/{}.lock", kLockDirectory, volume_name);
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.IsValid()) return MakeFileError("open", path);
  return MappingLock(std::move(file));
}

bool MappingLock::TryAcquire() const {
  return ::flock(file_.Get(), LOCK_EX | LOCK_NB) == 0 && ::ftruncate(file_.Get(), 0) == 0;
}

Status MappingLock::AcquireFromHolder() const {
  for (const TimePoint deadline = ReadClock() + kStopTimeout; !TryAcquire();
       std::this_thread::sleep_for(20ms)) {
    if (ReadClock() > deadline) {
      return MakeError(ErrorCode::kTimeout,
                       "the process that keeps the device connected has not stopped within {} s",
                       kStopTimeout / 1s);
    }
    if (::ftruncate(file_.Get(), 1) != 0) return MakeFileError("write a file in", kLockDirectory);
  }
  return {};
}

bool MappingLock::IsStopRequested() const { return ::lseek(file_.Get(), 0, SEEK_END) > 0; }

Status RecordMappedCluster(const std::string& volume_name, uint64_t volume_id,
                           uint64_t cluster_id) {
  return WriteTextFile(GetClusterPath(volume_name),
                       fmt::format("{:016x} {:016x}\n", volume_id, cluster_id));
}

std::optional<uint64_t> FindMappedCluster(const std::string& volume_name, uint64_t volume_id) {
  uint64_t recorded_volume_id = 0;
  uint64_t cluster_id = 0;
  std::ifstream file(GetClusterPath(volume_name));
  if (file >> std::hex >> recorded_volume_id >> cluster_id && recorded_volume_id == volume_id) {
    return cluster_id;
  }
  return std::nullopt;
}

}  // namespace walbd::host_device
