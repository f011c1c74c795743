// A FUSE file system that injects disk faults beneath an unmodified program.
//
//   power_cut_fs BACKING_DIRECTORY MOUNT_POINT
//
// It holds regular files in one directory. File data is durable after fsync. A write with O_DSYNC
// or RWF_DSYNC makes only its own range durable. Names, sizes and punched holes are durable at
// once. Setting the attribute user.command on the mount point runs one of these commands:
//
//   cut TRIGGER EFFECT [PID...]  Cuts the power `now`, in the next synchronous `write` or in the
//                                next `sync`. EFFECT is `discard` or `tear`. The processes are
//                                killed first, and files that were open fail from then on.
//   fail TRIGGER                 Fails the next synchronous `write` or `sync` with EIO, and
//   discards
//                                all unsynced data. Later operations succeed.
//   delay MICROSECONDS           Adds this time to each write and sync. Operations are serial.
//   read-errors 0|1              Fails every read with EIO, or no longer does. No data changes.
//   stall OFFSET                 Holds each synchronous write at or beyond OFFSET until the next
//                                power cut, for at most kMaxStallTime. Other operations go on.

#define FUSE_USE_VERSION 31

#include <fcntl.h>
#include <fuse.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <iostream>
#include <iterator>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <sstream>
#include <string>
#include <thread>
#include <utility>

#include "tests/cluster/power_cut_fs/volatile_file.h"

namespace walbd::power_cut_fs {
namespace {

constexpr std::chrono::seconds kMaxStallTime(120);

struct Fault {
  std::string trigger;
  bool is_power_cut = false;
  bool tears_writes = false;
  std::vector<pid_t> process_ids;
};

struct FileSystem {
  int directory_descriptor = -1;
  std::mutex mutex;  // Held during every operation, except while a write is stalled.
  std::condition_variable_any power_cut;
  std::optional<off_t> stall_offset;
  std::map<std::string, std::unique_ptr<VolatileFile>> files;  // By path. Those ever opened.
  uint64_t power_cut_count = 0;  // A file handle holds the value from when it was opened.
  std::optional<Fault> pending_fault;
  std::chrono::microseconds delay{0};
  bool fails_reads = false;
  std::mt19937_64 random{std::random_device()()};
};

FileSystem& GetFileSystem() { return *static_cast<FileSystem*>(fuse_get_context()->private_data); }

int GetResult(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }

// Returns null if the power was cut since `handle` was opened.
VolatileFile* FindFile(const char* path, const fuse_file_info* handle) {
  FileSystem& file_system = GetFileSystem();
  if (handle != nullptr && handle->fh != file_system.power_cut_count) return nullptr;
  const auto entry = file_system.files.find(path);
  return entry == file_system.files.end() ? nullptr : entry->second.get();
}

// Returns whether a fault was waiting for `trigger`.
bool InjectPendingFault(std::string_view trigger) {
  FileSystem& file_system = GetFileSystem();
  if (!file_system.pending_fault || file_system.pending_fault->trigger != trigger) return false;
  const Fault fault = *std::exchange(file_system.pending_fault, std::nullopt);
  for (const pid_t process_id : fault.process_ids) kill(process_id, SIGKILL);
  for (const auto& [path, file] : file_system.files) {
    if (fault.tears_writes) {
      file->TearUnsyncedWrites(file_system.random);
    } else {
      file->DiscardUnsyncedWrites();
    }
  }
  if (fault.is_power_cut) {
    ++file_system.power_cut_count;
    file_system.stall_offset.reset();
    file_system.power_cut.notify_all();
  }
  return true;
}

int RunCommand(const char* /*path*/, const char* name, const char* value, size_t size,
               int /*flags*/) {
  if (std::string_view(name) != "user.command") return -ENOTSUP;
  FileSystem& file_system = GetFileSystem();
  std::istringstream words(std::string(value, size));
  std::string command;
  words >> command;
  if (command == "delay") {
    uint32_t delay_us = 0;
    if (!(words >> delay_us)) return -EINVAL;
    file_system.delay = std::chrono::microseconds(delay_us);
    return 0;
  }
  if (command == "read-errors") return words >> file_system.fails_reads ? 0 : -EINVAL;
  if (command == "stall") return words >> file_system.stall_offset.emplace() ? 0 : -EINVAL;
  Fault fault{.is_power_cut = command == "cut"};
  std::string effect = "discard";
  words >> fault.trigger >> effect;
  fault.tears_writes = effect == "tear";
  fault.process_ids.assign(std::istream_iterator<pid_t>(words), {});
  if ((command != "cut" && command != "fail") || (effect != "tear" && effect != "discard") ||
      (fault.trigger != "now" && fault.trigger != "write" && fault.trigger != "sync") ||
      std::ranges::any_of(fault.process_ids, [](pid_t process_id) { return process_id <= 1; })) {
    return -EINVAL;
  }
  file_system.pending_fault = std::move(fault);
  InjectPendingFault("now");
  return 0;
}

int GetAttributes(const char* path, struct stat* attributes, fuse_file_info* /*handle*/) {
  return GetResult(
      fstatat(GetFileSystem().directory_descriptor, path + 1, attributes, AT_EMPTY_PATH));
}

int CreateFile(const char* path, mode_t mode, fuse_file_info* handle) {
  FileSystem& file_system = GetFileSystem();
  if (!file_system.files.contains(path)) {
    const int descriptor =
        openat(file_system.directory_descriptor, path + 1, O_RDWR | O_CREAT, mode);
    if (descriptor < 0) return -errno;
    file_system.files[path] = std::make_unique<VolatileFile>(descriptor);
  }
  handle->fh = file_system.power_cut_count;
  // Bypasses the page cache. The kernel then passes RWF_DSYNC as a flag of the write.
  handle->direct_io = 1;
  return 0;
}

int OpenFile(const char* path, fuse_file_info* handle) { return CreateFile(path, 0600, handle); }

int RemoveFile(const char* path) {
  GetFileSystem().files.erase(path);
  return GetResult(unlinkat(GetFileSystem().directory_descriptor, path + 1, 0));
}

int ResizeFile(const char* path, off_t size, fuse_file_info* handle) {
  const VolatileFile* file = FindFile(path, handle);
  return file == nullptr ? -EIO : GetResult(ftruncate(file->GetDescriptor(), size));
}

int AllocateRange(const char* path, int mode, off_t offset, off_t size, fuse_file_info* handle) {
  VolatileFile* file = FindFile(path, handle);
  if (file == nullptr) return -EIO;
  if ((mode & FALLOC_FL_PUNCH_HOLE) != 0) file->Sync(offset, size);
  return GetResult(fallocate(file->GetDescriptor(), mode, offset, size));
}

int ReadFile(const char* path, char* data, size_t size, off_t offset, fuse_file_info* handle) {
  const VolatileFile* file = FindFile(path, handle);
  if (file == nullptr || GetFileSystem().fails_reads) return -EIO;
  return GetResult(pread(file->GetDescriptor(), data, size, offset));
}

int WriteFile(const char* path, const char* data, size_t size, off_t offset,
              fuse_file_info* handle) {
  FileSystem& file_system = GetFileSystem();
  const bool is_synchronous = (handle->flags & O_DSYNC) != 0;
  if (is_synchronous && file_system.stall_offset && offset >= *file_system.stall_offset) {
    file_system.power_cut.wait_for(file_system.mutex, kMaxStallTime,
                                   [&] { return !file_system.stall_offset; });
  }
  VolatileFile* file = FindFile(path, handle);
  if (file == nullptr) return -EIO;
  std::this_thread::sleep_for(file_system.delay);
  const int result = file->Write(offset, {data, size});
  if (result > 0 && is_synchronous) {
    if (InjectPendingFault("write")) return -EIO;
    file->Sync(offset, result);
  }
  return result;
}

int SyncFile(const char* path, int /*is_data_only*/, fuse_file_info* handle) {
  VolatileFile* file = FindFile(path, handle);
  if (file == nullptr || InjectPendingFault("sync")) return -EIO;
  std::this_thread::sleep_for(GetFileSystem().delay);
  file->Sync();
  return 0;
}

template <auto kOperation, typename... Args>
int RunLocked(Args... args) {
  const std::lock_guard lock(GetFileSystem().mutex);
  return kOperation(args...);
}

int Serve(char* program, const char* backing_directory, char* mount_point) {
  FileSystem file_system{.directory_descriptor = open(backing_directory, O_DIRECTORY)};
  if (file_system.directory_descriptor < 0) {
    perror(backing_directory);
    return 1;
  }
  const fuse_operations operations{.getattr = RunLocked<GetAttributes>,
                                   .unlink = RunLocked<RemoveFile>,
                                   .truncate = RunLocked<ResizeFile>,
                                   .open = RunLocked<OpenFile>,
                                   .read = RunLocked<ReadFile>,
                                   .write = RunLocked<WriteFile>,
                                   .fsync = RunLocked<SyncFile>,
                                   .setxattr = RunLocked<RunCommand>,
                                   .create = RunLocked<CreateFile>,
                                   .fallocate = RunLocked<AllocateRange>};
  std::string foreground = "-f";
  std::array arguments{program, foreground.data(), mount_point};
  return fuse_main(arguments.size(), arguments.data(), &operations, &file_system);
}

}  // namespace
}  // namespace walbd::power_cut_fs

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: power_cut_fs BACKING_DIRECTORY MOUNT_POINT\n";
    return 2;
  }
  return walbd::power_cut_fs::Serve(argv[0], argv[1], argv[2]);
}
