#include "gateway/witness_presenter.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/backoff.h"
#include "io/concurrency.h"
#include "metadata/catalog_epoch.h"
#include "writer/witness_keeper.h"

namespace walbd {
namespace {

constexpr Duration kRoundInterval = 500ms;
constexpr size_t kMaxConcurrentLookups = 16;
// A lookup learns that a silent member was replaced, or finds a record that etcd lacked.
constexpr Duration kMaxLookupDelay = 600s;
// They take 15 s, in which a node or a controller reports that etcd was restored.
constexpr uint32_t kMaxFailedLookups = 3;

}  // namespace

// A MemberSession repeats its probe after each restart of the member.
class WitnessPresenter::PendingVolume final : private MemberSession::Handler {
 public:
  PendingVolume(WitnessPresenter& presenter, CommitWitness witness)
      : presenter_(presenter), witness_(std::move(witness)) {}

  bool IsPresented() const {
    return keeper_ && (keeper_->ListWitnessedCommits().empty() ||
                       std::ranges::all_of(members_, &MemberSession::HasAnswered));
  }
  bool IsLookupDue() const { return loop_.GetTime() >= lookup_time_; }
  bool MayBeDeleted() const { return failed_lookup_count_ >= kMaxFailedLookups; }
  void RecordLookup(bool is_found) {
    failed_lookup_count_ = is_found ? 0 : failed_lookup_count_ + 1;
    lookup_time_ = loop_.GetTime() + lookup_delay_.TakeDelay();
  }

  void SetLayout(const VolumeLayout& layout) {
    if (layout.generation <= generation_) return;
    generation_ = layout.generation;
    members_.clear();
    for (const Member& member : layout.members) {
      if (member.role == MemberRole::kLearner) continue;
      members_.push_back(std::make_unique<MemberSession>(
          presenter_.client_, member, members_.size(), static_cast<Handler&>(*this)));
    }
    WitnessKeeper& keeper = keeper_.emplace(presenter_.client_, members_);
    keeper.OnSessionsCreated(layout, /*client_session_id=*/0);
    keeper.Adopt(witness_);
    if (IsPresented()) return;  // The witness precedes a forced recovery.
    loop_.CountEvent("gateway.witness_presented");
    for (const auto& member : members_) {
      member->Attach({.session_id = loop_.GenerateRandom() | 1,
                      .owner_name = presenter_.gateway_name_,
                      .layout = layout,
                      .witnessed_commits = keeper.ListWitnessedCommits()});
    }
  }

  // A replica ignores the witness in a request with an outdated layout.
  void AdoptAnsweredLayout() {
    if (const auto layout = std::exchange(answered_layout_, std::nullopt)) SetLayout(*layout);
  }

 private:
  void OnAttachEvent(MemberSession& member) override {
    const Rejection* rejection = member.GetRejection();
    if (rejection != nullptr && rejection->layout && rejection->layout->Validate())
      answered_layout_ = rejection->layout;
  }
  void OnProgress(MemberSession& /*member*/) override {}
  void OnReadReply(MemberSession& /*member*/, Message& /*reply*/) override {}
  void OnSettingsChanged(const VolumeLayout& /*layout*/) override {}

  WitnessPresenter& presenter_;
  EventLoop& loop_ = presenter_.client_.GetLoop();
  const CommitWitness witness_;
  uint64_t generation_ = 0;
  uint32_t failed_lookup_count_ = 0;
  TimePoint lookup_time_ = loop_.GetTime();
  Backoff lookup_delay_{VolumeTracker::kSearchInterval, kMaxLookupDelay};
  std::optional<VolumeLayout> answered_layout_;
  MemberSessions members_;
  std::optional<WitnessKeeper> keeper_;
};

WitnessPresenter::WitnessPresenter(KeyValueStore& store, StoreClient& client,
                                   std::string gateway_name)
    : store_(store), client_(client), gateway_name_(std::move(gateway_name)) {}

WitnessPresenter::~WitnessPresenter() = default;

void WitnessPresenter::SetWitness(uint64_t volume_id, CommitWitness witness) {
  volumes_.erase(volume_id);
  if (std::ranges::adjacent_find(witness.commits, std::not_equal_to(), &MemberCommit::position) ==
      witness.commits.end()) {
    return;
  }
  volumes_[volume_id] = std::make_unique<PendingVolume>(*this, std::move(witness));
  if (round_task_.GetTaskCount() == 0) round_task_.Spawn(RunRounds());
}

Task<> WitnessPresenter::RunRounds() {
  EventLoop& loop = client_.GetLoop();
  while (!volumes_.empty()) {
    // The delay lets a client that reconnects present the witness itself.
    co_await Sleep(loop, kRoundInterval);
    for (const auto& [volume_id, volume] : volumes_) volume->AdoptAnsweredLayout();
    std::erase_if(volumes_, [](const auto& entry) { return entry.second->IsPresented(); });
    std::vector<uint64_t> due_ids;
    for (const auto& [volume_id, volume] : volumes_) {
      if (volume->IsLookupDue()) due_ids.push_back(volume_id);
    }
    bool is_etcd_failing = false;
    const IndexedTask refresh_layout = [&](size_t index) {
      return RefreshLayout(due_ids[index], is_etcd_failing);
    };
    co_await RunConcurrently(loop, due_ids.size(), kMaxConcurrentLookups, refresh_layout);
    const auto may_be_deleted = [this](uint64_t volume_id) {
      const auto volume = volumes_.find(volume_id);
      return volume != volumes_.end() && volume->second->MayBeDeleted();
    };
    if (!is_etcd_failing && std::ranges::any_of(due_ids, may_be_deleted))
      co_await DropDeletedVolumes();
  }
}

// A witness outlasts its volume's tombstone. A lookup also fails if its search does, so only a
// complete list shows that the record is absent.
Task<> WitnessPresenter::DropDeletedVolumes() {
  const Status is_confirmed = co_await RequireConfirmedCatalog(store_, "drop a witness");
  if (!is_confirmed) co_return;
  Catalog catalog(store_);
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return;
  absl::flat_hash_set<uint64_t> listed_ids;
  for (const VolumeRecord& record : *records) listed_ids.insert(record.layout.volume_id);
  std::erase_if(volumes_, [&listed_ids](const auto& entry) {
    return entry.second->MayBeDeleted() && !listed_ids.contains(entry.first);
  });
}

Task<> WitnessPresenter::RefreshLayout(uint64_t volume_id, bool& is_etcd_failing) {
  if (is_etcd_failing) co_return;
  // A witness has no name, so the first lookup searches the catalog.
  const std::string name_hint = fmt::format("{:016x}", volume_id);
  const Result<VolumeRecord> record = co_await tracker_.FindVolume(volume_id, name_hint);
  if (!record && record.error().code == ErrorCode::kNotFound) {
    volumes_.erase(volume_id);
    co_return;
  }
  if (!record) {
    Catalog catalog(store_);
    const Result<uint64_t> cluster_id = co_await catalog.GetClusterId();
    is_etcd_failing |= !cluster_id;
    if (!cluster_id) co_return;
  }
  const auto volume = volumes_.find(volume_id);
  if (volume == volumes_.end()) co_return;
  volume->second->RecordLookup(record.has_value());
  if (record) volume->second->SetLayout(record->layout);
}

}  // namespace walbd
