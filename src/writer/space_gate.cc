#include "writer/space_gate.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kSpaceRetryInterval = 20ms;

bool CanAcknowledge(const MemberSession& member) {
  return member.IsFollowing() && !member.GetProgress().is_resyncing && !member.IsWriteOnly();
}

bool NeedsRequests(const MemberSession& member) {
  return member.GetProgress().is_low_on_space && CanAcknowledge(member);
}

}  // namespace

SpaceGate::SpaceGate(EventLoop& loop, const VolumeLayout& layout, const MemberSessions& members,
                     LogWindow& window, std::move_only_function<void()> send_entries)
    : loop_(loop),
      layout_(layout),
      members_(members),
      window_(window),
      retry_timer_(loop, [this, send_entries = std::move(send_entries)]() mutable {
        for (const auto& member : members_) member->GetSpaceGrants().ForgetRefusals();
        send_entries();
      }) {}

// The last report of a member counts while it is away, because it will probably return as full.
bool SpaceGate::IsActive() const {
  return std::ranges::any_of(
      members_, [](const auto& member) { return member->GetProgress().is_low_on_space; });
}

bool SpaceGate::IsSelecting() const {
  return IsActive() || std::ranges::any_of(members_, &MemberSession::IsWriteOnly);
}

std::optional<size_t> SpaceGate::SelectNextEntry() const {
  if (!IsSelecting()) return 0;
  const bool has_write_only_member = std::ranges::any_of(members_, &MemberSession::IsWriteOnly);
  // Without a quorum the write enters the log, where a resyncing member notices that it waits. But
  // the next epoch's start would commit it with the vote of a write-only member.
  const bool has_quorum =
      layout_.HasQuorum([this](size_t index) { return CanAcknowledge(*members_[index]); });
  if (!has_quorum && has_write_only_member) return std::nullopt;
  if (!layout_.HasQuorum([this](size_t index) { return members_[index]->IsFollowing(); }))
    return std::nullopt;
  return window_.FindReadyEntry([&](const LogEntry& entry) {
    return entry.kind != EntryKind::kWrite || layout_.HasQuorum([&](size_t index) {
      MemberSession& member = *members_[index];
      if (!CanAcknowledge(member)) return !has_quorum;
      return !NeedsRequests(member) || member.GetSpaceGrants().IsGranted(entry.blocks);
    });
  });
}

void SpaceGate::OnEntryNumbered(const LogEntry& entry) {
  if (entry.kind != EntryKind::kZero) return;
  for (const auto& member : members_) member->GetSpaceGrants().RecordDiscard(entry.blocks);
}

void SpaceGate::RequestSpace() {
  const uint64_t last_seq = window_.GetLastSeq();
  const size_t entry_count = window_.CountUnnumbered();
  if (entry_count == 0) return;
  for (const auto& member : members_) {
    if (!NeedsRequests(*member)) continue;
    SpaceGrants& grants = member->GetSpaceGrants();
    SpaceRequest request{.after_seq = last_seq};
    for (uint64_t seq = last_seq + 1; seq <= last_seq + entry_count; ++seq) {
      const LogEntry& entry = window_.GetRequest(seq).entry;
      if (entry.kind == EntryKind::kWrite) grants.AddToRequest(entry.blocks, request);
    }
    if (grants.HasRefusals()) retry_timer_.StartOrKeepEarlier(kSpaceRetryInterval);
    if (request.extent_indexes.empty()) continue;
    loop_.CountEvent("writer.space_requested");
    member->SendSpaceRequest(request);
  }
}

}  // namespace walbd
