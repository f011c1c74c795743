#include "tests/sim/cluster/session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

namespace walbd::sim {
namespace {

Status MakeRequestError(const Error& error) {
  return MakeError(error.code, "P5: a request failed: {}", error.message);
}

std::vector<uint8_t> Concatenate(const BufferList& buffers) {
  std::vector<uint8_t> bytes;
  for (const Buffer& buffer : buffers) {
    bytes.insert(bytes.end(), buffer.data(), buffer.data() + buffer.size());
  }
  return bytes;
}

}  // namespace

Session::Session(Process& process, Checker& checker, CheckedVolume& volume)
    : process_(process),
      simulation_(process.GetSimulation()),
      checker_(checker),
      volume_(volume),
      session_index_(volume.history.BeginSession()),
      name_(fmt::format("session {} of {} on {}", session_index_, volume.name, process.GetHost())) {
}

void Session::ExpectWrites() {
  is_in_writing_attach_ = true;
  volume_.attachments.BeginWritingAttach();
}

void Session::Open(
    const std::function<std::unique_ptr<Attachment>(Attachment::Callbacks)>& attach) {
  Attachment::Callbacks callbacks;
  callbacks.on_attached = [this, begin_time = volume_.attachments.AdvanceTime(),
                           grant_time = volume_.grants.AdvanceTime()] {
    spdlog::info("{} has attached", name_);
    checker_.Expect(volume_.grants.CheckSuccess(process_.GetHost(), grant_time, "attached"),
                    volume_.name);
    const bool may_be_standby = vm_ ? volume_.attachments.MayShareVolume(*vm_)
                                    : volume_.handover_destinations.contains(process_.GetHost());
    checker_.Expect(volume_.attachments.RecordAttach(vm_, begin_time), volume_.name);
    if (may_be_standby) {
      volume_.history.RecordStandby(session_index_);
    } else {
      volume_.history.RecordAttach(session_index_);
    }
    if (std::exchange(is_in_writing_attach_, false)) volume_.attachments.EndWritingAttach();
    is_attached_ = true;
    if (on_attached_) on_attached_();
  };
  callbacks.on_stopped = [this](const Error& error) {
    spdlog::info("{} has stopped: {}", name_, error.message);
    simulation_.CountEvent(is_attached_ ? "client.session_lost" : "client.session_refused");
    if (vm_ && error.code == ErrorCode::kPermissionDenied) {
      simulation_.CountEvent("client.vm_refused_for_good");
      const RefusalReason reason = GetWriter()->GetRefusalReason();
      const bool is_called_outdated =
          reason == RefusalReason::kOutdated || reason == RefusalReason::kSuperseded;
      checker_.Expect(volume_.attachments.RecordFinalRefusal(*vm_, is_called_outdated),
                      volume_.name);
    }
    Close();
  };
  attachment_ = attach(std::move(callbacks));
}

Duration Session::GetMaxLatency() const {
  if (pending_requests_.empty()) return max_latency_;
  return std::max(max_latency_,
                  simulation_.GetTime() - pending_requests_.begin()->second.start_time);
}

std::string Session::DescribeState() const {
  return fmt::format("{} has {} pending requests: {}", name_, GetPendingCount(),
                     attachment_ ? attachment_->DescribeState() : "it has ended");
}

void Session::Submit(const Request& request, Callback<> done) {
  WALBD_CHECK(is_attached_);
  const uint64_t request_id = next_request_id_++;
  pending_requests_[request_id] = {.start_time = simulation_.GetTime(),
                                   .grant_time = volume_.grants.AdvanceTime(),
                                   .done = std::move(done)};
  if (request.kind == RequestKind::kWrite || request.kind == RequestKind::kWriteZeroes) {
    SubmitWrite(request_id, request);
  } else {
    SubmitRead(request_id, request);
  }
}

void Session::Close() {
  if (std::exchange(has_ended_, true)) return;
  spdlog::info("closing {}", name_);
  is_attached_ = false;
  attachment_.reset();
  if (std::exchange(is_in_writing_attach_, false)) volume_.attachments.EndWritingAttach();
  for (const auto& [request_id, request] : pending_requests_) {
    if (request.read) volume_.history.AbandonRead(*request.read);
  }
  pending_requests_.clear();
}

void Session::EndAttachment(Callback<> done) {
  is_attached_ = false;
  attachment_->EndAttachment([this, done = std::move(done)]() mutable {
    done();
    Close();
  });
}

void Session::SubmitWrite(uint64_t request_id, const Request& request) {
  const uint64_t write_id = checker_.AllocateWriteId();
  const CellRange cells = request.cells;
  const bool is_zero = request.kind == RequestKind::kWriteZeroes;
  spdlog::trace("{}: write {} of {} to blocks [{}, {})", name_, write_id,
                is_zero ? "zeros" : "data", cells.GetFirstBlock(), cells.GetEndBlock());
  volume_.history.BeginWrite(session_index_, write_id, cells, is_zero);
  auto on_written = [this, request_id, write_id, cells, is_zero,
                     begin_time = volume_.attachments.BeginWrite(vm_, write_id)](Status status) {
    spdlog::trace("write {} is acknowledged", write_id);
    if (status)
      checker_.Expect(volume_.attachments.AcknowledgeWrite(vm_, begin_time), volume_.name);
    status = status ? volume_.history.AcknowledgeWrite(write_id) : MakeRequestError(status.error());
    if (status && !is_zero) {
      status = checker_.GetDurabilityChecker().CheckAcknowledgedWrite(write_id, cells);
    }
    CompleteRequest(request_id, status);
  };
  if (is_zero) {
    attachment_->GetVolume().WriteZeroes(cells.GetOffset(), cells.GetSize(), on_written);
  } else {
    attachment_->GetVolume().Write(cells.GetOffset(), GenerateContent(write_id, cells), on_written);
  }
}

void Session::SubmitRead(uint64_t request_id, const Request& request) {
  const CellRange cells = request.cells;
  const VolumeHistory::Read read = volume_.history.BeginRead(cells);
  spdlog::trace("{}: read {} of blocks [{}, {})", name_, read.start_time, cells.GetFirstBlock(),
                cells.GetEndBlock());
  pending_requests_[request_id].read = read;
  if (request.kind == RequestKind::kGetAllocation) {
    const uint64_t local_count = simulation_.GetEventCount("writer.local_allocation_reply");
    attachment_->GetVolume().GetAllocation(
        cells.GetOffset(), cells.GetSize(),
        [this, request_id, read](const std::vector<AllocationExtent>& extents) {
          CompleteRequest(request_id, volume_.history.CompleteAllocationQuery(read, extents));
        });
    // A standby reports every range as data, and sends no request that a store could refuse.
    if (simulation_.GetEventCount("writer.local_allocation_reply") > local_count)
      pending_requests_.at(request_id).grant_time = 0;
    return;
  }
  auto on_read = [this, request_id, read,
                  begin_time = volume_.attachments.AdvanceTime()](const Result<BufferList>& data) {
    if (!data) {
      CompleteRequest(request_id, MakeRequestError(data.error()));
      return;
    }
    const std::vector<uint8_t> bytes = Concatenate(*data);
    const Status check = volume_.history.CompleteRead(read, bytes);
    if (check) last_read_content_ = GetTaggedWriteId(ReadContentTag(bytes.data()));
    checker_.Expect(volume_.attachments.RecordRead(vm_, begin_time, check ? last_read_content_ : 0),
                    volume_.name);
    CompleteRequest(request_id, check);
  };
  attachment_->GetVolume().Read(cells.GetOffset(), cells.GetSize(), on_read);
}

void Session::CompleteRequest(uint64_t request_id, const Status& check) {
  checker_.Expect(check, volume_.name);
  auto request = pending_requests_.extract(request_id);
  WALBD_CHECK(!request.empty());
  checker_.Expect(volume_.grants.CheckSuccess(process_.GetHost(), request.mapped().grant_time,
                                              request.mapped().read ? "read" : "wrote"),
                  volume_.name);
  max_latency_ = std::max(max_latency_, simulation_.GetTime() - request.mapped().start_time);
  ++completed_count_;
  simulation_.CountEvent(request.mapped().read ? "client.read" : "client.write");
  simulation_.AddToTraceHash(request_id);
  if (request.mapped().done) request.mapped().done();
}

}  // namespace walbd::sim
