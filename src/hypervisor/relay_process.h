#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace walbd::relay {

// The relay's side of gateway/relay_protocol.h for one QEMU process. The object holds PID.lock.
// That file's content names the process and says whether it has called `Load`, so that neither a
// reused process id nor a restart of the relay misleads a later connection. It is thread-safe.
class RelayProcess {
 public:
  // Returns the existing object if the process has another connection.
  static Result<std::shared_ptr<RelayProcess>> Open(const std::filesystem::path& directory,
                                                    uint32_t process_id);

  uint32_t GetId() const { return process_id_; }
  // Whether the process is a destination whose guest has not arrived.
  bool AwaitsLoad() const { return awaits_load_; }
  // Returns the guest's token. Waits for an absent gateway for most of QEMU's timeout.
  Result<std::string> FetchToken() const;
  // Succeeds once the guest holds its volumes. In post-copy, an outage does not make it fail.
  Status LoadToken(std::string_view token);

 private:
  RelayProcess(std::filesystem::path directory, uint32_t process_id, std::string start_time)
      : directory_(std::move(directory)),
        process_id_(process_id),
        start_time_(std::move(start_time)) {}

  Status Lock();
  Status WriteLockFile(bool has_loaded) const;

  const std::filesystem::path directory_;
  const uint32_t process_id_;
  const std::string start_time_;  // From /proc/PID/stat.
  FileDescriptor lock_;
  std::atomic<bool> awaits_load_ = false;
};

}  // namespace walbd::relay
