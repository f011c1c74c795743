#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/uio.h>

#include <cstdint>
#include <span>
#include <vector>

namespace walbd {

// Writes to a file on tmpfs without its inode lock, which serializes the pwrite calls of all
// threads (journal/node-write-path.md). The kernel copies into a shared mapping of the file, with
// process_vm_readv. Unlike stores of the process itself, that cannot raise SIGBUS, and SIGKILL
// cannot end it inside a sector.
//
// The written pages count as the process's resident shared memory. One thread uses the object.
class MappedFileWriter {
 public:
  // `descriptor` stays open for as long as the object exists.
  explicit MappedFileWriter(int descriptor);
  MappedFileWriter(const MappedFileWriter&) = delete;
  MappedFileWriter& operator=(const MappedFileWriter&) = delete;
  ~MappedFileWriter();

  // Adds a write of `sources`, which have `size` bytes, at `offset`. Returns false and adds nothing
  // if the range cannot be mapped, or if the queue is full.
  bool TryQueueWrite(uint64_t offset, uint64_t size, std::span<const iovec> sources);
  // Executes the queued writes in order, with one system call, and returns the bytes that it wrote.
  // It stops at a page that cannot be allocated or is beyond the end of the file. A pwrite of the
  // remainder then reports the cause.
  uint64_t WriteQueued();

 private:
  // Returns null if the window cannot be mapped.
  uint8_t* MapWindow(uint64_t window_index);

  const int descriptor_;
  const pid_t process_id_;
  bool is_enabled_ = false;
  absl::flat_hash_map<uint64_t, uint8_t*> windows_;  // By index.
  std::vector<iovec> destinations_;
  std::vector<iovec> sources_;
};

}  // namespace walbd
