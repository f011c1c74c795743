#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "tests/sim/checker/checker.h"
#include "tests/sim/cluster/attachment.h"

namespace walbd::sim {

enum class RequestKind : uint8_t { kWrite, kWriteZeroes, kRead, kGetAllocation };

struct Request {
  RequestKind kind = RequestKind::kWrite;
  CellRange cells;
};

// One attachment of a volume, with every request and reply passed to the checker. It remains valid
// after it has ended.
class Session {
 public:
  // The session is closed before `process` is killed, or at once afterwards.
  Session(Process& process, Checker& checker, CheckedVolume& volume);

  // Precedes Open. A session is otherwise a plain client.
  void SetVm(AttachmentHistory::VmIndex vm) { vm_ = vm; }
  // Precedes Open, for a plain client with WriterOptions::expects_writes.
  void ExpectWrites();
  void Open(const std::function<std::unique_ptr<Attachment>(Attachment::Callbacks)>& attach);

  const std::string& GetName() const { return name_; }
  CheckedVolume& GetVolume() const { return volume_; }
  Process& GetProcess() const { return process_; }
  Writer* GetWriter() const { return attachment_ ? attachment_->GetWriter() : nullptr; }
  // It has attached and has not ended.
  bool IsAttached() const { return is_attached_; }
  // It was closed, refused or fenced.
  bool HasEnded() const { return has_ended_; }
  uint64_t GetBlockCount() const { return attachment_->GetVolume().GetSize() / kBlockSize; }
  size_t GetPendingCount() const { return pending_requests_.size(); }
  uint64_t GetCompletedCount() const { return completed_count_; }
  // The write that supplied the first cell of the last completed read, or kZeroContent.
  uint64_t GetLastReadContent() const { return last_read_content_; }
  // The longest time that a request has taken, or has been pending, since ResetMaxLatency.
  Duration GetMaxLatency() const;
  void ResetMaxLatency() { max_latency_ = {}; }
  std::string DescribeState() const;

  void SetAttachHandler(Callback<> on_attached) { on_attached_ = std::move(on_attached); }
  // The session is attached. `done` is dropped if the session ends first.
  void Submit(const Request& request, Callback<> done = nullptr);
  // Detaches and abandons pending requests.
  void Close();
  // Submits nothing more, ends its VM's attachment and closes. `done` is dropped if it closes
  // first.
  void EndAttachment(Callback<> done);

 private:
  struct PendingRequest {
    TimePoint start_time;
    LogicalTime grant_time = 0;  // When it began, for GrantHistory.
    std::optional<VolumeHistory::Read> read;
    Callback<> done;
  };

  void SubmitWrite(uint64_t request_id, const Request& request);
  void SubmitRead(uint64_t request_id, const Request& request);
  void CompleteRequest(uint64_t request_id, const Status& check);

  Process& process_;
  Simulation& simulation_;
  Checker& checker_;
  CheckedVolume& volume_;
  size_t session_index_;
  std::string name_;
  std::optional<AttachmentHistory::VmIndex> vm_;
  bool is_in_writing_attach_ = false;
  bool is_attached_ = false;
  bool has_ended_ = false;
  uint64_t next_request_id_ = 0;
  uint64_t completed_count_ = 0;
  uint64_t last_read_content_ = kZeroContent;
  Duration max_latency_{};
  Callback<> on_attached_;
  absl::btree_map<uint64_t, PendingRequest> pending_requests_;
  std::unique_ptr<Attachment> attachment_;
};

}  // namespace walbd::sim
