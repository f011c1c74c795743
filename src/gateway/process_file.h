#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <string>

#include "base/result.h"
#include "gateway/process_state.h"

namespace walbd {

enum class SaveMode : uint8_t {
  // The change survives a power loss, so that the next gateway can end the dead VM's attachments.
  kDurable,
  // The change survives the gateway, if necessary in the fallback file. It needs no sync, because a
  // power loss ends the VM too.
  kRequired,
  kBestEffort,  // Like kRequired, but the change stays in memory if the write fails.
};

// A ProcessState and its file. Thread-safe.
class ProcessFile {
 public:
  // The file at `path` has `state`, or the first Update creates it. Unless `relay_directory` is
  // empty, it gets PID.saved and the fallback file PID.state of relay_protocol.h. An existing
  // fallback file of the same process overrides `state`.
  ProcessFile(std::filesystem::path path, const std::filesystem::path& relay_directory,
              ProcessState state);

  ProcessState GetState() const;
  // Returns when the file has the result of `change`. It writes nothing if the state is unchanged
  // and saved, unless `mode` is kDurable. A failure undoes the change, except with kBestEffort.
  Status Update(SaveMode mode, absl::FunctionRef<void(ProcessState&)> change);
  // Repeats the last write if it has failed. Returns whether the file can be written.
  bool RetryFailedSave();
  // Fails unless the file or the fallback file has the state, after one more attempt.
  Status RequireSavedState();
  // Later updates do not create the file again.
  void Remove();

 private:
  Status Save(const ProcessState& state, bool is_durable);
  void RemoveFallback() const;
  void UpdateTokenCopy(const ProcessState& state) const;

  const std::filesystem::path path_;
  std::filesystem::path token_copy_path_;
  std::filesystem::path fallback_path_;
  mutable std::mutex mutex_;
  ProcessState state_;
  bool has_failed_save_ = false;    // The file at `path_` may be older than `state_`.
  bool has_unsaved_state_ = false;  // So may the fallback file.
  bool is_removed_ = false;
};

// Replaces the file atomically. The previous content stays in a spare file, which the next call
// overwrites, so an update needs no space on a full file system. It may append spaces to `text`.
Status ReplaceStateFile(const std::filesystem::path& path, std::string text, bool is_durable);
// Fails with kNotFound if the file is missing.
Result<std::string> ReadStateFile(const std::filesystem::path& path);

}  // namespace walbd
