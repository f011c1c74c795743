#include "writer/ancestor_source.h"

#include <spdlog/spdlog.h>

#include <functional>
#include <utility>

#include "protocol/ancestor_ticket.h"
#include "protocol/block_reader.h"

namespace walbd {
namespace {

constexpr Duration kAncestorRefreshInterval = 1s;

}  // namespace

AncestorSource::AncestorSource(StoreClient& client, const VolumeLayout& clone_layout,
                               Ancestor ancestor, LayoutLookup find_layout,
                               SnapshotSource::FailureHandler on_failure)
    : client_(client),
      clone_layout_(clone_layout),
      ancestor_(std::move(ancestor)),
      find_layout_(std::move(find_layout)),
      on_failure_(std::move(on_failure)),
      source_(client, ancestor_.snapshot_id, ancestor_.members,
              std::bind_front(&AncestorSource::HandleFailure, this)) {
  if (!find_layout_) return;
  find_layout_(ancestor_, lifetime_.Observe(),
               lifetime_.Guard([this](const std::vector<Member>& members) {
                 if (members != ancestor_.members)
                   client_.GetLoop().CountEvent("writer.ancestor_looked_up");
                 source_.SetMembers(members);
               }));
}

Task<Result<BlockData>> AncestorSource::ReadBlocks(std::vector<BlockRange> ranges,
                                                   ReadPriority priority) {
  RenewTicketIfDue();
  EventLoop& loop = client_.GetLoop();
  for (std::optional<TimePoint> deadline;; co_await Sleep(loop, kDamageRetryPeriod / 10)) {
    Result<BlockData> data = co_await source_.ReadBlocks(ranges, priority);
    if (data || data.error().code != ErrorCode::kCorruption) co_return data;
    if (!deadline) deadline = loop.GetTime() + kDamageRetryPeriod;
    if (loop.GetTime() >= *deadline) co_return data;
  }
}

Task<Result<BlockList>> AncestorSource::ListBlocks(uint64_t first_block) {
  RenewTicketIfDue();
  return source_.ListBlocks(/*base_snapshot_id=*/0, first_block);
}

Task<Status> AncestorSource::HandleFailure(SnapshotSource::Failure failure) {
  failure.error = {ErrorCode::kUnavailable,
                   fmt::format("its ancestor {} is unreadable: {}", ancestor_.volume_name,
                               failure.error.message)};
  if (!clone_layout_.settings.clone.HasParent()) co_return std::unexpected(failure.error);
  if (on_failure_) {
    const Status continues = co_await on_failure_(failure);
    if (!continues) co_return continues;
  }
  EventLoop& loop = client_.GetLoop();
  if (loop.GetTime() < next_refresh_time_) co_return Status();
  next_refresh_time_ = loop.GetTime() + kAncestorRefreshInterval;
  if (failure.elapsed > 4 * kAncestorRefreshInterval &&
      failure.elapsed < 6 * kAncestorRefreshInterval) {
    spdlog::warn("volume {}: a request waits, because {}", clone_layout_.name,
                 failure.error.message);
  }
  ticket_renewal_time_ = loop.GetTime();
  RenewTicketIfDue();
  co_return Status();
}

void AncestorSource::RenewTicketIfDue() {
  const TimePoint now = client_.GetLoop().GetTime();
  if (now < ticket_renewal_time_) return;
  ticket_renewal_time_ = now + kAncestorTicketLifetime / 4;
  for (const Member& member : clone_layout_.members) ticket_requests_.Spawn(FetchTicket(member));
}

Task<> AncestorSource::FetchTicket(Member member) {
  const GetAncestorTicketRequest request{member.replica_id, ancestor_.snapshot_id};
  const Result<AncestorTicket> ticket =
      co_await client_.Call(member.store, request, kAncestorTicketLifetime / 12);
  if (ticket) source_.SetTicket(*ticket);
}

}  // namespace walbd
