#include "metadata/catalog_epoch.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "metadata/catalog.h"
#include "metadata/keys.h"

namespace walbd {

std::string EncodeCatalogEpoch(const CatalogEpoch& epoch) {
  std::string text =
      fmt::format("{:016x} {:x} {:x} {:x} {:016x}", epoch.id, epoch.number,
                  epoch.confirmation_number, epoch.node_count, epoch.node_name_digest);
  if (epoch.hidden_recovery_id != 0) text += fmt::format(" {:016x}", epoch.hidden_recovery_id);
  return text;
}

CatalogEpoch DecodeCatalogEpoch(std::string_view text) {
  CatalogEpoch epoch;
  const std::array fields{&epoch.id, &epoch.number, &epoch.confirmation_number, &epoch.node_count,
                          &epoch.node_name_digest};
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ');
  for (size_t index = 0; index < fields.size(); ++index) {
    if (index >= words.size() || !absl::SimpleHexAtoi(words[index], fields[index])) return {};
  }
  if (words.size() > fields.size() &&
      !absl::SimpleHexAtoi(words[fields.size()], &epoch.hidden_recovery_id)) {
    return {};
  }
  return epoch;
}

CatalogEpoch ReplaceEpochNodes(CatalogEpoch epoch, const std::vector<std::string>& node_names) {
  epoch.node_count = node_names.size();
  epoch.node_name_digest = 0;
  for (const std::string& name : node_names) {
    const ByteSpan bytes(reinterpret_cast<const uint8_t*>(name.data()), name.size());
    epoch.node_name_digest += ComputeHash128(bytes).low;
  }
  return epoch;
}

void AddEpochMutations(EventLoop& loop, CatalogEpoch epoch, Transaction& transaction) {
  epoch.id = std::max<uint64_t>(loop.GenerateRandom(), 1);
  transaction.mutations.push_back({keys::kCurrentEpoch, EncodeCatalogEpoch(epoch)});
  transaction.mutations.push_back({keys::GetEpochKey(epoch.id), ""});
}

void AddNextEpoch(EventLoop& loop, CatalogEpoch epoch, Revision epoch_revision,
                  Transaction& transaction) {
  ++epoch.number;
  transaction.comparisons.push_back({keys::kCurrentEpoch, epoch_revision});
  AddEpochMutations(loop, epoch, transaction);
}

Task<Status> AdvanceCatalogEpoch(KeyValueStore& store,
                                 std::optional<std::vector<std::string>> node_names,
                                 bool is_hidden_recovery) {
  Catalog catalog(store);
  const Result<bool> has_epochs = co_await catalog.HasFormatVersion(kFeatureFormatVersion);
  if (!has_epochs) co_return std::unexpected(has_epochs.error());
  while (*has_epochs) {
    const Result<KeyValue> entry = co_await store.Get(keys::kCurrentEpoch);
    if (!entry) co_return std::unexpected(entry.error());
    const CatalogEpoch current = DecodeCatalogEpoch(entry->value);
    CatalogEpoch next = node_names ? ReplaceEpochNodes(current, *node_names) : current;
    if (node_names && next == current) break;
    if (is_hidden_recovery) next.hidden_recovery_id = store.GetLoop().GenerateRandom() | 1;
    Transaction transaction;
    AddNextEpoch(store.GetLoop(), next, entry->revision, transaction);
    const Result<Revision> revision = co_await store.Commit(std::move(transaction));
    if (revision) break;
    if (revision.error().code != ErrorCode::kConflict) co_return std::unexpected(revision.error());
  }
  co_return Status();
}

Task<Result<CatalogState>> ReadCatalogState(KeyValueStore& store) {
  const Result<KeyValue> entry = co_await store.Get(keys::kCurrentEpoch);
  if (!entry) co_return std::unexpected(entry.error());
  Result<RangePage> page = co_await store.ReadPrefix(keys::kUnconfirmed);
  if (!page) co_return std::unexpected(page.error());
  co_return CatalogState{DecodeCatalogEpoch(entry->value), entry->revision,
                         std::move(page->entries), page->revision};
}

std::unexpected<Error> MakeUnconfirmedError(std::string_view action) {
  return MakeError(ErrorCode::kUnavailable,
                   "cannot {}: the catalog is unconfirmed, because etcd has lost data or was "
                   "restored. {}",
                   action, kConfirmationAdvice);
}

Task<Status> RequireConfirmedCatalog(KeyValueStore& store, std::string action) {
  const RangeRequest request{keys::kUnconfirmed, GetPrefixEnd(keys::kUnconfirmed)};
  const Result<RangePage> page = co_await store.ReadRange(request);
  if (!page) co_return std::unexpected(page.error());
  if (page->entries.empty()) co_return Status();
  co_return MakeUnconfirmedError(action);
}

}  // namespace walbd
