#include "gateway/catalog_gate.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "io/concurrency.h"
#include "io/durable_file.h"
#include "metadata/certificate_list.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kConfirmationPollInterval = 250ms;
constexpr Duration kVoterTimeout = 1s;

std::unexpected<Error> RefuseUnconfirmedAttach(EventLoop& loop, const std::string& volume_name) {
  loop.CountEvent("gateway.attach_refused_unconfirmed");
  return MakeUnconfirmedError("attach volume " + volume_name);
}

}  // namespace

CatalogEpoch LoadCatalogEpoch(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return DecodeCatalogEpoch(line);
}

void SaveCatalogEpoch(const std::filesystem::path& path, const CatalogEpoch& epoch) {
  const Status saved = WriteDurableFile(path, EncodeCatalogEpoch(epoch) + "\n");
  if (!saved) spdlog::error("the catalog epoch is not saved: {}", saved.error().message);
}

bool CatalogGate::Reporters::Covers(const VolumeLayout& layout) const {
  return has_trusted_process ||
         std::ranges::any_of(confined_gateway_names, [&](const std::string& name) {
           return std::ranges::binary_search(layout.settings.granted_gateways, name);
         });
}

CatalogGate::CatalogGate(KeyValueStore& store, StoreClient& store_client, std::string gateway_name,
                         CatalogEpoch saved_epoch, EpochSaver save_epoch)
    : batching_store_(store),
      store_client_(store_client),
      save_epoch_(std::move(save_epoch)),
      witness_(store,
               {.history = {.epoch = saved_epoch},
                .gateway_name = std::move(gateway_name),
                .on_history_changed = [this] { save_epoch_(witness_.GetHistory().epoch); }}) {}

Task<Result<VolumeLayout>> CatalogGate::LookUpForNewAttach(std::string volume_name,
                                                           LookupTarget target) {
  EventLoop& loop = batching_store_.GetLoop();
  Catalog catalog(batching_store_);
  const TimePoint deadline = loop.GetTime() + kConfirmationTimeout;
  for (;; co_await Sleep(loop, kConfirmationPollInterval)) {
    const Result<LossReports> reports = co_await WaitForCheck();
    if (!reports) co_return std::unexpected(reports.error());
    if (!reports->is_unconfirmed) {
      Result<VolumeLayout> layout = co_await catalog.LookUpVolume(volume_name, target);
      if (!layout || !reports->of_loss.Covers(*layout)) co_return layout;
      std::optional<VolumeLayout> proven = co_await FetchLayoutFromVoters(std::move(*layout));
      if (proven) co_return std::move(*proven);
    }
    if (loop.GetTime() >= deadline) co_return RefuseUnconfirmedAttach(loop, volume_name);
  }
}

// The voters are asked only if etcd is slow or unconfirmed, which saves a connection to each.
Task<Result<VolumeLayout>> CatalogGate::LookUpForResumedAttach(VolumeLayout layout) {
  EventLoop& loop = batching_store_.GetLoop();
  const TimePoint deadline = loop.GetTime() + kConfirmationTimeout;
  std::optional<VolumeLayout> confirmed;
  Condition finished(loop);
  TaskGroup confirmation;
  confirmation.Spawn(WaitForConfirmedLayout(layout, confirmed, finished));
  while (true) {
    if (!confirmed) co_await finished.Wait(kConfirmationPollInterval);
    if (confirmed) co_return std::move(*confirmed);
    if (loop.GetTime() >= deadline) co_return RefuseUnconfirmedAttach(loop, layout.name);
    std::optional<VolumeLayout> proven = co_await FetchLayoutFromVoters(layout);
    if (proven) co_return std::move(*proven);
  }
}

// The record is read after the check, because a confirmation may have rewritten it.
Task<> CatalogGate::WaitForConfirmedLayout(VolumeLayout layout, std::optional<VolumeLayout>& result,
                                           Condition& finished) {
  Catalog catalog(batching_store_);
  for (bool has_seen_report = false;; has_seen_report = true) {
    if (has_seen_report) co_await Sleep(batching_store_.GetLoop(), kConfirmationPollInterval);
    const Result<LossReports> checked = co_await WaitForCheck();
    const LossReports reports = checked.value_or(last_reports_);
    if (reports.is_unconfirmed || reports.of_loss.Covers(layout)) continue;
    Result<VolumeLayout> recorded = MakeError(ErrorCode::kUnavailable, "etcd does not answer");
    if (checked) recorded = co_await catalog.LookUpVolume(layout.name);
    if (!recorded && has_seen_report) continue;
    result = recorded && recorded->Supersedes(layout) ? std::move(*recorded) : std::move(layout);
    finished.NotifyAll();
    co_return;
  }
}

Task<std::optional<VolumeLayout>> CatalogGate::FetchLayoutFromVoters(VolumeLayout layout) {
  while (true) {
    std::vector<Member> voters = layout.members;
    std::erase_if(voters, [](const Member& member) { return member.role == MemberRole::kLearner; });
    std::vector<Result<GetLayoutReply>> replies(voters.size());
    const IndexedTask fetch_layout = [&](size_t index) {
      const GetLayoutRequest request{.replica_id = voters[index].replica_id};
      return AssignResult(store_client_.Call(voters[index].store, request, kVoterTimeout),
                          replies[index]);
    };
    co_await RunConcurrently(store_client_.GetLoop(), voters.size(), voters.size(), fetch_layout);
    const uint64_t asked_generation = layout.generation;
    for (const Result<GetLayoutReply>& reply : replies) {
      if (reply && reply->layout.IsNewerThan(layout) && reply->layout.Validate()) {
        layout = reply->layout;
      }
    }
    if (layout.generation != asked_generation) continue;
    const auto confirms_layout = [&layout](const Result<GetLayoutReply>& reply) {
      return reply && reply->layout.generation <= layout.generation;
    };
    if (!std::ranges::all_of(replies, confirms_layout) ||
        last_reports_.of_hidden_recovery.Covers(layout)) {
      co_return std::nullopt;
    }
    co_return layout;
  }
}

Task<Result<CatalogGate::LossReports>> CatalogGate::WaitForCheck() {
  Future<Result<LossReports>> check;
  check_callbacks_.push_back(check.MakeCallback());
  if (check_task_.GetTaskCount() == 0) check_task_.Spawn(RunChecks());
  co_return co_await check;
}

Task<> CatalogGate::RunChecks() {
  while (!check_callbacks_.empty()) {
    std::vector<Callback<Result<LossReports>>> callbacks = std::exchange(check_callbacks_, {});
    const Result<LossReports> reports = co_await ReadLossReports();
    if (reports) last_reports_ = *reports;
    for (Callback<Result<LossReports>>& callback : callbacks) callback(reports);
  }
}

Task<Result<CatalogGate::LossReports>> CatalogGate::ReadLossReports() {
  const Result<bool> is_confirmed = co_await witness_.CheckCatalog();
  if (!is_confirmed) co_return std::unexpected(is_confirmed.error());
  LossReports reports{.is_unconfirmed = !*is_confirmed};
  Result<RangePage> page = co_await batching_store_.ReadPrefix(keys::kUnconfirmed);
  if (!page) co_return std::unexpected(page.error());
  if (page->entries.empty()) co_return reports;
  const Result<KeyValue> current = co_await batching_store_.Get(keys::kCurrentEpoch);
  if (!current) co_return std::unexpected(current.error());
  const auto has_hidden_recovery = [&current](const KeyValue& report) {
    const uint64_t recovery_id = DecodeCatalogEpoch(report.value).hidden_recovery_id;
    return recovery_id != 0 && recovery_id != DecodeCatalogEpoch(current->value).hidden_recovery_id;
  };
  if (reports.is_unconfirmed) std::erase_if(page->entries, std::not_fn(has_hidden_recovery));
  if (page->entries.empty()) co_return reports;
  const Result<RecordedCertificates> certificates = co_await ReadCertificates(batching_store_);
  if (!certificates) co_return std::unexpected(certificates.error());
  const std::string prefix = keys::kGatewayLossReportPrefix;
  for (const KeyValue& report : page->entries) {
    const std::string name = report.key.starts_with(prefix) ? report.key.substr(prefix.size()) : "";
    std::vector<PeerIdentity> identities = certificates->list.ListUnrevoked(name);
    if (identities.empty()) identities = certificates->list.ListIssued(name);
    const auto add_reporter = [&](Reporters& reporters) {
      if (!name.empty() && std::ranges::any_of(identities, &PeerIdentity::is_confined)) {
        reporters.confined_gateway_names.push_back(name);
      } else {
        reporters.has_trusted_process = true;
      }
    };
    add_reporter(reports.of_loss);
    if (has_hidden_recovery(report)) add_reporter(reports.of_hidden_recovery);
  }
  co_return reports;
}

}  // namespace walbd
