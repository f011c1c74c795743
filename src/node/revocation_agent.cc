#include "node/revocation_agent.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace walbd {
namespace {

std::string_view GetStoredText(const Store& store) {
  const ByteSpan bytes = store.GetProperty(StoreProperty::kRevocations);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

RevocationAgent::RevocationAgent(Store& store, KeyValueStore& metadata, StoreWitness& witness,
                                 Enforcer enforce)
    : store_(store),
      witness_(witness),
      enforce_(std::move(enforce)),
      mirror_(metadata, {.initial_list = CertificateList::Parse(GetStoredText(store)),
                         .on_updated = [this] { OnListUpdated(); }}) {}

void RevocationAgent::OnListUpdated() {
  if (enforce_) enforce_(mirror_.GetList().GetRevokedIds());
  SaveList();
}

void RevocationAgent::SaveList() {
  const std::string text = mirror_.GetList().FormatForStore();
  if (text == GetStoredText(store_)) return;
  if (text.size() > GetMaxPropertySize(StoreProperty::kRevocations)) {
    spdlog::error("store {:016x} cannot keep {} bytes of revocations; only etcd has the newest",
                  store_.GetIdentity().store_id, text.size());
    return;
  }
  const ByteSpan bytes(reinterpret_cast<const uint8_t*>(text.data()), text.size());
  witness_.ReserveForRevocations(bytes.size());
  store_.SetProperty(StoreProperty::kRevocations, bytes, [] {});
}

}  // namespace walbd
